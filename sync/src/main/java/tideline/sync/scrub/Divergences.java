package tideline.sync.scrub;

import org.jspecify.annotations.Nullable;
import tideline.sync.Event;
import tideline.sync.Status;
import tideline.sync.local.Context;
import tideline.sync.wire.KeyInterval;
import tideline.sync.wire.Peer;

/** The differences that comparisons have found, whichever end asked. Two replicas cannot tell which of them is right. */
final class Divergences {
    private final Context context;
    private long count;
    private Status.@Nullable Divergence last;

    Divergences(Context context) {
        this.context = context;
    }

    void report(Peer peer, KeyInterval keys) {
        count++;
        last = new Status.Divergence(
                peer.name(), keys.after(), keys.through(), context.loop().wallMillis());
        context.report(new Event.Diverged(peer.name(), keys));
    }

    long count() {
        return count;
    }

    Status.@Nullable Divergence last() {
        return last;
    }
}
