package tideline.sync.state;

import org.jspecify.annotations.Nullable;
import tideline.sync.model.ReplicaState;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Upstream;

/**
 * How a train that lists no depot comes by a depot's word. A train that is current holds what a sound depot held a few seconds
 * ago, and each train that keeps up with its parent is a few seconds further behind. So one that has kept up for that
 * long in all holds what the depot held when it began to.
 */
final class RelayedWord {
    private @Nullable LinkedPeer parent;
    private long sinceMillis;
    private int hops;
    private boolean isGiven;

    /** @param present null unless this train lists no depot, and streams with a parent */
    void review(@Nullable LinkedPeer present, long nowMillis) {
        int through = present == null || !present.heard().isLevel(nowMillis) ? 0 : hopsThrough(present);
        if (present == null || through == 0 || !present.equals(parent)) {
            parent = through == 0 ? null : present;
            sinceMillis = nowMillis;
            hops = 0;
            isGiven = false;
            return;
        }
        long metMillis = present.heard().deadlines().metMillis();
        hops = metMillis >= sinceMillis ? through : 0;
        isGiven = metMillis >= sinceMillis + through * PeerAnnouncements.HOP_MILLIS;
    }

    /** From this train up to one that is current, if each on the way is keeping up. Otherwise 0. */
    int hops() {
        return hops;
    }

    boolean isGiven() {
        return isGiven;
    }

    private static int hopsThrough(LinkedPeer parent) {
        if (!(parent.heard().status() instanceof PeerStatus status)) {
            return 0;
        }
        if (status.state() == ReplicaState.CURRENT) {
            return 1;
        }
        int above = status.newFleetRadius();
        return above > 0 && above < Upstream.LONGEST_PATH ? above + 1 : 0;
    }
}
