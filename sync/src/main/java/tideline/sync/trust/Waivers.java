package tideline.sync.trust;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Peer;

/**
 * The trains whose writes are waiting for a signature, and those of them that an operator vouches for. A thief's forgeries
 * look just like an honest train's unsigned writes, so only an operator who names the train can waive the check. The waiver
 * outlives the link, and ends once the log has all that the train had announced. It is for the certificate that offered the
 * writes, since another key of that name may be a thief's. On the loop.
 */
public final class Waivers {
    /** @param unsigned some of the writes that lack a signature */
    private record Waiting(String certificate, ClockMap unsigned, ClockMap announced) {}

    private record Waiver(String certificate, ClockMap through) {}

    private final Environment env;
    private final Map<String, Waiting> waiting = new HashMap<>();
    private final Map<String, Waiver> granted = new HashMap<>();

    Waivers(Environment env) {
        this.env = env;
    }

    /** Returns what is given up, in words. It does nothing unless writes from this train are waiting for a signature. */
    public Optional<String> grant(String train) {
        if (!(waiting.get(train) instanceof Waiting writes) || isOver(writes.certificate, writes.unsigned)) {
            return Optional.empty();
        }
        granted.put(train, new Waiver(writes.certificate, writes.unsigned.union(writes.announced)));
        String givenUp = "signatures for the writes that " + train + " carries";
        env.report(new ReplicaEvent.LossAccepted(givenUp));
        env.changed();
        return Optional.of(givenUp);
    }

    void noteWaiting(Peer train, ClockMap unsigned, ClockMap announced) {
        waiting.put(train.name(), new Waiting(train.certificate(), unsigned, announced));
    }

    /** Whether some certificate of this name has a waiver. */
    public boolean covers(String train) {
        return waiverOf(train) != null;
    }

    boolean covers(Peer train) {
        return waiverOf(train.name()) instanceof Waiver waiver && waiver.certificate.equals(train.certificate());
    }

    private @Nullable Waiver waiverOf(String train) {
        return granted.computeIfPresent(
                train, (_, waiver) -> isOver(waiver.certificate, waiver.through) ? null : waiver);
    }

    private boolean isOver(String certificate, ClockMap writes) {
        return env.logged().covers(writes) || env.host().revocations().isRevoked(certificate);
    }
}
