package tideline.log;

/**
 * How much the log keeps.
 *
 * @param segmentBytes the size at which a segment is sealed. One append is never split, so it may make a larger one.
 */
public record LogLimits(long retentionMillis, long maxBytes, int segmentBytes) {
    private static final int USUAL_SEGMENT_BYTES = 4 << 20;
    private static final int LEAST_SEGMENT_BYTES = 16 << 10;

    /** Only whole segments are dropped, so a small log gets small ones. */
    public static LogLimits of(long retentionMillis, long maxBytes) {
        return new LogLimits(
                retentionMillis, maxBytes, Math.clamp(maxBytes / 10, LEAST_SEGMENT_BYTES, USUAL_SEGMENT_BYTES));
    }
}
