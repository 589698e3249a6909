package tideline.sync.topology;

import java.util.HashMap;
import java.util.Map;
import tideline.sync.host.Environment;

/**
 * The fetchers that a train with a depot does better without, for now. If it keeps losing its parent, that is all of
 * them: however the trees come to be unsettled, its own depot will do.
 */
final class FetcherBlocklist {
    private static final long AVOID_MILLIS = 60_000;
    private static final long UNSETTLED_MILLIS = 2_000;
    private static final long ALONE_MILLIS = 10_000;
    private static final int MOST_LOSSES_IN_A_ROW = 5;

    private final Environment env;
    private final Map<String, Long> untilMillisByFetcher = new HashMap<>();
    private int lossesInARow;
    private long lastLossMillis;
    private long lastLogEnd;

    FetcherBlocklist(Environment env) {
        this.env = env;
    }

    boolean avoids(String fetcher) {
        return lossesInARow >= MOST_LOSSES_IN_A_ROW || untilMillisByFetcher.containsKey(fetcher);
    }

    void avoid(String fetcher) {
        untilMillisByFetcher.put(fetcher, env.nowMillis() + AVOID_MILLIS);
    }

    void noteParentLost() {
        lossesInARow = env.nowMillis() - lastLossMillis < UNSETTLED_MILLIS ? lossesInARow + 1 : 1;
        lastLossMillis = env.nowMillis();
    }

    /** Relents only while writes are coming. An idle fleet has no bytes to save, and should stay at rest. */
    void onTimer() {
        long nowMillis = env.nowMillis();
        long logEnd = env.log().extent().end();
        if (logEnd != lastLogEnd) {
            untilMillisByFetcher.values().removeIf(untilMillis -> untilMillis <= nowMillis);
            lossesInARow = nowMillis - lastLossMillis < ALONE_MILLIS ? lossesInARow : 0;
            lastLogEnd = logEnd;
        }
    }
}
