package tideline.sync.fork;

import java.util.HashMap;
import java.util.Map;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * Lets only a few of a depot's links compare its own writes at a time. After a restart, a hundred peers hold the same
 * unconfirmed writes, and each question reads the log at both ends. One answer confirms them, so the rest need not be asked.
 * On the loop.
 */
public final class ComparisonTurns {
    /** For each role, so that no train can hold up a depot. */
    private static final int MOST_AT_ONCE = 2;

    /** A comparison that takes longer goes on, but no longer holds up the next. */
    private static final long TURN_MILLIS = 2_000;

    private final Environment env;
    private final Map<Peer, Long> sinceMillis = new HashMap<>();

    ComparisonTurns(Environment env) {
        this.env = env;
    }

    /** Whether that peer may be asked now. */
    public boolean take(Peer peer) {
        if (!env.isDepot() || sinceMillis.containsKey(peer)) {
            return true;
        }
        long ahead = sinceMillis.entrySet().stream()
                .filter(turn -> turn.getKey().role() == peer.role() && env.nowMillis() - turn.getValue() < TURN_MILLIS)
                .count();
        if (ahead < MOST_AT_ONCE) {
            sinceMillis.put(peer, env.nowMillis());
        }
        return ahead < MOST_AT_ONCE;
    }

    public void end(Peer peer) {
        sinceMillis.remove(peer);
    }
}
