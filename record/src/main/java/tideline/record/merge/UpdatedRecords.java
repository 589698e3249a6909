package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.update.FieldParts;
import tideline.record.update.FieldValue;

/** Reads a small record that has counters or sets. Other records are spared this work. */
final class UpdatedRecords {
    private UpdatedRecords() {}

    /** @param survivors highest stamp first */
    static @Nullable Merged visible(Key key, List<RecordVersion> survivors) {
        List<RecordVersion> shown = new ArrayList<>();
        survivors.stream().filter(UpdatedRecords::claims).limit(1).forEach(shown::add);
        List<Field> body = new ArrayList<>();
        List<Merged.Conflict> conflicts = new ArrayList<>();
        for (FieldParts field : new TreeMap<>(FieldParts.allIn(survivors, _ -> true)).values()) {
            field.presences().forEach(presence -> shown.add(presence.head()));
            List<FieldValue> values = field.values();
            values.forEach(value -> shown.add(value.head()));
            if (!values.isEmpty()) {
                FieldValue winner = values.getFirst();
                body.add(new Field(field.field(), winner.json()));
                values.subList(1, values.size())
                        .forEach(loser -> conflicts.add(
                                loser.head().losingTo(winner.head(), new Field(field.field(), loser.json()))));
            }
        }
        return shown.stream()
                .min(RecordVersion::compareTo)
                .map(newest -> new Merged(key, newest.tag(), newest.stamp(), newest.authorName(), body, conflicts))
                .orElse(null);
    }

    private static boolean claims(RecordVersion version) {
        if (!version.mayClaim()) {
            return false;
        }
        EntrySlice lastName = version.names().parts().getLast();
        return lastName.isNone() && !version.values().parts().getLast().isNone();
    }
}
