package tideline.record.origin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.large.EntryStream;
import tideline.record.large.LargeRecord;

/** Finds the write that gave a field its value, which a merged record says only of fields that are in conflict. */
public final class FieldTags {
    private FieldTags() {}

    /** The record's writes that set the field to just this value, the latest first. */
    public static List<Tag> of(Field field, StoredRecord record) {
        List<RecordVersion> setters = new ArrayList<>();
        EntrySlice wanted = EntrySlice.of(field.name());
        for (EntryStream entries = LargeRecord.of(record).entries(); entries.next() instanceof RecordEntry entry; ) {
            if (entry instanceof RecordVersion version) {
                for (EntrySlice name : version.names().parts()) {
                    if (!name.equals(wanted)) {
                        entries.skipValue();
                    } else if (entries.readValue() instanceof EntrySlice value
                            && !value.isNone()
                            && Arrays.equals(value.content(), field.json())) {
                        setters.add(version.with(EntrySlice.NONE, EntrySlice.NONE));
                    }
                }
            }
        }
        return setters.stream().sorted().map(RecordVersion::tag).toList();
    }
}
