package tideline.record.entry;

import org.jspecify.annotations.Nullable;

/**
 * Steps through a version's fields, and puts together what is left if some are taken out. It makes no object for a
 * field, and copies nothing until one changes. After each step, call one of {@link #keep}, {@link #blank} and {@link #drop}.
 */
final class FieldCursor {
    private final RecordVersion version;
    private final byte[] names;
    private final byte[] values;
    private int nameFrom;
    private int nameTo;
    private int valueFrom;
    private int valueTo;

    /** The names that are left, and then from where the version's would end, the values. */
    private byte @Nullable [] left;

    private int leftNamesEnd;
    private int leftValuesEnd;

    FieldCursor(RecordVersion version) {
        this.version = version;
        names = version.names().bytes();
        values = version.values().bytes();
        nameTo = version.names().from();
        valueTo = version.values().from();
    }

    /** There must be one. */
    void next() {
        nameFrom = nameTo;
        nameTo = EntrySlice.endOf(names, nameFrom);
        valueFrom = valueTo;
        valueTo = EntrySlice.endOf(values, valueFrom);
    }

    /** Whether this is the claim that the record exists, and not a field. */
    boolean isClaim() {
        return names[nameFrom] == 0;
    }

    boolean hasValue() {
        return values[valueFrom] != 0;
    }

    void keep() {
        if (left != null) {
            append(left, values, valueFrom, valueTo);
        }
    }

    /** Keeps the name, with none for its value. */
    void blank() {
        append(startChanging(), EntrySlice.NONE.bytes(), EntrySlice.NONE.from(), EntrySlice.NONE.to());
    }

    void drop() {
        startChanging();
    }

    RecordVersion rest() {
        return left == null
                ? version
                : version.with(
                        new EntrySlice(left, 0, leftNamesEnd),
                        new EntrySlice(left, version.names().size(), leftValuesEnd));
    }

    private byte[] startChanging() {
        if (left == null) {
            int split = version.names().size();
            left = new byte[split + version.values().size()];
            leftNamesEnd = nameFrom - version.names().from();
            leftValuesEnd = split + valueFrom - version.values().from();
            System.arraycopy(names, version.names().from(), left, 0, leftNamesEnd);
            System.arraycopy(values, version.values().from(), left, split, leftValuesEnd - split);
        }
        return left;
    }

    private void append(byte[] into, byte[] value, int from, int to) {
        System.arraycopy(names, nameFrom, into, leftNamesEnd, nameTo - nameFrom);
        leftNamesEnd += nameTo - nameFrom;
        System.arraycopy(value, from, into, leftValuesEnd, to - from);
        leftValuesEnd += to - from;
    }
}
