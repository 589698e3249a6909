package tideline.store.memtable;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.origin.RecordVersions;
import tideline.record.update.PartName;
import tideline.record.update.UpdatedFields;
import tideline.store.rocks.DiskCursor;
import tideline.store.rocks.DiskView;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;
import tideline.store.snapshot.RowSource;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;

/**
 * Completes the {@link UpdatedFields} of a store whose label does not vouch for them, by one pass over its rows in the
 * background. The filter hears by itself of all that comes after the store was opened.
 */
public final class PartSearch implements AutoCloseable {
    private final MemtableSet memtables;
    private final UpdatedFields filter;
    private final BackgroundTask task;

    /** So that an attempt which fails at a damaged block does not have all before it read again. */
    private byte[] reached = RowKeys.first();

    private volatile boolean closed;

    public PartSearch(MemtableSet memtables, StoreHost host) {
        this.memtables = memtables;
        this.filter = memtables.updatedFields();
        this.task = new BackgroundTask(host, "store-parts", this::search);
    }

    /** Returns once the filter is complete and saved, or this is closed. */
    public synchronized void search() {
        if (filter.isComplete()) {
            return;
        }
        for (KeyRange range : memtables.readDisk(disk -> KeyRange.between(disk.cuts(RowSource.RANGE_BYTES)))) {
            if (closed) {
                return;
            }
            if (range.until() == null || Arrays.compareUnsigned(range.until(), reached) > 0) {
                reached = memtables.readDisk(disk -> noteAllIn(range, disk));
            }
        }
        filter.setComplete(true);
        memtables.relabel(UnaryOperator.identity());
    }

    @Override
    public void close() {
        closed = true;
        task.close();
    }

    /** Returns a key below which it has then read every row. */
    private byte[] noteAllIn(KeyRange range, DiskView disk) {
        try (DiskCursor rows = disk.cursor(range)) {
            while (rows.next() && range.reaches(rows)) {
                noteAllIn(rows);
            }
        }
        return range.from();
    }

    private void noteAllIn(RowCursor row) {
        if (row.isInline()) {
            for (var entry = new EntryScanner(row.bytes(), row.stateFrom(), row.stateSize()); entry.next(); ) {
                if (!entry.isTombstone()) {
                    note(row, entry.version());
                }
            }
            return;
        }
        RecordVersions.forEach(row.state(), version -> note(row, version));
    }

    private void note(RowCursor row, RecordVersion version) {
        for (EntrySlice name : version.names().parts()) {
            if (!name.isNone() && PartName.parse(name) != null) {
                filter.note(row.key().collection(), name.text());
            }
        }
    }
}
