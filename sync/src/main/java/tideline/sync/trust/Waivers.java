package tideline.sync.trust;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;

/**
 * The trains whose writes are waiting for a signature, and those of them that an operator vouches for. A thief's forgeries
 * look just like an honest train's unsigned writes, so only an operator who names the train can waive the check. The waiver
 * outlives the link, and ends once the log has all that the train had announced. On the loop.
 */
public final class Waivers {
    /** @param unsigned some of the writes that lack a signature */
    private record Waiting(ClockMap unsigned, ClockMap announced) {}

    private final Environment env;
    private final Map<String, Waiting> waiting = new HashMap<>();
    private final Map<String, ClockMap> waivedThrough = new HashMap<>();

    Waivers(Environment env) {
        this.env = env;
    }

    /** Returns what is given up, in words. It does nothing unless writes from this train are waiting for a signature. */
    public Optional<String> grant(String train) {
        if (!(waiting.get(train) instanceof Waiting writes) || env.logged().covers(writes.unsigned)) {
            return Optional.empty();
        }
        waivedThrough.put(train, writes.unsigned.union(writes.announced));
        String givenUp = "signatures for the writes that " + train + " carries";
        env.report(new ReplicaEvent.LossAccepted(givenUp));
        env.changed();
        return Optional.of(givenUp);
    }

    void noteWaiting(String train, ClockMap unsigned, ClockMap announced) {
        waiting.put(train, new Waiting(unsigned, announced));
    }

    public boolean covers(String train) {
        return waivedThrough.computeIfPresent(train, (_, writes) -> env.logged().covers(writes) ? null : writes)
                != null;
    }
}
