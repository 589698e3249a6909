package tideline.store.snapshot;

import java.util.List;
import java.util.function.Function;
import tideline.store.View;
import tideline.store.run.Cursor;
import tideline.store.run.KeyRange;

/** A view that also shows its rows as they are stored, removals and all. */
public interface RowSource extends View {
    long highestStamp();

    /** Ranges of some megabytes each that cover every key, in order. */
    List<KeyRange> ranges();

    /** Lends a cursor that starts at a key. Several threads may do so at once. */
    <T> T readFrom(byte[] key, Function<Cursor, T> reader);
}
