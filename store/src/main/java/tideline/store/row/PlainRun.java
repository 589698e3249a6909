package tideline.store.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.BloomFilter;
import tideline.record.entry.EntrySource;

/**
 * A run whose rows are as the disk stores them. One array holds them all, so the collector has nothing to trace, and
 * nothing to copy if it is large. After the rows come their bounds: where each one's key and state start, and then
 * where the last ends.
 */
final class PlainRun extends SortedRun {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int ROWS_FILTERED_IN_ONE_SEARCH = 32;
    private static final int FILTER_BITS_A_KEY = 16;

    /** Larger runs are few, and building a filter for one would hold up the reader that it fell to. */
    private static final int MAX_FILTERED_ROWS = 100_000;

    private final byte[] bytes;

    private final int rowBytes;

    private final int size;
    private final long inputBytes;

    // Readers may race on these two. At worst a filter is built late, or twice.
    private volatile @Nullable BloomFilter filter;
    private int searches;

    PlainRun(byte[] bytes, int rowBytes, int size, long inputBytes) {
        this.inputBytes = inputBytes;
        this.bytes = bytes;
        this.rowBytes = rowBytes;
        this.size = size;
    }

    /** Without the room that its writer did not need. */
    PlainRun trimmed() {
        return new PlainRun(
                Arrays.copyOf(bytes, rowBytes + Integer.BYTES * (2 * size + 1)), rowBytes, size, inputBytes);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long sizeBytes() {
        return bytes.length;
    }

    @Override
    public int bytesIn(KeyRange range) {
        byte[] until = range.until();
        return bound(2 * (until == null ? size : firstAtOrAfter(until))) - bound(2 * firstAtOrAfter(range.from()));
    }

    @Override
    public long inputBytes() {
        return inputBytes;
    }

    @Override
    public int rowBytes() {
        return rowBytes;
    }

    @Override
    byte[] keyAround(int offset) {
        int row = first(later -> bound(2 * later + 2) > offset);
        return Arrays.copyOfRange(bytes, bound(2 * row), bound(2 * row + 1));
    }

    /** The filter is built once searching has cost about as much, so a replica that nobody reads never pays for it. */
    @Override
    boolean mayHold(long hash) {
        BloomFilter known = filter;
        if (known == null && ++searches > size / ROWS_FILTERED_IN_ONE_SEARCH && size <= MAX_FILTERED_ROWS) {
            BloomFilter built = new BloomFilter(size, FILTER_BITS_A_KEY);
            for (int row = 0; row < size; row++) {
                built.add(BloomFilter.hash(bytes, bound(2 * row), bound(2 * row + 1)));
            }
            filter = built;
        }
        return known == null || known.mayHold(hash);
    }

    @Override
    void appendState(byte[] key, OperandList out) {
        int row = firstAtOrAfter(key);
        if (row < size() && compare(row, key) == 0) {
            out.add(EntrySource.of(bytes, bound(2 * row + 1), bound(2 * row + 2) - bound(2 * row + 1)));
        }
    }

    @Override
    public RowCursor cursor(byte[] from, byte @Nullable [] until) {
        return cursor(firstAtOrAfter(from), until == null ? size() : firstAtOrAfter(until));
    }

    private RowCursor cursor(int fromRow, int untilRow) {
        return new RowCursor() {
            private int row = fromRow;

            @Override
            public boolean next() {
                if (row >= untilRow) {
                    return false;
                }
                show(bytes, bound(2 * row), bound(2 * row + 1), bound(2 * row + 2));
                row++;
                return true;
            }

            @Override
            EntrySource lastingState() {
                return EntrySource.of(bytes, stateFrom(), stateSize());
            }
        };
    }

    private int firstAtOrAfter(byte[] key) {
        return first(row -> compare(row, key) >= 0);
    }

    /** The first row that passes a test which all later ones pass too, or else the size. */
    private int first(IntPredicate test) {
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int bound(int index) {
        return (int) INTS.get(bytes, rowBytes + Integer.BYTES * index);
    }

    private int compare(int row, byte[] key) {
        return Arrays.compareUnsigned(bytes, bound(2 * row), bound(2 * row + 1), key, 0, key.length);
    }
}
