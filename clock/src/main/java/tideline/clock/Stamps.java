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

    /**
     * Earlier releases take any stamp below this, so those cannot be refused, though only a forger makes the highest of
     * them. The rest are kept for the writes that must outrank one, and can be reached only a write at a time.
     */
    private static final long FIRST_RESERVED = 3L << 61;

    private static final long LAST = Long.MAX_VALUE - 1;

    /** So many stamps are 33 seconds' worth, and are enough to give one to each millisecond of 25 days. */
    private static final long SPAN = 1L << 31;

    /** A writer that is no further behind the last one in a record counts on, and opens no new span. */
    private static final long MOST_LAG_MILLIS = 300_000;

    /** A quarter of a second's worth of stamps, which is no more than sound clocks differ by. */
    private static final long HARMLESS_STEP = 250L << COUNTER_BITS;

    private Stamps() {}

    /** The stamp for a new write, which outranks {@code highestSeen} whatever the wall clock says. */
    public static long next(long highestSeen, long wallMillis) {
        return Math.max(plus(highestSeen, 1), Math.clamp(wallMillis, 0, LAST_WALL_MILLIS) << COUNTER_BITS);
    }

    /**
     * The stamp for a write that must outrank one from far ahead. If each just counted on from it, the replica that wrote
     * most would win, until the wall clocks got there. So it is the next stamp whose low bits are the time, and all who have
     * seen that stamp, or one made from it, are ranked by time again.
     *
     * <p>If it is this clock that is wrong, a whole step would put an honest stamp seconds ahead, and all would take that up.
     */
    public static long nextAfterFarAhead(long ahead, WallTime now) {
        long step = Math.floorMod(now.millis() - ahead, SPAN);
        boolean countsOn = step == 0 || step >= SPAN - MOST_LAG_MILLIS || isReserved(plus(ahead, step));
        boolean isSafe = step < HARMLESS_STEP || millis(ahead) - now.millis() > now.mostSlowMillis();
        return plus(ahead, isSafe && !countsOn ? step : 1);
    }

    /** Always legal, so that no stamp can make a later write fail. */
    public static long plus(long stamp, long steps) {
        return Math.min(stamp, LAST - steps) + steps;
    }

    public static boolean isLegal(long stamp) {
        return stamp >= 0 && stamp <= LAST;
    }

    /** Whether it needs asking if the stamp {@link #isReachable}. */
    public static boolean isReserved(long stamp) {
        return stamp >= FIRST_RESERVED;
    }

    /**
     * Whether a replica that holds so many writes could have this stamp among them. Each write raises the bound by one, so
     * whatever is accepted has a successor that is accepted too.
     */
    public static boolean isReachable(long stamp, long writes) {
        return isLegal(stamp) && stamp - FIRST_RESERVED < writes;
    }

    public static long millis(long stamp) {
        return stamp >>> COUNTER_BITS;
    }
}
