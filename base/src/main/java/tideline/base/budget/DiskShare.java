package tideline.base.budget;

/**
 * The one division of the disk that derived data may use: whatever can be made or fetched again. As the disk fills,
 * the shares stop growing in this order, the most easily spared first. See {@link DiskBudget} for when it is full.
 */
public enum DiskShare {
    /** The index of a depot's recent log by key. Twenty minutes of a whole fleet take 400 MB. */
    RANGE_INDEX(4, 4L << 30, 1 << 30),

    /** Their pages, and the copies of recent flushes. */
    PREPARED_SNAPSHOTS(21, 9L << 30, 1 << 30),

    ANSWER_SPOOLS(4, 2L << 30, 256 << 20),
    BODY_SPOOLS(4, 2L << 30, 256 << 20),
    /** Frames on their way in or out, for which there is no memory. */
    LINK_SPOOLS(3, 8L << 30, 256 << 20),
    INDEXES(30, Long.MAX_VALUE, 128 << 20);

    private final int percent;
    private final long capBytes;
    private final long keepFreeBytes;

    DiskShare(int percent, long capBytes, long keepFreeBytes) {
        this.percent = percent;
        this.capBytes = capBytes;
        this.keepFreeBytes = keepFreeBytes;
    }

    /** Files are not derived data, and have no share. But they leave this much of a disk free, so that records go on. */
    public static long keptFreeByFiles(long diskBytes) {
        return Math.min(1L << 30, diskBytes / 20);
    }

    /** The most that it may hold, on a disk of this size. */
    public long bytesOf(long diskBytes) {
        return Math.min(capBytes, diskBytes / 100 * percent);
    }

    /** It may not grow while less than this is free. */
    public long keepFreeBytes() {
        return keepFreeBytes;
    }
}
