package tideline.clock;

/**
 * Hybrid logical time, which ranks concurrent writes. A stamp is wall-clock milliseconds above a 16-bit counter.
 *
 * <p>Stamps choose winners and nothing else. Delivery and catch-up go by tags, so a wrong wall clock can lose no write.
 */
public final class Stamps {
    public static final int COUNTER_BITS = 16;

    /** The highest stamp that a wall clock can ask for (the year 4199), which leaves 2^62 successors above it. */
    private static final long LAST_WALL_MILLIS = (1L << 46) - 1;

    private Stamps() {}

    /** The stamp for a new write, which outranks {@code highestSeen} whatever the wall clock says. */
    public static long next(long highestSeen, long wallMillis) {
        return Math.max(highestSeen + 1, Math.clamp(wallMillis, 0, LAST_WALL_MILLIS) << COUNTER_BITS);
    }

    /** Whether a chain of real writes could have reached this stamp. One beyond could make its successors overflow. */
    public static boolean isLegal(long stamp) {
        return stamp >= 0 && stamp < 3L << 61;
    }

    public static long millis(long stamp) {
        return stamp >>> COUNTER_BITS;
    }
}
