package tideline.sync.state;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.ReplicaState;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Upstream;

/**
 * How a train that lists no depot comes by a depot's word. A train that is current holds what a sound depot held a few seconds
 * ago, and each train that keeps up with its parent is a few seconds further behind. So one that has kept up for that
 * long in all holds what the depot held when it began to. That time counts only once the depot has answered its
 * <em>asking</em>, and so has had the uploads that were under way.
 */
final class RelayedWord {
    private final RandomGenerator random;
    private @Nullable Long asking;

    /** Since when the present parent has stood by the answer. */
    private long answeredMillis = CatchUpDeadlines.NEVER;

    private @Nullable LinkedPeer parent;
    private long sinceMillis;
    private int hops;
    private boolean hasKeptUp;
    private boolean isGiven;

    RelayedWord(RandomGenerator random) {
        this.random = random;
    }

    /** @param present null unless this train lists no depot, and streams with a parent */
    void review(@Nullable LinkedPeer present, boolean needsWord, long nowMillis) {
        if (!needsWord) {
            asking = null;
        } else if (asking == null && present != null) {
            asking = random.nextLong();
        }
        boolean isAnswered = asking != null && present != null && present.hasAnswered(asking);
        answeredMillis = isAnswered ? Math.min(answeredMillis, nowMillis) : CatchUpDeadlines.NEVER;
        int through = present == null || !present.heard().isLevel(nowMillis) ? 0 : hopsThrough(present);
        if (present == null || through == 0 || !present.equals(parent)) {
            parent = through == 0 ? null : present;
            sinceMillis = nowMillis;
            hops = 0;
            hasKeptUp = false;
            isGiven = false;
            return;
        }
        long metMillis = present.heard().deadlines().metMillis();
        hops = metMillis >= sinceMillis ? through : 0;
        hasKeptUp = metMillis >= sinceMillis + through * PeerAnnouncements.HOP_MILLIS;
        isGiven = isAnswered
                && metMillis >= Math.max(sinceMillis, answeredMillis) + through * PeerAnnouncements.HOP_MILLIS;
    }

    /** Null unless it needs the word, and has had a parent since it began to. */
    @Nullable
    Long asking() {
        return asking;
    }

    /** From this train up to one that is current, if each on the way is keeping up. Otherwise 0. */
    int hops() {
        return hops;
    }

    /** For long enough to hold what the depot held when it began to, whether or not it has asked. */
    boolean hasKeptUp() {
        return hasKeptUp;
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
