package tideline.sync.fork;

import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/** Lets one link at a time repair. A link that makes no use of its turn loses it. */
final class RepairTurn {
    private static final long PATIENCE_MILLIS = 20_000;

    private final Environment env;
    private @Nullable Peer holder;
    private long usedMillis;

    RepairTurn(Environment env) {
        this.env = env;
    }

    boolean take(Peer peer) {
        if (holder != null && !holder.equals(peer) && env.nowMillis() - usedMillis < PATIENCE_MILLIS) {
            return false;
        }
        holder = peer;
        usedMillis = env.nowMillis();
        return true;
    }

    void release(Peer peer) {
        if (peer.equals(holder)) {
            holder = null;
        }
    }
}
