package tideline.sync.catchup;

import org.jspecify.annotations.Nullable;
import tideline.sync.model.Role;

/**
 * The right to fetch a backlog that other peers could also supply. Without it a returning depot would be sent the same
 * hours of writes by each of its neighbours. A train's own writes need no turn, since nobody else has them.
 */
public final class CatchUpPermit {
    private @Nullable Inbound holder;
    private long round;

    /** Changes whenever a backlog has been fetched, after which earlier verdicts overstate what is missing. */
    long round() {
        return round;
    }

    public boolean isTaken() {
        return holder != null;
    }

    boolean isHeldBy(Inbound inbound) {
        return holder == inbound;
    }

    /** A depot may take it from a train, whose link is slower and less certain. */
    boolean isOpenTo(Inbound inbound) {
        return holder == null || (inbound.peerRole() == Role.DEPOT && holder.peerRole() == Role.TRAIN);
    }

    boolean take(Inbound inbound, long askedInRound) {
        if (askedInRound != round || !isOpenTo(inbound)) {
            return false;
        }
        if (holder != null) {
            holder.cancel();
        }
        holder = inbound;
        return true;
    }

    void release(Inbound inbound) {
        if (holder == inbound) {
            holder = null;
            round++;
        }
    }
}
