package tideline.record.origin;

import java.util.Set;
import tideline.record.merge.EntrySlice;
import tideline.record.merge.EntryStream;
import tideline.record.merge.GarbageMarks;
import tideline.record.merge.LargeRecord;
import tideline.record.merge.RecordEntry;
import tideline.record.merge.RecordVersion;
import tideline.record.merge.SortedFieldScan;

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
                        losses.add(version.tag(), name);
                    }
                }
            }
        }
    }
}
