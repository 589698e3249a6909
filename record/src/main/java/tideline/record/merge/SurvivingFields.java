package tideline.record.merge;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.record.FieldLookup;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;

/** Finds a record's fields where they lie in its entries. Each look-up passes over the fields before the one it wants. */
public final class SurvivingFields implements FieldLookup {
    private static final int MOST_BYTES = 16 << 10;

    /** Highest stamp first. */
    private final List<RecordVersion> versions;

    private final NameList[] names;

    private SurvivingFields(List<RecordVersion> versions, NameList[] names) {
        this.versions = versions;
        this.names = names;
    }

    /** Null if the record must be merged whole, because it is large, has counters or sets, or may not exist. */
    public static @Nullable SurvivingFields of(RecordState state) {
        if (state.sizeBytes() > MOST_BYTES) {
            return null;
        }
        List<RecordVersion> versions = state.survivors();
        NameList[] names = new NameList[versions.size()];
        boolean exists = false;
        for (int i = 0; i < names.length; i++) {
            RecordVersion version = versions.get(i);
            names[i] = NameList.of(version.names());
            if (names[i].hasParts) {
                return null;
            }
            // Only its first value is looked at. That is nearly always enough.
            exists |= names[i].names.length > 0 && !version.values().isNone();
        }
        return exists ? new SurvivingFields(versions, names) : null;
    }

    @Override
    public byte @Nullable [] jsonOf(String name) {
        for (int version = 0; version < names.length; version++) {
            if (jsonIn(version, name) instanceof byte[] json) {
                return json;
            }
        }
        return null;
    }

    @Override
    public boolean anyConflict(String name, Predicate<byte[]> test) {
        boolean hasWinner = false;
        for (int version = 0; version < names.length; version++) {
            if (jsonIn(version, name) instanceof byte[] json) {
                if (hasWinner && test.test(json)) {
                    return true;
                }
                hasWinner = true;
            }
        }
        return false;
    }

    private byte @Nullable [] jsonIn(int version, String name) {
        EntrySlice values = versions.get(version).values();
        int from = values.from();
        for (String each : names[version].names) {
            int to = EntrySlice.endOf(values.bytes(), from);
            if (name.equals(each)) {
                var value = new EntrySlice(values.bytes(), from, to);
                return value.isNone() ? null : value.content();
            }
            from = to;
        }
        return null;
    }
}
