package tideline.record.merge;

import java.util.Set;

/**
 * The fields of a large record that a {@link Standing} does not index. No edit of the commit names them, so they matter
 * only to a put or a delete, which removes them all.
 *
 * @param indexed the other fields, and the claims that the record exists
 */
record UnreadFields(LargeRecord record, Set<Slice> indexed) {
    FieldSweep indexedFields() {
        return new FieldSweep(record, indexed::contains, Garbage.IGNORED);
    }

    boolean hasMoreCellsThan(int count) {
        int cells = 0;
        EntryStream entries = record.entries();
        for (Entry entry = entries.next(); entry != null && cells <= count; entry = entries.next()) {
            cells += entry instanceof Version version ? version.names().parts().size() : 0;
        }
        return cells > count;
    }

    /** Takes one pass and merges nothing, since it does no harm to remove a value that is gone already. */
    void addTo(Losses losses) {
        EntryStream entries = record.entries();
        for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
            if (entry instanceof Version version
                    && !record.tombstones().hide(version)
                    && !losses.addWhole(version.tag())) {
                for (Slice name : version.names().parts()) {
                    if (!indexed.contains(name)) {
                        losses.add(version.tag(), name);
                    }
                }
            }
        }
    }
}
