package tideline.record.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Merged.Conflict;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;

/** Makes what readers see of a record from what is left of its writes. */
final class VisibleRecords {
    private record Value(Field field, RecordVersion version) {}

    private static final Comparator<Value> BY_NAME =
            (one, other) -> one.field().name().compareTo(other.field().name());

    private VisibleRecords() {}

    /** @param survivors highest stamp first */
    static @Nullable Merged of(Key key, List<RecordVersion> survivors) {
        RecordVersion newest = null;
        List<Value> values = new ArrayList<>();
        for (RecordVersion version : survivors) {
            NameList names = NameList.of(version.names());
            if (names.hasParts) {
                return UpdatedRecords.visible(key, survivors);
            }
            if (addValues(version, names, values) && newest == null) {
                newest = version;
            }
        }
        if (newest == null) {
            return null;
        }
        if (survivors.size() > 1) {
            // The sort is stable, so each field's newest value comes first.
            values.sort(BY_NAME);
        }
        return merged(key, newest, values);
    }

    /** Adds them in order of name. Returns whether the version has any value or claim left. */
    private static boolean addValues(RecordVersion version, NameList list, List<Value> values) {
        @Nullable Value[] ranked = new Value[list.fieldCount];
        byte[] bytes = version.values().bytes();
        boolean hasAny = false;
        for (int i = 0, from = version.values().from(); i < list.names.length; i++) {
            var value = new EntrySlice(bytes, from, EntrySlice.endOf(bytes, from));
            from = value.to();
            hasAny |= !value.isNone();
            if (!value.isNone() && list.names[i] instanceof String name) {
                ranked[list.ranks[i]] = new Value(new Field(name, value.content()), version);
            }
        }
        for (Value value : ranked) {
            if (value != null) {
                values.add(value);
            }
        }
        return hasAny;
    }

    private static Merged merged(Key key, RecordVersion newest, List<Value> byName) {
        List<Field> body = new ArrayList<>(byName.size());
        List<Conflict> conflicts = new ArrayList<>();
        Value winner = null;
        for (Value value : byName) {
            if (winner != null && winner.field().name().equals(value.field().name())) {
                conflicts.add(value.version().losingTo(winner.version(), value.field()));
            } else {
                winner = value;
                body.add(value.field());
            }
        }
        return new Merged(key, newest.tag(), newest.stamp(), newest.authorName(), body, conflicts);
    }
}
