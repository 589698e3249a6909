package tideline.clock;

/**
 * The time that a write is stamped with.
 *
 * @param mostSlowMillis how far behind the true time it could be, beyond ordinary differences. Negative if others show it to be fast
 * @param allowsSubstamps whether every member of the fleet can read those of a {@link Rank}
 */
public record WallTime(long millis, long mostSlowMillis, boolean allowsSubstamps) {
    /** Heartbeats over a radio link compare clocks no more closely than this. */
    public static final long RESOLUTION_MILLIS = 1_000;

    /** Beyond this, a difference is no ordinary one between wall clocks. */
    private static final long MOST_AHEAD_MILLIS = 60_000;

    /** Of a clock that nothing is known of. */
    public WallTime(long millis) {
        this(millis, Long.MAX_VALUE);
    }

    public WallTime(long millis, long mostSlowMillis) {
        this(millis, mostSlowMillis, true);
    }

    public WallTime allowingSubstamps(boolean allows) {
        return new WallTime(millis, mostSlowMillis, allows);
    }

    /** As it was when it gave this stamp. */
    public WallTime asOf(long stamp) {
        return new WallTime(Stamps.millis(stamp), mostSlowMillis, allowsSubstamps);
    }

    /** Whether its own stamps are known to be ahead. */
    public boolean isFast() {
        return mostSlowMillis < 0;
    }

    /** Whether a stamp is so far ahead that only writes to its own record may follow it. That takes substamps, or a long step. */
    public boolean isBehind(long stamp) {
        return allowsSubstamps ? Stamps.millis(stamp) - RESOLUTION_MILLIS > millis : isFarBehind(stamp);
    }

    public boolean isFarBehind(long stamp) {
        return Stamps.millis(stamp) - MOST_AHEAD_MILLIS > millis;
    }
}
