package tideline.record.origin;

import java.util.function.Consumer;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.large.EntryStream;
import tideline.record.large.LargeRecord;

/** Goes through a record of any size, garbage included, without holding it in memory. */
public final class RecordVersions {
    private RecordVersions() {}

    public static void forEach(StoredRecord record, Consumer<RecordVersion> visit) {
        for (EntryStream entries = LargeRecord.of(record).entries(); entries.next() instanceof RecordEntry entry; ) {
            if (entry instanceof RecordVersion version) {
                visit.accept(version);
            }
        }
    }
}
