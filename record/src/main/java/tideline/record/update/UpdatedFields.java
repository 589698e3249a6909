package tideline.record.update;

import java.util.BitSet;
import java.util.List;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;

/**
 * A filter of the collections and field names in which a store has ever had parts. A write that sets a field must cancel
 * the changes there, and this spares all other writes a search for them. It may say yes wrongly, but never no. Thread-safe.
 */
public final class UpdatedFields {
    private static final int BITS = 1 << 13;

    /** Never changed, but replaced. */
    private volatile BitSet bits = new BitSet();

    private volatile boolean isComplete = true;

    /** One that always says yes, against which a store's own can be checked. */
    public static UpdatedFields all() {
        var full = new UpdatedFields();
        full.bits.set(0, BITS);
        return full;
    }

    /** @param saved as {@link #toBytes} gave them */
    public void restore(byte[] saved) {
        BitSet.valueOf(saved).stream().forEach(this::set);
    }

    public byte[] toBytes() {
        return bits.toByteArray();
    }

    /** Whether it has heard of all the store's parts. While it has not, it says yes to everything. */
    public boolean isComplete() {
        return isComplete;
    }

    public void setComplete(boolean hasHeardOfAll) {
        isComplete = hasHeardOfAll;
    }

    /** Whether it has heard of no part. */
    public boolean isEmpty() {
        return bits.isEmpty();
    }

    /** Before the values are shown, here and below. */
    public void note(Key key, List<Field> fields) {
        for (int i = 0; i < fields.size(); i++) {
            note(key.collection(), fields.get(i).name());
        }
    }

    public void note(String collection, String name) {
        if (PartName.parse(name) instanceof PartName part) {
            set(bitOf(part.field().hashCode()));
            set(bitOf(~collection.hashCode()));
        }
    }

    public boolean mayHave(String collection) {
        return !isComplete || bits.get(bitOf(~collection.hashCode()));
    }

    public boolean mayHaveField(String field) {
        return !isComplete || bits.get(bitOf(field.hashCode()));
    }

    /** Whether a write may have parts to cancel. Any parts of its own must have been noted. */
    public boolean mayMeet(Op op, Key key, List<Field> fields) {
        return mayHave(key.collection())
                && (op != Op.PATCH || fields.stream().anyMatch(field -> mayHaveField(PartName.fieldOf(field.name()))));
    }

    private void set(int bit) {
        if (!bits.get(bit)) {
            synchronized (this) {
                BitSet more = BitSet.valueOf(bits.toLongArray());
                more.set(bit);
                bits = more;
            }
        }
    }

    private static int bitOf(int hash) {
        return (hash * 0x9e3779b9) >>> Integer.numberOfLeadingZeros(BITS - 1);
    }
}
