package tideline.sync.receive;

import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.store.SnapshotCost;
import tideline.sync.Event;
import tideline.sync.local.Context;

/**
 * Decides when the rest of a delta should come compacted: as a snapshot of what the missing writes changed.
 *
 * <p>Both ways are timed by the link's own rate, and never by how the delta is really going. If a queue or a busy
 * machine could cause a switch, a storm of returning trains would turn into snapshots for all of them.
 */
public final class CompactionPolicy {
    /** Compacting costs the source work and this replica's log its history, so it must be clearly quicker. */
    private static final double MOST_SHARE_OF_TIME = 0.75;

    /** After so many that were never installed, only a delta, which keeps all that arrives, is sure to get anywhere. */
    private static final int MOST_ATTEMPTS = 2;

    /** A rate or a decision outlives a cut, but not a journey to some other link. */
    private static final long MEMORY_MILLIS = 30_000;

    private static final long FIRST_ESTIMATE_INTERVAL_MILLIS = 2_000;

    private final Context context;
    private double bytesPerWrite;
    private long bytesPerSecond = 1;
    private long rateValidUntilMillis = Long.MIN_VALUE;
    private boolean awaitsAnswer;
    private long wantedUntilMillis = Long.MIN_VALUE;
    private long nextEstimateMillis = Long.MIN_VALUE;
    private long estimateIntervalMillis = FIRST_ESTIMATE_INTERVAL_MILLIS;
    private int attempts;
    private @Nullable String reason;

    public CompactionPolicy(Context context) {
        this.context = context;
    }

    /** Notes how a backlog is arriving. That outlives a cut, since a link that comes and goes shows little each time. */
    void observe(OptionalLong linkBytesPerSecond, OptionalDouble sampledBytesPerWrite) {
        bytesPerWrite = sampledBytesPerWrite.orElse(bytesPerWrite);
        if (linkBytesPerSecond.isPresent()) {
            bytesPerSecond = Math.max(1, linkBytesPerSecond.getAsLong());
            rateValidUntilMillis = context.nowMillis() + MEMORY_MILLIS;
        }
    }

    /** Whether the time has come to ask the source what compacting would cost. If so, it counts as asked. */
    boolean shouldAsk(long missingWrites) {
        if (attempts >= MOST_ATTEMPTS || context.nowMillis() < nextEstimateMillis || !isTooSlow(missingWrites)) {
            return false;
        }
        nextEstimateMillis = context.nowMillis() + estimateIntervalMillis;
        awaitsAnswer = true;
        return true;
    }

    /**
     * Whether to ask before accepting a new delta. An answer queues behind seconds of writes on a slow link, and the
     * last was lost with its connection.
     */
    boolean shouldAskFirst(long missingWrites) {
        return awaitsAnswer && isTooSlow(missingWrites);
    }

    /** Whether to switch, given the answer. If so, the next request {@link #isWanted wants} a compacted transfer. */
    boolean shouldSwitch(String peer, long missingWrites, SnapshotCost cost) {
        awaitsAnswer = false;
        if (attempts >= MOST_ATTEMPTS || !isTooSlow(missingWrites)) {
            return false;
        }
        long deltaMillis = millisFor(missingWrites * bytesPerWrite);
        // A snapshot is sent while it is being made.
        long compactedMillis = Math.max(millisFor((double) cost.sizeBytes()), cost.makeMillis());
        if (compactedMillis > MOST_SHARE_OF_TIME * deltaMillis) {
            // Where little is overwritten the answer will not change, and each costs the source a sample.
            estimateIntervalMillis *= 2;
            nextEstimateMillis = context.nowMillis() + estimateIntervalMillis;
            return false;
        }
        reason = "at %.1f Mbit/s the rest would take %d s write by write, and about %d s compacted"
                .formatted(bytesPerSecond * 8e-6, deltaMillis / 1000, compactedMillis / 1000);
        wantedUntilMillis = context.nowMillis() + MEMORY_MILLIS;
        context.report(new Event.SwitchedToCompacted(peer, reason));
        return true;
    }

    boolean isWanted() {
        return context.nowMillis() < wantedUntilMillis;
    }

    String reason() {
        return reason == null ? "it goes on with a transfer that was begun earlier" : reason;
    }

    void onBegun() {
        attempts++;
        wantedUntilMillis = Long.MIN_VALUE;
    }

    /** A backlog has been made up, in whatever way. */
    void onCaughtUp() {
        attempts = 0;
        awaitsAnswer = false;
        rateValidUntilMillis = Long.MIN_VALUE;
        reason = null;
        wantedUntilMillis = Long.MIN_VALUE;
        estimateIntervalMillis = FIRST_ESTIMATE_INTERVAL_MILLIS;
        nextEstimateMillis = Long.MIN_VALUE;
    }

    private boolean isTooSlow(long missingWrites) {
        return context.nowMillis() < rateValidUntilMillis
                && millisFor(missingWrites * bytesPerWrite) > context.tuning().longestDeltaMillis();
    }

    private long millisFor(double bytes) {
        return (long) (1000 * bytes / bytesPerSecond);
    }
}
