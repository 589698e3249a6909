package tideline.record.origin;

import java.util.Set;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.large.EntryStream;
import tideline.record.large.GarbageMarks;
import tideline.record.large.LargeRecord;
import tideline.record.large.SortedFieldScan;

/**
 * The fields of a large record that a {@link LiveValueIndex} does not index. No edit of the commit names them, so they matter
 * only to a put or a delete, which removes them all.
 *
 * @param indexed the other fields, and the claims that the record exists
 */
record UnreadFields(LargeRecord record, Set<EntrySlice> indexed) {
    SortedFieldScan indexedFields() {
        return new SortedFieldScan(record, indexed::contains, GarbageMarks.IGNORED);
    }

    boolean hasMoreCellsThan(int count) {
        int cells = 0;
        EntryStream entries = record.entries();
        for (RecordEntry entry = entries.next(); entry != null && cells <= count; entry = entries.next()) {
            cells += entry instanceof RecordVersion version
                    ? version.names().parts().size()
                    : 0;
        }
        return cells > count;
    }

    /** Takes one pass and merges nothing, since it does no harm to remove a value that is gone already. */
    void addTo(ReplacedValues losses) {
        EntryStream entries = record.entries();
        for (RecordEntry entry = entries.next(); entry != null; entry = entries.next()) {
            if (entry instanceof RecordVersion version
                    && !record.tombstones().hide(version)
                    && !losses.addWhole(version.tag())) {
                for (EntrySlice name : version.names().parts()) {
                    if (!indexed.contains(name)) {
                        losses.add(version.tag(), 0, name);
                    }
                }
            }
        }
    }
}
