package tideline.sync.receive;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.store.SnapshotCost;
import tideline.sync.CatchUpMode;
import tideline.sync.Event;
import tideline.sync.Role;
import tideline.sync.local.Context;
import tideline.sync.wire.Message.EstimateWanted;
import tideline.sync.wire.Peer;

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

    /** A decision outlives a cut, but not a journey to some other link. */
    private static final long DECISION_MILLIS = 30_000;

    private static final long FIRST_ESTIMATE_INTERVAL_MILLIS = 2_000;

    private final Context context;
    private long wantedUntilMillis = Long.MIN_VALUE;
    private long nextEstimateMillis = Long.MIN_VALUE;
    private long estimateIntervalMillis = FIRST_ESTIMATE_INTERVAL_MILLIS;
    private int attempts;
    private @Nullable String reason;

    public CompactionPolicy(Context context) {
        this.context = context;
    }

    boolean allowsFrom(Peer peer) {
        return context.settings().catchUp() == CatchUpMode.AUTO
                && peer.role() == Role.DEPOT
                && peer.canTake(EstimateWanted.class);
    }

    /** Whether the time has come to ask the source what compacting would cost. If so, it counts as asked. */
    boolean shouldAsk(Peer peer, long deltaBytes) {
        if (attempts >= MOST_ATTEMPTS || context.nowMillis() < nextEstimateMillis || !isTooSlow(peer, deltaBytes)) {
            return false;
        }
        nextEstimateMillis = context.nowMillis() + estimateIntervalMillis;
        return true;
    }

    /** Whether to switch, given the answer. If so, the next request {@link #isWanted wants} a compacted transfer. */
    boolean shouldSwitch(Peer peer, long deltaBytes, SnapshotCost cost) {
        long rate = peer.linkBytesPerSecond().orElse(0);
        if (!isTooSlow(peer, deltaBytes)) {
            return false;
        }
        long deltaMillis = millisFor(deltaBytes, rate);
        // A snapshot is sent while it is being made.
        long compactedMillis = Math.max(millisFor(cost.sizeBytes(), rate), cost.makeMillis());
        if (compactedMillis > MOST_SHARE_OF_TIME * deltaMillis) {
            // Where little is overwritten the answer will not change, and each costs the source a sample.
            estimateIntervalMillis *= 2;
            nextEstimateMillis = context.nowMillis() + estimateIntervalMillis;
            return false;
        }
        reason = "at %.1f Mbit/s the rest would take %d s write by write, and about %d s compacted"
                .formatted(rate * 8e-6, deltaMillis / 1000, compactedMillis / 1000);
        wantedUntilMillis = context.nowMillis() + DECISION_MILLIS;
        context.report(new Event.SwitchedToCompacted(peer.name(), reason));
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
        reason = null;
        wantedUntilMillis = Long.MIN_VALUE;
        estimateIntervalMillis = FIRST_ESTIMATE_INTERVAL_MILLIS;
        nextEstimateMillis = Long.MIN_VALUE;
    }

    private boolean isTooSlow(Peer peer, long deltaBytes) {
        OptionalLong rate = peer.linkBytesPerSecond();
        return rate.isPresent()
                && millisFor(deltaBytes, rate.getAsLong()) > context.tuning().longestDeltaMillis();
    }

    private static long millisFor(long bytes, long bytesPerSecond) {
        return (long) (1000.0 * bytes / Math.max(1, bytesPerSecond));
    }
}
