package tideline.store;

import tideline.store.work.Workers;

/**
 * How much heap the runs may take.
 *
 * @param flushBytes a flush starts when the fresh runs reach this
 * @param backlogBytes remote writes wait for a flush while all runs exceed this
 * @param pageBytes how much of a snapshot goes into one page, before compression
 */
record Budget(long flushBytes, long backlogBytes, int pageBytes) {
    private static final long MIB = 1 << 20;

    /** A core replays this much in about five seconds, should a crash take it. */
    private static final long BYTES_PER_CORE = 100 * MIB;

    /** All else that a replica does fits in four fifths of a heap of this size. */
    private static final long AMPLE_HEAP_BYTES = 2048 * MIB;

    static Budget forHeap(long heapBytes) {
        long spareBytes = heapBytes / 5 + Math.max(0, heapBytes - AMPLE_HEAP_BYTES) / 2;
        return new Budget(
                Math.clamp(heapBytes / 24, 2 * MIB, 48 * MIB),
                Math.clamp(spareBytes, 8 * MIB, Math.max(2, Workers.CORES) * BYTES_PER_CORE),
                4 << 20);
    }

    /** How far local writes may go beyond {@link #backlogBytes}, so that a backlog never makes them wait. */
    long marginBytes() {
        return Math.min(backlogBytes, 300 * MIB);
    }

    /** Each needs some tens of megabytes to fold a large block, so a small heap gets few however many cores there are. */
    int foldThreads() {
        return Math.clamp(backlogBytes / (14 * MIB), 1, Workers.CORES);
    }

    /** Each needs some tens of megabytes, and a quarter of the cores are left for catch-ups and compaction. */
    int snapshotThreads() {
        return Math.clamp(backlogBytes / (20 * MIB), 1, Math.max(1, Workers.CORES * 3 / 4));
    }

    /** Every core, since a replica that needs a snapshot has nothing better to do, and one more to wait for the disk. */
    int installThreads() {
        return Math.clamp(backlogBytes / (20 * MIB), 1, Workers.CORES + 1);
    }

    /** Small enough that one batch cannot take the runs to where local writes would wait. */
    long batchBytes() {
        return marginBytes() / 6;
    }
}
