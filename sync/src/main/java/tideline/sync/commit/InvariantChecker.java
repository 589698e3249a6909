package tideline.sync.commit;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.sync.host.Environment;

/**
 * Holds a running replica to those invariants of docs/architecture.md that its maps can show. The simulator checks
 * them all at every step, but it does not run on real threads and disks. On the loop.
 */
public final class InvariantChecker {
    private final Environment env;
    private final VisibleMap visible;
    private LogExtent lastExtent;
    private ClockMap lastVisible = ClockMap.EMPTY;

    public InvariantChecker(Environment env, VisibleMap visible) {
        this.env = env;
        this.visible = visible;
        lastExtent = env.log().extent();
    }

    public void check() {
        // In this order, since other threads are adding to both, and to the log first.
        ClockMap shown = visible.map();
        LogExtent extent = env.log().extent();
        CausalContext logged = env.causalContext(extent.newest());
        CausalContext readable = env.causalContext(shown);
        requireCovers(logged, shown, "readers see writes that are not durable");
        requireCovers(readable, lastVisible, "readers have lost sight of writes");
        requireCovers(logged, lastExtent.newest(), "the newest map has gone back");
        requireCovers(logged, extent.oldest(), "the oldest map has passed the newest");
        if (!extent.oldest().equals(lastExtent.oldest())) {
            requireCovers(env.causalContext(extent.oldest()), lastExtent.oldest(), "the oldest map has gone back");
        }
        lastExtent = extent;
        lastVisible = shown;
    }

    private static void requireCovers(CausalContext held, ClockMap writes, String problem) {
        if (!held.covers(writes)) {
            throw new IllegalStateException(
                    "broken invariant: %s: %d of %s".formatted(problem, held.countMissing(writes), writes));
        }
    }
}
