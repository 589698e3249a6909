package tideline.store.row;

import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.BloomFilter;
import tideline.base.bytes.ByteWriter;
import tideline.record.range.Scope;

/** Immutable rows with distinct keys, in order. A few writes make a {@link PlainRun}, and thousands a {@link PackedRun}. */
public abstract sealed class SortedRun permits PlainRun, PackedRun {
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
        return rows.toRun(0).trimmed();
    }

    /** Itself, unless it has rows outside the scope. */
    public SortedRun within(Scope scope) {
        if (scope.isAll()
                || KeyRanges.of(scope.stored()).stream().mapToInt(this::bytesIn).sum() == rowBytes()) {
            return this;
        }
        return sifted(new KeyRange(RowKeys.first(), null), (row, entries) -> {
            entries.raw(row.bytes(), row.stateFrom(), row.stateSize());
            return scope.contains(row.bytes(), row.keyFrom(), row.stateFrom());
        });
    }

    public abstract int size();

    /** What it takes of the heap. */
    public abstract long sizeBytes();

    /** Of its rows in a range, as it holds them. */
    public abstract int bytesIn(KeyRange range);

    /** Of the plain rows that it was made from, before those with one key were merged. */
    public abstract long inputBytes();

    /** As {@link #bytesIn}, for all its rows. */
    public abstract int rowBytes();

    /** The key of a row that lies about so many rows before a key. Null if there are fewer. */
    public byte @Nullable [] keyBefore(byte @Nullable [] until, int rows) {
        long offset = bytesIn(new KeyRange(new byte[0], until)) - (rows + 1L) * rowBytes() / Math.max(1, size());
        return offset < 0 || size() == 0 ? null : keyAround((int) offset);
    }

    /** A key near the row that has the byte at this offset. */
    abstract byte[] keyAround(int offset);

    /** Appends the entries that the runs have for a key, if any. */
    public static void appendStates(List<SortedRun> runs, byte[] key, OperandList out) {
        long hash = BloomFilter.hash(key, 0, key.length);
        for (SortedRun run : runs) {
            if (run.mayHold(hash)) {
                run.appendState(key, out);
            }
        }
    }

    /** @param hash as {@link BloomFilter#hash} gives it */
    abstract boolean mayHold(long hash);

    abstract void appendState(byte[] key, OperandList out);

    public RowCursor cursor() {
        return cursor(new byte[0], null);
    }

    /**
     * Its rows are all inline.
     *
     * @param until exclusive; null for no limit
     */
    public abstract RowCursor cursor(byte[] from, byte @Nullable [] until);
}
