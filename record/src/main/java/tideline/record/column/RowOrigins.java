package tideline.record.column;

/**
 * Who made each row of a block, and when. Both are decoded before any id or value, and are the best clues to them.
 *
 * @param times empty if not known
 * @param timeShift how many low bits of a time are less than a millisecond
 * @param rowMask all ones, or zero if the arrays hold only the row at hand
 */
public record RowOrigins(int writers, int[] writerOfRow, long[] times, int timeShift, int rowMask) {
    private static final long[] NO_TIMES = {};

    public RowOrigins(int writers, int[] writerOfRow, long[] times, int timeShift) {
        this(writers, writerOfRow, times, timeShift, -1);
    }

    public static RowOrigins untimed(int writers, int[] writerOfRow) {
        return new RowOrigins(writers, writerOfRow, NO_TIMES, 0);
    }

    /** There seems to be one writer, whatever the array comes to hold. */
    public static RowOrigins unknown(int[] writerOfRow) {
        return untimed(1, writerOfRow);
    }

    public static int[] allRows(int count) {
        int[] rows = new int[count];
        for (int row = 0; row < count; row++) {
            rows[row] = row;
        }
        return rows;
    }

    long millis(int row) {
        return times.length == 0 ? 0 : times[row & rowMask] >>> timeShift;
    }

    /**
     * How many slots a column of this size has for what it remembers of each writer. Writers share slots where they
     * outnumber the column, which costs a few bits, and bounds what a block of many columns makes a reader allocate.
     */
    int slotsFor(int count) {
        return Integer.highestOneBit(Math.max(1, Math.min(2 * writers - 1, count)));
    }

    int slotOf(int row, int slots) {
        return writerOfRow[row & rowMask] & (slots - 1);
    }
}
