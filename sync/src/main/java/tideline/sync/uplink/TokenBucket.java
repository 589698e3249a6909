package tideline.sync.uplink;

import java.util.function.LongSupplier;

/**
 * Holds a depot to the rate that its operator stated. All that it sends draws on the bucket, but only backlogs wait for
 * it, so they get what heartbeats and live streams leave.
 */
final class TokenBucket {
    /** What TLS, TCP and IP leave of a link with 1,500-byte packets. */
    private static final double PAYLOAD_SHARE = 0.96;

    private static final long BURST_MILLIS = 100;

    /** Live streams that take more than the whole rate must not run up a debt that backlogs then pay off for hours. */
    private static final long LONGEST_DEBT_MILLIS = 10_000;

    private final double bytesPerMilli;
    private final LongSupplier sentBytes;
    private double tokens;
    private long countedBytes;
    private long countedMillis;

    TokenBucket(long bytesPerSecond, LongSupplier sentBytes, long nowMillis) {
        this.bytesPerMilli = PAYLOAD_SHARE * bytesPerSecond / 1000;
        this.sentBytes = sentBytes;
        this.countedMillis = nowMillis;
    }

    /** @param promisedBytes about to be sent, and not yet counted */
    long millisUntilRoom(long promisedBytes, long nowMillis) {
        tokens = Math.clamp(
                tokens + (nowMillis - countedMillis) * bytesPerMilli - (sentBytes.getAsLong() - countedBytes),
                -LONGEST_DEBT_MILLIS * bytesPerMilli,
                BURST_MILLIS * bytesPerMilli + promisedBytes);
        countedBytes = sentBytes.getAsLong();
        countedMillis = nowMillis;
        return Math.clamp((long) Math.ceil((promisedBytes - tokens) / bytesPerMilli), 0, BURST_MILLIS / 4);
    }
}
