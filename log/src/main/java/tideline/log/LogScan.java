package tideline.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.CausalContext;
import tideline.record.block.Block;

/** One call of {@link Log#read}. */
final class LogScan {
    /** Keeps one read short when nearly all that it passes is held already. */
    private static final int MOST_SCANNED_BYTES = 8 << 20;

    private final CausalContext held;
    private final long limit;
    private final int maxBytes;
    private final List<Block> found = new ArrayList<>();
    private long next;
    private long foundBytes;
    private long scannedBytes;
    private boolean overlapped;

    /** {@code limit} must not be beyond the log's end. */
    LogScan(long position, long limit, CausalContext held, int maxBytes) {
        this.next = position;
        this.limit = limit;
        this.held = held;
        this.maxBytes = maxBytes;
    }

    LogRead run(Disk disk, SegmentCatalog catalog, TailCache recent, BlockCache shared, DamagedSegments damaged) {
        while (wantsMore()) {
            SegmentIndex index = catalog.index();
            if (next < index.first().start()) {
                return foundOr(new LogRead.Gone());
            }
            Map.Entry<Long, Block> inMemory = recent.holding(next);
            inMemory = inMemory == null ? shared.holding(next) : inMemory;
            if (inMemory != null) {
                consider(inMemory.getKey(), inMemory.getValue());
                continue;
            }
            Segment segment = index.holding(next);
            if (!segment.hasNewsFor(held)) {
                next = Math.min(segment.end(), limit);
            } else if (damaged.has(segment)
                    || (!readFrom(disk, segment, shared) && isStillListed(segment, catalog.index()))) {
                return foundOr(new LogRead.Damaged(segment.end()));
            }
        }
        return new LogRead.Found(found, next);
    }

    /** False if the file is missing, damaged or refused. */
    private boolean readFrom(Disk disk, Segment segment, BlockCache shared) {
        try (Disk.File file = disk.openToRead(segment.name().file())) {
            if (file == null) {
                return false;
            }
            for (BlockCursor cursor = new BlockCursor(file, segment, next); cursor.hasNext() && wantsMore(); ) {
                long start = cursor.position();
                Block block = cursor.next();
                if (start >= next) {
                    shared.offer(start, block);
                }
                consider(start, block);
            }
            return true;
        } catch (MalformedException | ReadRefusedException _) {
            return false;
        }
    }

    /** If not, truncation or repacking took the file away under this read, which goes on with the new index. */
    private boolean isStillListed(Segment segment, SegmentIndex index) {
        return index.holding(next).name().equals(segment.name());
    }

    private void consider(long start, Block block) {
        long end = start + block.writeCount();
        if (end <= next) {
            return;
        }
        // Blocks from before and after a repacking can overlap, and one read must not give a write twice.
        if (start < next && !found.isEmpty()) {
            overlapped = true;
            return;
        }
        next = end;
        scannedBytes += block.bytes().length;
        if (!held.covers(block.ranges())) {
            found.add(block);
            foundBytes += block.bytes().length;
        }
    }

    private boolean wantsMore() {
        return next < limit
                && !overlapped
                && (found.isEmpty() || foundBytes < maxBytes)
                && scannedBytes < MOST_SCANNED_BYTES;
    }

    /** The caller gets what came before the obstacle, and meets it in its next read. */
    private LogRead foundOr(LogRead obstacle) {
        return found.isEmpty() ? obstacle : new LogRead.Found(found, next);
    }
}
