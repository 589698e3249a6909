package tideline.sync.catchup;

import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;

/**
 * The right to fetch a backlog that other peers could also supply. Without it a returning depot would be sent the same
 * hours of writes by each of its neighbours. A train's own writes need no permit, since nobody else has them.
 *
 * <p>It saves bytes, and must never cost progress. So a delta that has waited for some seconds runs beside the holder, as
 * a <em>rival</em>, and whichever of the two then brings duplicates gives way. Only one snapshot can be staged, so that
 * takes the permit from a holder that is slow, or has {@linkplain SourceProgress failed}.
 */
public final class CatchUpPermit {
    /** Each rival may waste a window of bytes, and there may be hundreds. */
    private static final long BETWEEN_RIVALS_MILLIS = 250;

    /** Long enough for every stream that was turned down to have asked again. */
    private static final long LEFT_TO_OTHERS_MILLIS = 3_000;

    private static final long FIRST_SEARCH_MILLIS = 5_000;
    private static final long LONGEST_SEARCH_MILLIS = 40_000;

    /** An inbound stream. */
    interface Holder {
        Role peerRole();

        boolean isTakingDelta();

        /** Whether it brings writes faster than this replica can log them, so that no other source could do better. */
        boolean isBusy();

        /** See {@link SourceProgress}. */
        boolean hasFailed();

        /** Whether it will take so long that another source is worth a try. */
        boolean isSlow();

        /** In bytes a second, over the last several seconds. */
        double rate();

        /** It has lost the permit. */
        void cancel();
    }

    private final Environment env;
    private @Nullable Holder holder;
    private long round;
    private long takenMillis;
    private long releasedMillis = Long.MIN_VALUE;
    private int rivals;
    private long nextRivalMillis = Long.MIN_VALUE;
    private long searchMillis = FIRST_SEARCH_MILLIS;
    private long searchedMillis;

    public CatchUpPermit(Environment env) {
        this.env = env;
    }

    /** Changes whenever a backlog has been fetched, after which earlier verdicts overstate what is missing. */
    long round() {
        return round;
    }

    public boolean isTaken() {
        return holder != null;
    }

    /** Whether another link should be asked for what is missing, beside those that stream already. */
    public boolean wantsAnotherSource() {
        return holder == null || (env.nowMillis() - searchedMillis >= searchMillis && holder.isSlow());
    }

    /** One has been asked. If they are all as slow, it is this replica's own link, and more would only take from it. */
    public void noteAnotherSource() {
        if (holder != null) {
            searchedMillis = env.nowMillis();
            searchMillis = Math.min(2 * searchMillis, LONGEST_SEARCH_MILLIS);
        }
    }

    @Nullable
    Holder holder() {
        return holder;
    }

    long heldMillis() {
        return env.nowMillis() - takenMillis;
    }

    boolean isHeldBy(Holder stream) {
        return stream.equals(holder);
    }

    /**
     * A depot may take it from a train, whose link is slower and less certain. A
     * source that has failed gets it only if no other wants it.
     */
    boolean isOpenTo(Holder stream) {
        if (stream.hasFailed()) {
            return holder == null && releasedMillis <= env.nowMillis() - LEFT_TO_OTHERS_MILLIS;
        }
        return holder == null || (stream.peerRole() == Role.DEPOT && holder.peerRole() == Role.TRAIN);
    }

    boolean take(Holder stream, long askedInRound) {
        if (askedInRound != round || !isOpenTo(stream)) {
            return false;
        }
        seize(stream);
        return true;
    }

    void seize(Holder stream) {
        if (holder != null) {
            holder.cancel();
        }
        holder = stream;
        takenMillis = env.nowMillis();
        searchedMillis = takenMillis;
    }

    void release(Holder stream) {
        if (stream.equals(holder)) {
            holder = null;
            releasedMillis = env.nowMillis();
            round++;
            searchMillis = FIRST_SEARCH_MILLIS;
        }
    }

    boolean addRival() {
        if (env.nowMillis() < nextRivalMillis) {
            return false;
        }
        nextRivalMillis = env.nowMillis() + BETWEEN_RIVALS_MILLIS;
        rivals++;
        return true;
    }

    void removeRival() {
        rivals--;
    }

    boolean hasRivals() {
        return rivals > 0;
    }
}
