package tideline.sync.retention;

import tideline.log.LogExtent;
import tideline.log.LogLimits;

/** How far back in time the log will go, if writes keep arriving at the pace that it shows. For operators only. */
public record RetentionEstimate(LogExtent extent, LogLimits limits, long wallMillis) {
    /** The time that the newest so many writes took to arrive. */
    public long millisToLog(long writes) {
        long held = extent.end() - extent.start();
        return held == 0 ? 0 : (long) ((double) ageMillis() * writes / held);
    }

    /** Until a gap that is now this long is no longer covered, by the age limit or the size limit. */
    public long millisLeft(long gapMillis) {
        long reachMillis = limits.retentionMillis();
        // A young log is mostly a first catch-up or an import, which says nothing about the pace.
        if (extent.sizeBytes() > limits.maxBytes() / 2) {
            reachMillis = Math.min(reachMillis, (long) ((double) ageMillis() * limits.maxBytes() / extent.sizeBytes()));
        }
        return Math.max(0, reachMillis - gapMillis);
    }

    private long ageMillis() {
        return Math.max(0, wallMillis - extent.oldestArrivalMillis());
    }
}
