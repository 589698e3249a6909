package tideline.store.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntrySource;
import tideline.record.range.Scope;

/**
 * Immutable rows with distinct keys, in order. One array holds them all, so the collector has nothing to trace, and
 * nothing to copy if it is large. After the rows come their bounds: where each one's key and state start, and then
 * where the last ends.
 */
public final class SortedRun {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int ROWS_FILTERED_IN_ONE_SEARCH = 32;

    /** Larger runs are few, and building a filter for one would hold up the reader that it fell to. */
    private static final int MAX_FILTERED_ROWS = 100_000;

    private final byte[] bytes;

    private final int rowBytes;

    private final int size;
    private final long inputBytes;

    // Readers may race on these two. At worst a filter is built late, or twice.
    private @Nullable BloomFilter filter;
    private int searches;

    SortedRun(byte[] bytes, int rowBytes, int size, long inputBytes) {
        this.inputBytes = inputBytes;
        this.bytes = bytes;
        this.rowBytes = rowBytes;
        this.size = size;
    }

    public static SortedRun merge(List<SortedRun> runs) {
        SortedRunWriter rows = new SortedRunWriter(
                runs.stream().mapToInt(SortedRun::size).sum(),
                runs.stream().mapToInt(SortedRun::rowBytes).sum());
        RowCursor merged = new MergedCursor(runs.stream().map(SortedRun::cursor).toList());
        while (merged.next()) {
            rows.startKey().raw(merged.bytes(), merged.keyFrom(), merged.keySize());
            if (merged.isInline()) {
                rows.startState().raw(merged.bytes(), merged.stateFrom(), merged.stateSize());
            } else {
                merged.state().reduceQuickly().appendAll(rows.startState());
            }
        }
        return rows.toRun(runs.stream().mapToLong(SortedRun::inputBytes).sum());
    }

    /** @param keep says whether a row stays, and appends whichever of its entries do */
    public SortedRun sifted(KeyRange range, BiPredicate<RowCursor, ByteWriter> keep) {
        SortedRunWriter rows = new SortedRunWriter(0, bytesIn(range) / 2);
        ByteWriter entries = new ByteWriter();
        for (RowCursor row = cursor(range.from(), range.until()); row.next(); entries.clear()) {
            if (keep.test(row, entries)) {
                rows.startKey().raw(row.bytes(), row.keyFrom(), row.keySize());
                rows.startState().raw(entries.buffer(), 0, entries.size());
            }
        }
        SortedRun roomy = rows.toRun(0);
        return new SortedRun(
                Arrays.copyOf(roomy.bytes, roomy.rowBytes + Integer.BYTES * (2 * roomy.size + 1)),
                roomy.rowBytes,
                roomy.size,
                0);
    }

    /** Itself, unless it has rows outside the scope. */
    public SortedRun within(Scope scope) {
        if (scope.isAll()
                || KeyRanges.of(scope.stored()).stream().mapToInt(this::bytesIn).sum() == rowBytes) {
            return this;
        }
        return sifted(new KeyRange(RowKeys.first(), null), (row, entries) -> {
            entries.raw(row.bytes(), row.stateFrom(), row.stateSize());
            return scope.contains(row.bytes(), row.keyFrom(), row.stateFrom());
        });
    }

    public int size() {
        return size;
    }

    public long sizeBytes() {
        return bytes.length;
    }

    public int bytesIn(KeyRange range) {
        byte[] until = range.until();
        return bound(2 * (until == null ? size : firstAtOrAfter(until))) - bound(2 * firstAtOrAfter(range.from()));
    }

    /** Of the rows that it was made from, before those with one key were merged. */
    public long inputBytes() {
        return inputBytes;
    }

    int rowBytes() {
        return rowBytes;
    }

    /** The key of the row that has the byte at this offset. */
    byte[] keyAround(int offset) {
        int row = first(later -> bound(2 * later + 2) > offset);
        return Arrays.copyOfRange(bytes, bound(2 * row), bound(2 * row + 1));
    }

    /** Appends the entries that the runs have for a key, if any. */
    public static void appendStates(List<SortedRun> runs, byte[] key, OperandList out) {
        long hash = BloomFilter.hash(key, 0, key.length);
        for (SortedRun run : runs) {
            if (run.mayHold(hash)) {
                run.appendState(key, out);
            }
        }
    }

    /** The filter is built once searching has cost about as much, so a replica that nobody reads never pays for it. */
    private boolean mayHold(long hash) {
        BloomFilter known = filter;
        if (known == null && ++searches > size / ROWS_FILTERED_IN_ONE_SEARCH && size <= MAX_FILTERED_ROWS) {
            filter = new BloomFilter(size, row -> BloomFilter.hash(bytes, bound(2 * row), bound(2 * row + 1)));
        }
        return known == null || known.mayHold(hash);
    }

    private void appendState(byte[] key, OperandList out) {
        int row = firstAtOrAfter(key);
        if (row < size() && compare(row, key) == 0) {
            out.add(EntrySource.of(bytes, bound(2 * row + 1), bound(2 * row + 2) - bound(2 * row + 1)));
        }
    }

    public RowCursor cursor() {
        return cursor(0, size());
    }

    /** @param until exclusive; null for no limit */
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
