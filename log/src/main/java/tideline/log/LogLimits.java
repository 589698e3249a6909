package tideline.log;

import tideline.base.budget.HeapShare;

/**
 * How much the log keeps.
 *
 * @param segmentBytes the size at which a segment is sealed. One append is never split, so it may make a larger one.
 * @param maxIndexBytes the heap that the segments' checkpoints may take. Beyond it the log counts as over its size.
 */
public record LogLimits(long retentionMillis, long maxBytes, int segmentBytes, long maxIndexBytes) {
    /** Of the heap. Six hours of a whole fleet take 50 MB, so this only keeps a log of many days from ending the process. */
    private static final int INDEX_ONE_IN = 4;

    private static final int USUAL_SEGMENT_BYTES = 4 << 20;
    private static final int LEAST_SEGMENT_BYTES = 16 << 10;

    public LogLimits(long retentionMillis, long maxBytes, int segmentBytes) {
        this(retentionMillis, maxBytes, segmentBytes, Long.MAX_VALUE);
    }

    /** Only whole segments are dropped, so a small log gets small ones. */
    public static LogLimits of(long retentionMillis, long maxBytes) {
        return new LogLimits(
                retentionMillis,
                maxBytes,
                Math.clamp(maxBytes / 10, LEAST_SEGMENT_BYTES, USUAL_SEGMENT_BYTES),
                HeapShare.heapBytes() / INDEX_ONE_IN);
    }
}
