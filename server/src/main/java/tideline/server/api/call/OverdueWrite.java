package tideline.server.api.call;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A missing write whose writer has been linked and current whenever anybody asked. A busy writer is seldom without unsent writes. */
final class OverdueWrite {
    /** Longer than it takes the fleet's view to show that a train has left. What it says before then may predate the write. */
    private static final long NEWS_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Longer than a current replica lags behind what the writer has sent. */
    private static final long TRANSIT_NANOS = TimeUnit.SECONDS.toNanos(8);

    private final long missedNanos;
    private @Nullable Long finishedNanos;

    OverdueWrite(long nowNanos) {
        missedNanos = nowNanos;
    }

    boolean isLost(boolean hasWriterFinished, long nowNanos) {
        if (finishedNanos == null && hasWriterFinished && nowNanos - missedNanos > NEWS_NANOS) {
            finishedNanos = nowNanos;
        }
        return finishedNanos != null && nowNanos - finishedNanos > TRANSIT_NANOS;
    }
}
