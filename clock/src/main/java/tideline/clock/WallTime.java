package tideline.clock;

/** The time that a write is stamped with. */
public record WallTime(long millis) {
    /** Beyond this, a difference is no ordinary one between wall clocks. */
    private static final long MOST_AHEAD_MILLIS = 60_000;

    public boolean isFarBehind(long stamp) {
        return Stamps.millis(stamp) - MOST_AHEAD_MILLIS > millis;
    }
}
