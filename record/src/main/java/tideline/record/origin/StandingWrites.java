package tideline.record.origin;

import java.util.SortedSet;
import java.util.TreeSet;
import tideline.clock.Tag;
import tideline.record.entry.StoredRecord;
import tideline.record.large.FieldEntries;
import tideline.record.large.GarbageMarks;
import tideline.record.large.LargeRecord;
import tideline.record.large.SortedFieldScan;
import tideline.record.merge.RecordState;

/** The writes that have a value left in a record, which an edit must name to replace all that its client saw. */
public final class StandingWrites {
    private StandingWrites() {}

    public static SortedSet<Tag> in(StoredRecord record) {
        SortedSet<Tag> tags = new TreeSet<>();
        if (record instanceof RecordState state) {
            state.survivors().stream()
                    .filter(version -> version.values().parts().stream().anyMatch(value -> !value.isNone()))
                    .forEach(version -> tags.add(version.tag()));
            return tags;
        }
        var fields = new SortedFieldScan(LargeRecord.of(record), _ -> true, GarbageMarks.IGNORED);
        for (FieldEntries field = fields.next(); field != null; field = fields.next()) {
            field.values().forEach(value -> tags.add(value.head().tag()));
        }
        return tags;
    }
}
