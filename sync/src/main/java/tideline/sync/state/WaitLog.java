package tideline.sync.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Wait;

/** Gives each wait one line in the log. Most are over in a moment, and get none. */
final class WaitLog {
    private static final long PATIENCE_MILLIS = 3_000;
    private static final long LOGGED = Long.MAX_VALUE;

    private final Environment env;
    private final Map<Wait, Long> dueMillis = new HashMap<>();

    WaitLog(Environment env) {
        this.env = env;
    }

    void note(List<Wait> waits) {
        dueMillis.keySet().retainAll(waits);
        for (Wait wait : waits) {
            // Whoever has just started an empty depot is watching, and may have left out the flag.
            long patienceMillis = wait.equals(Wait.forBootstrappedReplica()) ? 0 : PATIENCE_MILLIS;
            if (env.nowMillis() >= dueMillis.computeIfAbsent(wait, _ -> env.nowMillis() + patienceMillis)) {
                dueMillis.put(wait, LOGGED);
                env.report(new ReplicaEvent.Waiting(wait));
            }
        }
    }
}
