package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.store.rocks.SpillFile;

/** Gathers one record's entries, on the heap while they are few and on disk beyond that. */
final class EntryBuffer {
    private final SpillFile spill;
    private final List<EntrySource> spilled = new ArrayList<>();
    private final ByteWriter rest = new ByteWriter();

    EntryBuffer(SpillFile spill) {
        this.spill = spill;
    }

    void add(byte[] entries) {
        add(entries, 0, entries.length);
    }

    /** Whole entries only. */
    void add(byte[] entries, int offset, int length) {
        rest.raw(entries, offset, length);
        if (rest.size() > StoredRecord.LARGE_BYTES) {
            spilled.add(spill.append(rest.buffer(), 0, rest.size()));
            rest.clear();
        }
    }

    boolean isEmpty() {
        return spilled.isEmpty() && rest.size() == 0;
    }

    /** What it has now, which later calls leave as it is. */
    List<EntrySource> sources() {
        List<EntrySource> all = new ArrayList<>(spilled);
        if (rest.size() > 0) {
            all.add(EntrySource.of(rest.toBytes(), 0, rest.size()));
        }
        return all;
    }

    void clear() {
        spilled.clear();
        rest.clear();
    }
}
