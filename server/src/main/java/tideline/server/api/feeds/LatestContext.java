package tideline.server.api.feeds;

import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

/** The context of the map that was last asked about. A fleet's takes 100 KB, so all the feeds share it. Thread-safe. */
final class LatestContext {
    private final Lineage lineage;
    private ClockMap map = ClockMap.EMPTY;
    private CausalContext context;

    LatestContext(Lineage lineage) {
        this.lineage = lineage;
        this.context = new CausalContext(lineage, map);
    }

    synchronized boolean test(ClockMap now, Predicate<CausalContext> question) {
        if (!now.equals(map)) {
            map = now;
            context = new CausalContext(lineage, now);
        }
        return question.test(context);
    }
}
