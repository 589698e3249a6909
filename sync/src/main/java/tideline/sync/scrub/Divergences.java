package tideline.sync.scrub;

import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.model.KeyInterval;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.wire.Peer;

/** The differences that comparisons have found, whichever end asked. Two replicas cannot tell which of them is right. */
final class Divergences {
    private final Environment env;
    private long count;
    private ReplicaStatus.@Nullable Divergence last;

    Divergences(Environment env) {
        this.env = env;
    }

    void report(Peer peer, KeyInterval keys) {
        count++;
        last = new ReplicaStatus.Divergence(
                peer.name(), keys.after(), keys.through(), env.loop().wallMillis());
        env.report(new ReplicaEvent.Diverged(peer.name(), keys));
    }

    long count() {
        return count;
    }

    ReplicaStatus.@Nullable Divergence last() {
        return last;
    }
}
