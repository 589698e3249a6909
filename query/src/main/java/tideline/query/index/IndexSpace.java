package tideline.query.index;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;
import tideline.base.budget.Thresholds;
import tideline.query.segment.SegmentFolder;

/**
 * Divides the indexes' shares of the heap and the disk. Their segments come first. Half of the heap that is left is for
 * the changes that wait, and half for making segments. Thread-safe.
 */
final class IndexSpace implements SegmentFolder.Room {
    /** A query may have to join a whole batch, which at this size takes about a third of a second. */
    private static final long MAX_BATCH_BYTES = Thresholds.of(32 << 20, 2 << 10);

    private static final long LEAST_BYTES = 64 << 10;

    /** About what it takes to unpack and sort a full block, if all its writes are to one record. */
    private static final long REPLAY_BYTES = 48 << 20;

    private final long heapShareBytes;
    private final DiskBudget disk;
    private final List<SegmentFolder> folders = new CopyOnWriteArrayList<>();

    IndexSpace(long heapShareBytes, DiskBudget disk) {
        this.heapShareBytes = heapShareBytes;
        this.disk = disk;
    }

    SegmentFolder open(Path path, long firstNumber) {
        var folder = new SegmentFolder(path, firstNumber, this);
        folders.add(folder);
        return folder;
    }

    void forget(SegmentFolder folder) {
        folders.remove(folder);
    }

    @Override
    public boolean isLeftFor(long moreDiskBytes, long moreHeapBytes) {
        return segmentHeapBytes() + moreHeapBytes <= heapShareBytes / 8 * 7
                && (moreDiskBytes == 0 || disk.hasRoom(DiskShare.INDEXES, diskBytes(), moreDiskBytes));
    }

    @Override
    public boolean isAmpleFor(long moreHeapBytes) {
        return segmentHeapBytes() + moreHeapBytes <= heapShareBytes / 4;
    }

    long diskBytes() {
        return folders.stream().mapToLong(SegmentFolder::diskBytes).sum();
    }

    /** How much of a backlog each index gathers before joining it. Twice as much may wait while a batch is joined. */
    long batchBytes() {
        return Math.min(MAX_BATCH_BYTES, Math.max(LEAST_BYTES, spareHeapBytes() / 2 / 3 / Math.max(1, folders.size())));
    }

    /** How many indexes may have blocks of the log in hand. */
    long replaysAtOnce() {
        return Math.max(1, heapShareBytes / REPLAY_BYTES);
    }

    /** A queue is sifted no further than this, since what has been sifted is the index's own copy. */
    long maxSiftedBytes() {
        return 2 * batchBytes();
    }

    /** Beyond this an index's queue takes no more. Its unsifted runs are shared with the store and the other queues. */
    long maxQueueBytes() {
        return Math.max(heapShareBytes / 2, 4 * batchBytes());
    }

    /** For each of so many threads that make segments for every index at once. */
    long builderBytes(int threads) {
        return soleBuilderBytes(threads * Math.max(1, folders.size()));
    }

    /** For each of so many threads that make segments for one index. */
    long soleBuilderBytes(int threads) {
        return Math.max(LEAST_BYTES, spareHeapBytes() / 2 / threads);
    }

    private long spareHeapBytes() {
        return heapShareBytes - segmentHeapBytes();
    }

    private long segmentHeapBytes() {
        long bytes = 0;
        for (SegmentFolder folder : folders) {
            bytes += folder.heapBytes();
        }
        return bytes;
    }
}
