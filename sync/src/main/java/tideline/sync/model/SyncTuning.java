package tideline.sync.model;

/**
 * The sizes at which a replica changes its behaviour. The simulator shrinks them, to reach every path with few writes.
 *
 * @param liveWrites a stream that is further than this from the end of the log is a backlog, which a depot schedules
 * @param readBytes how much of the log goes into one message
 * @param minWindowBytes how much may be unconfirmed on the slowest link
 * @param uplinkBytesPerSecond the most that a depot sends over all its links together, or 0 if nobody has said
 * @param exactStreams with more trains than this, a depot stops cutting each train's own writes out of shared blocks
 * @param fanOut a depot's children in the tree
 * @param longestDeltaMillis a delta that the link would take longer than this to carry may be compacted
 * @param scrubBytesPerSecond how fast the log and the store are searched for rot, in steps of {@code readBytes}; 0 for never
 * @param largeFleetDepots with this many depots or more, a fleet follows the rules that keep a large one's costs down
 * @param longGap a scoped train that lacks more is sent its ranges compacted
 */
public record SyncTuning(
        long liveWrites,
        int readBytes,
        int minWindowBytes,
        long uplinkBytesPerSecond,
        int exactStreams,
        int fanOut,
        long longestDeltaMillis,
        long scrubBytesPerSecond,
        int largeFleetDepots,
        LongGap longGap) {
    /** A gap is long if it has more than so many writes, and began more than so long ago. */
    public record LongGap(long writes, long millis) {
        /** Filtering the log for it takes a depot as long as a scan of the ranges does. A storm's gaps are shorter. */
        static final LongGap DEFAULT = new LongGap(30_000_000, 20 * 60_000);
    }

    /** With fewer, every link can run the whole protocol, and a median of the peers' delays says little. */
    private static final int LARGE_FLEET_DEPOTS = 10;

    public static final SyncTuning DEFAULT = new SyncTuning(100_000, 1 << 20, 256 << 10, 0, 8, 4, 45_000, 2 << 20);

    public SyncTuning(
            long liveWrites,
            int readBytes,
            int minWindowBytes,
            long uplinkBytesPerSecond,
            int exactStreams,
            int fanOut,
            long longestDeltaMillis,
            long scrubBytesPerSecond) {
        this(
                liveWrites,
                readBytes,
                minWindowBytes,
                uplinkBytesPerSecond,
                exactStreams,
                fanOut,
                longestDeltaMillis,
                scrubBytesPerSecond,
                LARGE_FLEET_DEPOTS,
                LongGap.DEFAULT);
    }

    public SyncTuning withLargeFleetFrom(int depots) {
        return new SyncTuning(
                liveWrites,
                readBytes,
                minWindowBytes,
                uplinkBytesPerSecond,
                exactStreams,
                fanOut,
                longestDeltaMillis,
                scrubBytesPerSecond,
                depots,
                longGap);
    }

    public SyncTuning withLongGap(LongGap gap) {
        return new SyncTuning(
                liveWrites,
                readBytes,
                minWindowBytes,
                uplinkBytesPerSecond,
                exactStreams,
                fanOut,
                longestDeltaMillis,
                scrubBytesPerSecond,
                largeFleetDepots,
                gap);
    }

    /**
     * How long to let live writes gather after so many bytes of them. Gathering saves headers, messages and fsyncs only where
     * writes are frequent, so the rests die away in a quiet fleet. A thousandth of a read earns the whole rest.
     */
    public long restMillisAfter(long bytes, long mostMillis) {
        return Math.min(mostMillis, mostMillis * bytes * 1_000 / readBytes);
    }

    public SyncTuning withUplink(long bytesPerSecond) {
        return new SyncTuning(
                liveWrites,
                readBytes,
                minWindowBytes,
                bytesPerSecond,
                exactStreams,
                fanOut,
                longestDeltaMillis,
                scrubBytesPerSecond,
                largeFleetDepots,
                longGap);
    }

    public SyncTuning withScrubRate(long bytesPerSecond) {
        return new SyncTuning(
                liveWrites,
                readBytes,
                minWindowBytes,
                uplinkBytesPerSecond,
                exactStreams,
                fanOut,
                longestDeltaMillis,
                bytesPerSecond,
                largeFleetDepots,
                longGap);
    }
}
