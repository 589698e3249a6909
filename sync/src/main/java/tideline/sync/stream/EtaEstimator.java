package tideline.sync.stream;

import org.jspecify.annotations.Nullable;

/** Estimates how long a transfer has left, from how fast the remainder has lately been shrinking. */
public final class EtaEstimator {
    private static final long SAMPLE_MILLIS = 1_000;

    private long sampledMillis;
    private long sampledRemaining;
    private double perSecond;

    public EtaEstimator(long nowMillis, long remaining) {
        sampledMillis = nowMillis;
        sampledRemaining = remaining;
    }

    public void note(long nowMillis, long remaining) {
        if (nowMillis - sampledMillis >= SAMPLE_MILLIS) {
            double latest = (sampledRemaining - remaining) * 1000.0 / (nowMillis - sampledMillis);
            perSecond = perSecond <= 0 ? latest : 0.7 * perSecond + 0.3 * latest;
            sampledMillis = nowMillis;
            sampledRemaining = remaining;
        }
    }

    /** Null if it is not getting closer. */
    public @Nullable Long etaSeconds(long remaining) {
        if (remaining == 0) {
            return 0L;
        }
        return perSecond > 0 ? (long) Math.ceil(remaining / perSecond) : null;
    }
}
