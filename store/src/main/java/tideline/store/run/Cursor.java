package tideline.store.run;

import java.util.Arrays;
import tideline.record.Key;
import tideline.record.merge.RecordState;

/** Walks rows in ascending order of key. It starts before the first, and a row is valid until the next step. */
public abstract class Cursor {
    private byte[] bytes = {};
    private int keyFrom;
    private int stateFrom;
    private int end;

    /** Steps to the next row, if there is one. */
    public abstract boolean next();

    /** Whether the row is all there is of its record, and so takes the place of what a store has. */
    public boolean isWhole() {
        return false;
    }

    protected final void show(byte[] bytes, int keyFrom, int stateFrom, int end) {
        this.bytes = bytes;
        this.keyFrom = keyFrom;
        this.stateFrom = stateFrom;
        this.end = end;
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
        return end - stateFrom;
    }

    public final int rowSize() {
        return end - keyFrom;
    }

    public final Key key() {
        return Keys.parse(bytes, keyFrom, stateFrom);
    }

    public final byte[] keyBytes() {
        return Arrays.copyOfRange(bytes, keyFrom, stateFrom);
    }

    public final RecordState state() {
        return new RecordState(Arrays.copyOfRange(bytes, stateFrom, end));
    }

    public final boolean keyStartsWith(byte[] prefix) {
        return keySize() >= prefix.length
                && Arrays.equals(bytes, keyFrom, keyFrom + prefix.length, prefix, 0, prefix.length);
    }

    final int compareKeyTo(Cursor other) {
        return Arrays.compareUnsigned(bytes, keyFrom, stateFrom, other.bytes, other.keyFrom, other.stateFrom);
    }
}
