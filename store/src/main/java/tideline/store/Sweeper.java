package tideline.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Horizon;
import tideline.clock.Lineage;
import tideline.record.merge.Entries;
import tideline.store.rocks.DiskCursor;
import tideline.store.rocks.Edition;
import tideline.store.rocks.RowWriter;
import tideline.store.rocks.Staging;
import tideline.store.run.KeyRange;

/**
 * Drops the removals that the reclaimed map covers, in one pass over the store each time that the map moves.
 *
 * <p>RocksDB's compaction cannot do this. It merges some of a row's operands, and would drop a removal while the value
 * that it removes lay in a lower file. So the sweeper reads whole rows, and replaces them while it holds off flushes: an
 * operand that landed between the read and the write would be lost.
 */
final class Sweeper implements AutoCloseable {
    /** Flushes wait while a range is rewritten, which takes about as long as a flush does. */
    private static final long RANGE_BYTES = 16 << 20;

    /** A scan must step over deleted rows until they are compacted away, so more than this are not left to chance. */
    private static final long MOST_DELETED_ROWS = 1_000;

    /** What has been rewritten in a stretch of neighbouring ranges. */
    private static final class Stretch {
        final byte[] from;
        long readBytes;
        long freedBytes;
        long deletedRows;

        Stretch(byte[] from) {
            this.from = from;
        }

        boolean isWorthCompacting() {
            return deletedRows > MOST_DELETED_ROWS || 8 * freedBytes > readBytes;
        }
    }

    private final Tiers tiers;
    private final Lineage lineage;
    private final BlobCompactor blobs;
    private final BackgroundTask task;
    private volatile boolean closed;

    Sweeper(Tiers tiers, Lineage lineage, BlobCompactor blobs) {
        this.tiers = tiers;
        this.lineage = lineage;
        this.blobs = blobs;
        this.task = new BackgroundTask("store-sweep", this::sweep);
    }

    void request() {
        task.request();
    }

    void requireHealthy() {
        task.requireHealthy();
    }

    @Override
    public void close() {
        closed = true;
        task.close();
    }

    /** Returns once the store is swept up to the map that it had at the call. */
    synchronized void sweep() {
        Reclamation due = tiers.contents().disk().flushed().reclamation();
        if (!due.isSwept() && sweepAll(due.map())) {
            tiers.relabel(now -> now.sweptUpTo(due.map()));
        }
    }

    /** False if the store was closed meanwhile. */
    private boolean sweepAll(ClockMap map) {
        Horizon reclaimed = new Horizon(new Coverage(lineage, map));
        Stretch stretch = null;
        for (KeyRange range : tiers.readDisk(disk -> KeyRange.between(disk.cuts(RANGE_BYTES)))) {
            if (closed) {
                return false;
            }
            if (tiers.readDisk(disk -> needsSweeping(range, disk, reclaimed))) {
                stretch = stretch == null ? new Stretch(range.from()) : stretch;
                sweepRange(range, reclaimed, stretch);
            } else {
                compact(stretch, range.from());
                stretch = null;
            }
        }
        compact(stretch, null);
        return !closed;
    }

    /** Most ranges have nothing to drop, and finding that out holds nothing up. */
    private boolean needsSweeping(KeyRange range, Edition disk, Horizon reclaimed) {
        try (DiskCursor rows = disk.cursor(range.from())) {
            while (rows.next() && range.reaches(rows)) {
                if (isLarge(rows) || hasReclaimed(rows, reclaimed)) {
                    return true;
                }
            }
            return false;
        }
    }

    private void sweepRange(KeyRange range, Horizon reclaimed, Stretch stretch) {
        List<byte[]> large = new ArrayList<>();
        try (Staging staging = tiers.stage()) {
            tiers.replaceRows(staging, (disk, out) -> {
                ByteWriter left = new ByteWriter();
                try (DiskCursor rows = disk.cursor(range.from())) {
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
        large.stream().takeWhile(_ -> !closed).forEach(key -> blobs.reclaim(key, reclaimed, lineage));
    }

    private static void sweepRow(DiskCursor row, Horizon reclaimed, ByteWriter left, RowWriter out, Stretch stretch) {
        stretch.readBytes += row.rowSize();
        if (hasReclaimed(row, reclaimed)) {
            left.clear();
            left.raw(row.bytes(), row.keyFrom(), row.keySize());
            Entries.reclaim(row.bytes(), row.stateFrom(), row.stateSize(), reclaimed, left);
            out.replace(left.buffer(), row.keySize(), left.size() - row.keySize());
            stretch.freedBytes += row.rowSize() - left.size();
            stretch.deletedRows += left.size() == row.keySize() ? 1 : 0;
        }
    }

    private void compact(@Nullable Stretch stretch, byte @Nullable [] until) {
        if (stretch != null && stretch.isWorthCompacting() && !closed) {
            tiers.compact(new KeyRange(stretch.from, until));
        }
    }

    private static boolean isLarge(DiskCursor row) {
        return row.large() != null || row.hasBlobs();
    }

    private static boolean hasReclaimed(DiskCursor row, Horizon reclaimed) {
        return Entries.haveRemovalBy(row.bytes(), row.stateFrom(), row.stateSize(), reclaimed);
    }
}
