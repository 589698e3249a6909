package tideline.record.column;

/**
 * Bounds the memory that a block's open columns take beyond its cells. Writer and reader keep the same account: a
 * writer that runs out writes plain columns, and a reader refuses the block.
 */
final class ColumnMemoryLimit {
    /** A number takes up to 17 bytes while its column is open. */
    static final int MAX_NUMBERS = 1 << 23;

    private static final int NUMBERS_IN_A_PART = 32;

    private long left = MAX_NUMBERS;

    /** @param parts templates, holes and inner columns, each of which is a few objects */
    boolean take(long parts, long numbers) {
        long cost = NUMBERS_IN_A_PART * parts + numbers;
        boolean enough = cost <= left;
        left -= enough ? cost : 0;
        return enough;
    }
}
