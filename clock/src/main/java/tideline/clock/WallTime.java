package tideline.clock;

/**
 * The time that a write is stamped with.
 *
 * @param mostSlowMillis how far behind the true time it could be, beyond ordinary differences
 */
public record WallTime(long millis, long mostSlowMillis) {
    /** Beyond this, a difference is no ordinary one between wall clocks. */
    private static final long MOST_AHEAD_MILLIS = 60_000;

    /** Of a clock that nothing is known of. */
    public WallTime(long millis) {
        this(millis, Long.MAX_VALUE);
    }

    public boolean isFarBehind(long stamp) {
        return Stamps.millis(stamp) - MOST_AHEAD_MILLIS > millis;
    }
}
