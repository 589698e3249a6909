package tideline.sync.scope;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;

/**
 * The last wait before added ranges are read. A write that was logged here while they were being fetched may have been
 * blind, and until a depot's removals for it arrive, a record that it deleted would still show. A depot never has such a write
 * without its removals. So the wait ends when this replica shows some depot's map that has all those writes. On the loop.
 */
final class AwaitedRemovals {
    private static final long FIRST_PAUSE_MILLIS = 500;
    private static final long LONGEST_PAUSE_MILLIS = 20_000;

    private final Environment env;
    private final ClockMap logged;
    private long pauseMillis = FIRST_PAUSE_MILLIS;
    private long askMillis;

    /** Once no commit can still take the ranges for missing. */
    AwaitedRemovals(Environment env) {
        this.env = env;
        logged = env.newest();
        askMillis = env.nowMillis() + pauseMillis;
    }

    boolean haveArrived(List<ClockMap> depotsMaps) {
        CausalContext shown = env.causalContext(env.store().applied());
        return depotsMaps.stream().anyMatch(map -> hasTheWrites(map) && shown.covers(map));
    }

    /** A depot tells a train its map only as they link. If it is time to link again for that, this counts it as done. */
    boolean needsNewerMap(List<ClockMap> depotsMaps) {
        if (env.nowMillis() < askMillis || depotsMaps.stream().anyMatch(this::hasTheWrites)) {
            return false;
        }
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
        askMillis = env.nowMillis() + pauseMillis;
        return true;
    }

    boolean hasWaitedLong() {
        return pauseMillis == LONGEST_PAUSE_MILLIS;
    }

    private boolean hasTheWrites(ClockMap map) {
        return env.causalContext(map).covers(logged);
    }
}
