package tideline.sync.catchup;

import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.snapshot.SnapshotInstallation;
import tideline.sync.stream.WriteReceiver;
import tideline.sync.wire.DeltaCost;
import tideline.sync.wire.Message.Estimate;
import tideline.sync.wire.Message.Estimate.Decision;

/**
 * A receiver's part in switching the rest of a delta to compacted. It measures the delta, and asks the source when that
 * looks too slow. The source decides, since only it can tell a slow link from a crowded one.
 */
public final class CatchUpMethodPolicy implements SnapshotInstallation.Listener {
    /** After so many that were never installed, only a delta, which keeps all that arrives, is sure to get anywhere. */
    private static final int MOST_ATTEMPTS = 2;

    /** A rate or a decision outlives a cut, but not a journey to some other link. */
    private static final long MEMORY_MILLIS = 30_000;

    private static final long FIRST_ESTIMATE_INTERVAL_MILLIS = 2_000;

    private final Environment env;
    private double bytesPerWrite;
    private long linkBytesPerSecond = DeltaCost.UNLIMITED;
    private long coresBytesPerSecond = DeltaCost.UNLIMITED;
    private long loggedWrites;
    private long rateValidUntilMillis = Long.MIN_VALUE;
    private boolean awaitsAnswer;
    private long wantedUntilMillis = Long.MIN_VALUE;
    private long nextEstimateMillis = Long.MIN_VALUE;
    private long estimateIntervalMillis = FIRST_ESTIMATE_INTERVAL_MILLIS;
    private int attempts;
    private @Nullable String reason;

    public CatchUpMethodPolicy(Environment env) {
        this.env = env;
    }

    /** Notes how a backlog is arriving. That outlives a cut, since a link that comes and goes shows little each time. */
    void observe(OptionalLong linkRate, WriteReceiver delta) {
        bytesPerWrite = delta.bytesPerWrite().orElse(bytesPerWrite);
        loggedWrites = delta.loggedOfGap();
        OptionalDouble cores = delta.coresWritesPerSecond();
        coresBytesPerSecond = cores.isPresent() ? (long) (cores.getAsDouble() * bytesPerWrite) : DeltaCost.UNLIMITED;
        if (linkRate.isPresent() || cores.isPresent()) {
            linkBytesPerSecond = Math.min(linkRate.orElse(DeltaCost.UNLIMITED), DeltaCost.UNLIMITED);
            rateValidUntilMillis = env.nowMillis() + MEMORY_MILLIS;
        }
    }

    DeltaCost costOf(long missingWrites) {
        long leftBytes = (long) Math.min(missingWrites * bytesPerWrite, (double) DeltaCost.UNLIMITED / 2);
        return new DeltaCost(
                leftBytes + (long) (loggedWrites * bytesPerWrite), leftBytes, linkBytesPerSecond, coresBytesPerSecond);
    }

    /** Whether the time has come to ask the source. If so, it counts as asked. */
    boolean shouldAsk(long missingWrites) {
        if (attempts >= MOST_ATTEMPTS || env.nowMillis() < nextEstimateMillis || !isTooSlow(missingWrites)) {
            return false;
        }
        nextEstimateMillis = env.nowMillis() + estimateIntervalMillis;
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
    boolean shouldSwitch(String peer, Estimate answer) {
        awaitsAnswer = false;
        if (answer.decision() == Decision.NOT_QUICKER) {
            // Where little is overwritten the answer will not change, and each costs the source a sample.
            estimateIntervalMillis *= 2;
            nextEstimateMillis = env.nowMillis() + estimateIntervalMillis;
        }
        if (answer.decision() != Decision.COMPACT || attempts >= MOST_ATTEMPTS) {
            return false;
        }
        reason =
                "at the %.1f Mbit/s that this replica's %s the rest would take %d s write by write, and about %d s compacted"
                        .formatted(
                                answer.bytesPerSecond() * 8e-6,
                                coresBytesPerSecond <= answer.bytesPerSecond() * 1.1
                                        ? "cores can apply"
                                        : "link carries",
                                answer.deltaMillis() / 1000,
                                answer.compactedMillis() / 1000);
        wantedUntilMillis = env.nowMillis() + MEMORY_MILLIS;
        env.report(new ReplicaEvent.SwitchedToCompacted(peer, reason));
        return true;
    }

    boolean isWanted() {
        return env.nowMillis() < wantedUntilMillis;
    }

    boolean hasAttemptsLeft() {
        return attempts < MOST_ATTEMPTS;
    }

    String reason() {
        if (env.isScoped()) {
            return "after so long a gap, the scope's records take less than its writes";
        }
        return reason == null ? "it goes on with a transfer that was begun earlier" : reason;
    }

    @Override
    public void onBegun() {
        attempts++;
        wantedUntilMillis = Long.MIN_VALUE;
    }

    @Override
    public void onStuck() {
        attempts = MOST_ATTEMPTS;
        wantedUntilMillis = Long.MIN_VALUE;
    }

    @Override
    public void onCaughtUp() {
        attempts = 0;
        awaitsAnswer = false;
        rateValidUntilMillis = Long.MIN_VALUE;
        reason = null;
        wantedUntilMillis = Long.MIN_VALUE;
        estimateIntervalMillis = FIRST_ESTIMATE_INTERVAL_MILLIS;
        nextEstimateMillis = Long.MIN_VALUE;
    }

    private boolean isTooSlow(long missingWrites) {
        return env.nowMillis() < rateValidUntilMillis
                && costOf(missingWrites)
                        .isTooSlow((double) linkBytesPerSecond, env.tuning().longestDeltaMillis());
    }
}
