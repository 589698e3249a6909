package tideline.sync.snapshot;

import java.util.ArrayDeque;
import java.util.Deque;
import tideline.clock.ClockMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.roster.PeerDepots;

/**
 * Whether another depot is known to hold this depot's writes. A train can pass on what it got compacted only as a snapshot,
 * so if it were left with the only copies, they would cost every replica one.
 */
final class SharedWithPeerDepots {
    /** Under load no peer depot has yet said that it holds the last writes, so while one is linked those of so many ticks pass. */
    private static final int GRACE_TICKS = 5;

    private final Environment env;
    private final PeerDepots depots;
    private final Confirmations confirmations;
    private final Deque<ClockMap> recent = new ArrayDeque<>();

    SharedWithPeerDepots(Environment env, PeerDepots depots, Confirmations confirmations) {
        this.env = env;
        this.depots = depots;
        this.confirmations = confirmations;
    }

    void onTimer() {
        recent.add(env.newest());
        if (recent.size() > GRACE_TICKS) {
            recent.remove();
        }
    }

    boolean isAllShared() {
        ClockMap due = depots.isAnyLinked() && !recent.isEmpty() ? recent.element() : env.newest();
        return depots.isEmpty()
                || env.causalContext(confirmations.heldByDepots()).covers(due);
    }
}
