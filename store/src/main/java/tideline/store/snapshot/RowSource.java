package tideline.store.snapshot;

import java.util.List;
import java.util.function.Function;
import tideline.base.budget.Thresholds;
import tideline.clock.ClockMap;
import tideline.store.api.View;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;

/** A view that also shows its rows as they are stored, tombstones and all. */
public interface RowSource extends View {
    int RANGE_BYTES = Thresholds.of(16 << 20, 4_000);

    /** Tombstones that these writes made may be missing from the rows. */
    ClockMap reclaimed();

    /** Ranges of some megabytes each that cover every key, in order. */
    default List<KeyRange> ranges() {
        return ranges(RANGE_BYTES);
    }

    /** Ranges that cover every key, in order, and take at most about this much of the disk, and of memory, each. */
    List<KeyRange> ranges(long bytes);

    /** Roughly what a range takes on disk and in memory. Reads no rows. */
    long storedBytes(KeyRange range);

    /** Lends a cursor that starts at a key. Several threads may do so at once. */
    default <T> T readFrom(byte[] key, Function<RowCursor, T> reader) {
        return read(new KeyRange(key, null), reader);
    }

    /** Likewise. Rows may follow beyond the range's end, but they need not be whole, and damage there fails nothing. */
    <T> T read(KeyRange range, Function<RowCursor, T> reader);
}
