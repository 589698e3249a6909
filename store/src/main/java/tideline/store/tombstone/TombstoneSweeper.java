package tideline.store.tombstone;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.merge.Entries;
import tideline.store.memtable.MemtableSet;
import tideline.store.memtable.ReclaimProgress;
import tideline.store.rocks.DiskCursor;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.RowBuffers;
import tideline.store.rocks.RowWriter;
import tideline.store.rocks.StagedFiles;
import tideline.store.row.KeyRange;
import tideline.store.tombstone.DeletionCompactor.Stretch;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;

/**
 * Drops the tombstones that the reclaimed map covers, in one pass over the store each time that the map moves.
 *
 * <p>RocksDB's compaction cannot do this. It merges some of a row's operands, and would drop a tombstone while the value
 * that it removes lay in a lower file. So the sweeper reads whole rows, and replaces them while it holds off flushes: an
 * operand that landed between the read and the write would be lost.
 */
public final class TombstoneSweeper implements AutoCloseable {
    /** Flushes wait while a range is rewritten, which takes about as long as a flush does. */
    private static final long RANGE_BYTES = Thresholds.of(16 << 20, 4_000);

    private final MemtableSet memtables;
    private final Lineage lineage;
    private final OverflowCompactor overflows;
    private final DeletionCompactor deletionCompactor;
    private final BackgroundTask task;

    private volatile boolean closed;

    public TombstoneSweeper(
            MemtableSet memtables,
            Lineage lineage,
            OverflowCompactor overflows,
            DeletionCompactor deletionCompactor,
            StoreHost host) {
        this.deletionCompactor = deletionCompactor;
        this.memtables = memtables;
        this.lineage = lineage;
        this.overflows = overflows;
        this.task = new BackgroundTask(host, "store-sweep", this::sweep);
    }

    public void request() {
        task.request();
    }

    @Override
    public void close() {
        closed = true;
        task.close();
    }

    /** Returns once the store is swept up to the map that it had at the call. */
    public synchronized void sweep() {
        ReclaimProgress due = memtables.contents().disk().flushed().reclaimProgress();
        if (!due.isSwept() && sweepAll(due.map())) {
            memtables.relabel(now -> now.sweptUpTo(due.map()));
        }
    }

    /** False if the store was closed meanwhile. */
    private boolean sweepAll(ClockMap map) {
        CachedCausalContext reclaimed = new CachedCausalContext(new CausalContext(lineage, map));
        Stretch stretch = null;
        for (KeyRange range : memtables.readDisk(disk -> KeyRange.between(disk.cuts(RANGE_BYTES)))) {
            if (closed) {
                return false;
            }
            try {
                if (memtables.readDisk(disk -> needsSweeping(range, disk, reclaimed))) {
                    stretch = stretch == null ? new Stretch(range.from()) : stretch;
                    sweepRange(range, reclaimed, stretch);
                } else {
                    endStretch(stretch, range.from());
                    stretch = null;
                }
            } catch (RowBuffers.TooLargeException _) {
                // This range keeps its tombstones until the next sweep, and those after it are swept all the same.
            }
        }
        endStretch(stretch, null);
        return !closed;
    }

    /** Most ranges have nothing to drop, and finding that out holds nothing up. */
    private boolean needsSweeping(KeyRange range, DiskView disk, CachedCausalContext reclaimed) {
        try (DiskCursor rows = disk.cursor(range)) {
            while (rows.next() && range.reaches(rows)) {
                if (isLarge(rows) || hasReclaimed(rows, reclaimed)) {
                    return true;
                }
            }
            return false;
        }
    }

    private void sweepRange(KeyRange range, CachedCausalContext reclaimed, Stretch stretch) {
        List<byte[]> large = new ArrayList<>();
        try (StagedFiles staging = memtables.stage()) {
            memtables.replaceRows(staging, (disk, out) -> {
                ByteWriter left = new ByteWriter();
                try (DiskCursor rows = disk.cursor(range)) {
                    while (rows.next() && range.reaches(rows)) {
                        if (isLarge(rows)) {
                            large.add(rows.keyBytes());
                        } else {
                            sweepRow(rows, reclaimed, left, out, stretch);
                        }
                    }
                }
            });
        }
        large.stream().takeWhile(_ -> !closed).forEach(key -> overflows.reclaim(key, reclaimed, lineage));
    }

    private static void sweepRow(
            DiskCursor row, CachedCausalContext reclaimed, ByteWriter left, RowWriter out, Stretch stretch) {

        if (hasReclaimed(row, reclaimed)) {
            left.clear();
            left.raw(row.bytes(), row.keyFrom(), row.keySize());
            Entries.reclaim(row.bytes(), row.stateFrom(), row.stateSize(), reclaimed, left);
            out.replace(left.buffer(), row.keySize(), left.size() - row.keySize());
            stretch.noteRow(row.rowSize(), row.rowSize() - left.size(), left.size() == row.keySize());
        } else {
            stretch.noteRow(row.rowSize(), 0, false);
        }
    }

    private void endStretch(@Nullable Stretch stretch, byte @Nullable [] until) {
        if (stretch != null) {
            deletionCompactor.noteSwept(stretch, until);
        }
    }

    private static boolean isLarge(DiskCursor row) {
        return !row.isInline() || row.hasOverflows();
    }

    private static boolean hasReclaimed(DiskCursor row, CachedCausalContext reclaimed) {
        return Entries.haveTombstoneBy(row.bytes(), row.stateFrom(), row.stateSize(), reclaimed);
    }
}
