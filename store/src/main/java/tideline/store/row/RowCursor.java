package tideline.store.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.Key;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;

/**
 * Walks rows in ascending order of key. It starts before the first, and a row is valid until the next step. A row's key
 * and entries lie side by side in {@link #bytes}, if it {@link #isInline}. Otherwise only its key does, and its entries are in its {@link #state}.
 */
public abstract class RowCursor {
    private byte[] bytes = {};
    private int keyFrom;
    private int stateFrom;
    private int end;

    /** Null if the row is inline. */
    private @Nullable StoredRecord large;

    /** Stands on its one row already. */
    public static RowCursor on(byte[] key, StoredRecord record) {
        RowCursor cursor = new RowCursor() {
            @Override
            public boolean next() {
                return false;
            }
        };
        cursor.show(key, record, new ByteWriter());
        return cursor;
    }

    /** Steps to the next row, if there is one. */
    public abstract boolean next();

    protected final void show(byte[] bytes, int keyFrom, int stateFrom, int end) {
        this.bytes = bytes;
        this.keyFrom = keyFrom;
        this.stateFrom = stateFrom;
        this.end = end;
        this.large = null;
    }

    /** @param buffer holds the row, unless it is large */
    protected final void show(byte[] key, StoredRecord record, ByteWriter buffer) {
        if (record instanceof RecordState(var state)) {
            buffer.clear();
            show(buffer.raw(key).raw(state).buffer(), 0, key.length, buffer.size());
        } else {
            showLarge(key, record);
        }
    }

    protected final void showLarge(byte[] key, StoredRecord record) {
        show(key, 0, key.length, key.length);
        large = record;
    }

    protected final void showRowOf(RowCursor other) {
        show(other.bytes, other.keyFrom, other.stateFrom, other.end);
        large = other.large;
    }

    /** Whether its entries are in {@link #bytes}, where loops over millions of rows can read them without making an object. */
    public final boolean isInline() {
        return large == null;
    }

    /** Whether it is inline, and its entries come to no more than this. */
    public final boolean isInlineWithin(int stateBytes) {
        return large == null && end - stateFrom <= stateBytes;
    }

    public final byte[] bytes() {
        return bytes;
    }

    public final int keyFrom() {
        return keyFrom;
    }

    public final int keySize() {
        return stateFrom - keyFrom;
    }

    public final int stateFrom() {
        return stateFrom;
    }

    public final int stateSize() {
        if (large != null) {
            throw new IllegalStateException("a large row's entries are in no array");
        }
        return end - stateFrom;
    }

    public final int rowSize() {
        return keySize() + stateSize();
    }

    /** For a row of any kind. */
    public final long sizeBytes() {
        return large == null ? rowSize() : large.sizeBytes();
    }

    public final Key key() {
        return RowKeys.parse(bytes, keyFrom, stateFrom);
    }

    public final byte[] keyBytes() {
        return Arrays.copyOfRange(bytes, keyFrom, stateFrom);
    }

    public final StoredRecord state() {
        return large != null ? large : new RecordState(Arrays.copyOfRange(bytes, stateFrom, end));
    }

    public final boolean keyStartsWith(byte[] prefix) {
        return keySize() >= prefix.length
                && Arrays.equals(bytes, keyFrom, keyFrom + prefix.length, prefix, 0, prefix.length);
    }

    /** The entries in {@link #bytes}, in a form that outlasts the next step. */
    EntrySource lastingState() {
        return EntrySource.of(Arrays.copyOfRange(bytes, stateFrom, end), 0, stateSize());
    }

    public final int compareKeyTo(RowCursor other) {
        return Arrays.compareUnsigned(bytes, keyFrom, stateFrom, other.bytes, other.keyFrom, other.stateFrom);
    }
}
