package tideline.store.memtable;

import tideline.base.budget.HeapShare;
import tideline.store.work.WorkerPool;

/**
 * How much heap the runs may take.
 *
 * @param flushBytes a flush starts when the fresh runs reach this
 * @param backlogBytes remote writes wait for a flush while all runs exceed this, and local writes at twice this
 * @param pageBytes how much of a snapshot goes into one page, before compression
 */
public record MemtableBudget(long flushBytes, long backlogBytes, int pageBytes) {
    private static final long MIB = 1 << 20;

    /** What the largest batch and a block in each stage take, however small the heap. The runs share out the rest. */
    private static final long FIXED_BYTES = 208 * MIB;

    public static MemtableBudget forHeap(long heapBytes) {
        long backlogBytes = Math.clamp(
                Math.min(HeapShare.RUNS.bytesOf(heapBytes) / 2, (heapBytes - FIXED_BYTES) / 4), 8 * MIB, 768 * MIB);
        return new MemtableBudget(
                Math.min(Math.min(heapBytes / 24, backlogBytes / 4), 48 * MIB), backlogBytes, 4 << 20);
    }

    /** For the records that are read or written most. */
    public long cacheBytes() {
        return Math.min(flushBytes * 3 / 2, HeapShare.CACHES.bytes());
    }

    /**
     * Each needs some tens of megabytes to fold a large block, so a small heap gets few however many cores there are.
     * A fifth of the cores are left to the log and the link, which must keep pace on one thread each.
     */
    public int foldThreads() {
        return Math.clamp(backlogBytes / (14 * MIB), 1, WorkerPool.CORES - WorkerPool.CORES / 5);
    }

    /** Each needs some tens of megabytes, and a quarter of the cores are left for catch-ups and compaction. */
    public int snapshotThreads() {
        return Math.clamp(backlogBytes / (20 * MIB), 1, Math.max(1, WorkerPool.CORES * 3 / 4));
    }

    /** Every core, since a replica that needs a snapshot has nothing better to do, and one more to wait for the disk. */
    public int installThreads() {
        return Math.clamp(backlogBytes / (20 * MIB), 1, WorkerPool.CORES + 1);
    }

    /** For each of those. A replica that is taking a snapshot has no backlog. */
    public long mergeBytes() {
        return backlogBytes / installThreads();
    }

    /** What a view that will be open for long may keep on the heap. There can be dozens, each with runs of its own. */
    public long lastingViewBytes() {
        return flushBytes / 32;
    }

    /** Small enough that one batch cannot take the runs to where local writes would wait. */
    public long batchBytes() {
        return backlogBytes / 6;
    }
}
