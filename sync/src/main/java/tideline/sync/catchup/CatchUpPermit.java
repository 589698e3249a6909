package tideline.sync.catchup;

import org.jspecify.annotations.Nullable;
import tideline.sync.model.Role;

/**
 * The right to fetch a backlog that other peers could also supply. Without it a returning depot would be sent the same
 * hours of writes by each of its neighbours. A train's own writes need no permit, since nobody else has them.
 */
public final class CatchUpPermit {
    /** An inbound stream. */
    interface Holder {
        Role peerRole();

        /** It has lost the permit. */
        void cancel();
    }

    private @Nullable Holder holder;
    private long round;

    /** Changes whenever a backlog has been fetched, after which earlier verdicts overstate what is missing. */
    long round() {
        return round;
    }

    public boolean isTaken() {
        return holder != null;
    }

    boolean isHeldBy(Holder stream) {
        return stream.equals(holder);
    }

    /** A depot may take it from a train, whose link is slower and less certain. */
    boolean isOpenTo(Holder stream) {
        return holder == null || (stream.peerRole() == Role.DEPOT && holder.peerRole() == Role.TRAIN);
    }

    boolean take(Holder stream, long askedInRound) {
        if (askedInRound != round || !isOpenTo(stream)) {
            return false;
        }
        if (holder != null) {
            holder.cancel();
        }
        holder = stream;
        return true;
    }

    void release(Holder stream) {
        if (stream.equals(holder)) {
            holder = null;
            round++;
        }
    }
}
