package tideline.store.memtable;

import java.util.random.RandomGenerator;
import tideline.base.budget.Thresholds;
import tideline.record.entry.EntrySource;
import tideline.record.merge.Entries;
import tideline.store.api.StoreDamagedException;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.RowBuffers;
import tideline.store.rocks.RowWriter;
import tideline.store.rocks.StoredRow;
import tideline.store.row.OperandList;
import tideline.store.row.RowCursor;

/**
 * Writes the rows of a flush. Most go in unread, as merge operands, but two kinds are made whole from what the disk has.
 *
 * <p>A contended record is in every flush, with thousands of entries each time, and a read would otherwise go through
 * them all. And any row could outgrow memory by small operands alone, so rows are also picked at random, in proportion
 * to their bytes. The chance that one gains 16 MB without being picked is below one in 10<sup>13</sup>.
 */
final class FlushRowWriter {
    private static final int CONTENDED_ENTRIES = Thresholds.of(128, 6);
    private static final int MEAN_BYTES_BETWEEN_PICKS = Thresholds.of(512 << 10, 2_000);

    private final DiskView disk;
    private final RowWriter out;
    private final RandomGenerator random;
    private long bytesUntilPick;

    /** @param disk nothing else may be ingested between this edition and these rows */
    FlushRowWriter(DiskView disk, RowWriter out, RandomGenerator random) {
        this.random = random;
        this.bytesUntilPick = drawBytesUntilPick();
        this.disk = disk;
        this.out = out;
    }

    void writeAll(RowCursor rows) {
        while (rows.next()) {
            if (rows.isInline() && (isPicked(rows) || isContended(rows))) {
                settle(rows);
            } else {
                out.merge(rows);
            }
        }
    }

    private boolean isPicked(RowCursor row) {
        bytesUntilPick -= row.stateSize();
        if (bytesUntilPick >= 0) {
            return false;
        }
        bytesUntilPick = drawBytesUntilPick();
        return true;
    }

    private static boolean isContended(RowCursor row) {
        return Entries.areAtLeast(CONTENDED_ENTRIES, row.bytes(), row.stateFrom(), row.stateSize());
    }

    /** The exponential distribution has no memory, so every byte has the same chance, across flushes and restarts. */
    private long drawBytesUntilPick() {
        return (long) (MEAN_BYTES_BETWEEN_PICKS * random.nextExponential());
    }

    private void settle(RowCursor row) {
        byte[] key = row.keyBytes();
        StoredRow older;
        try {
            older = disk.row(key);
        } catch (RowBuffers.TooLargeException | StoreDamagedException _) {
            out.merge(row);
            return;
        }
        OperandList both = new OperandList();
        both.add(EntrySource.of(row.bytes(), row.stateFrom(), row.stateSize()));
        both.add(EntrySource.of(older.entries()));
        out.put(key, older.overflows(), both.toRecord());
    }
}
