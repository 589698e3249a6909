package tideline.sync.host;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

/** Keeps what has been worked out about one map, which in a storm every handshake would work out again. On the loop. */
public final class LastContext {
    private ClockMap map = ClockMap.EMPTY;
    private @Nullable CausalContext context;

    /** Nothing may be added to it. */
    @SuppressWarnings("ReferenceEquality") // Maps are immutable, and comparing contents would cost what it saves.
    CausalContext of(ClockMap wanted, Lineage lineage) {
        if (context == null || map != wanted) {
            map = wanted;
            context = new CausalContext(lineage, wanted);
        }
        return context;
    }
}
