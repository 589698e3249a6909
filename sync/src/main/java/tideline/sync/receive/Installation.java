package tideline.sync.receive;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.Event;
import tideline.sync.local.Applier;
import tideline.sync.local.Committer;
import tideline.sync.local.Confirmations;
import tideline.sync.local.Context;
import tideline.sync.local.Counters;
import tideline.sync.local.Shown;
import tideline.sync.receive.StagedSnapshot.Outcome;

/**
 * Owns the one snapshot that may be staged, and installs it while local reads and writes go on:
 *
 * <ol>
 *   <li>Stop logging remote writes, and apply those already logged, since the snapshot was trimmed by them.
 *   <li>Stop every outbound stream.
 *   <li>Merge the snapshot into the store, at one instant.
 *   <li>Raise the log's two maps. A crash before this is mended at the next start, from the store's map.
 *   <li>Only then let it count as {@link Shown}.
 * </ol>
 */
public final class Installation {
    private static final long KEEP_MILLIS = 60 * 60_000;

    private record Job(StagedSnapshot staged, String peer, Consumer<Outcome> then) {}

    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Draining(Job job) implements Phase {}

    private record Merging() implements Phase {}

    /** The links, which must know when the log stops telling the whole story, and when it does again. */
    public interface Barrier {
        void beforeInstall();

        void afterInstall(boolean installed);
    }

    private final Context context;
    private final Counters counters;
    private final Committer committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private final Shown shown;
    private final Shortfall shortfall;
    private @Nullable StagedSnapshot staging;
    private Phase phase = new Idle();

    public Installation(
            Context context,
            Counters counters,
            Committer committer,
            Applier applier,
            Confirmations confirmations,
            Shown shown) {
        this.context = context;
        this.counters = counters;
        this.committer = committer;
        this.applier = applier;
        this.confirmations = confirmations;
        this.shown = shown;
        this.shortfall = new Shortfall(context);
    }

    /** While this is so, the newest map is about to leap, and a request would be wasted. */
    public boolean isUnderWay() {
        return !(phase instanceof Idle);
    }

    public boolean isMerging() {
        return phase instanceof Merging;
    }

    public void advance(Barrier barrier) {
        if (phase instanceof Draining(var job) && isDrained(job)) {
            merge(job, barrier);
        } else if (phase instanceof Merging) {
            shown.withhold();
        }
    }

    /** Frees the space of a half-received snapshot that will never be finished. */
    public void tick(Turn turn) {
        if (staging != null
                && !turn.isTaken()
                && (staging.idleMillis() > KEEP_MILLIS
                        || context.coverage(context.newest()).covers(staging.map()))) {
            discard();
        }
    }

    @Nullable
    StagedSnapshot resumable() {
        if (staging != null && !staging.isSound()) {
            discard();
        }
        return staging;
    }

    Shortfall shortfall() {
        return shortfall;
    }

    StagedSnapshot stage(long snapshotId, ClockMap map) {
        discard();
        staging = new StagedSnapshot(context, snapshotId, map);
        return staging;
    }

    void install(StagedSnapshot staged, String peer, Consumer<Outcome> then) {
        staging = null;
        phase = new Draining(new Job(staged, peer, then));
        committer.holdDeliveries(true);
        context.changed();
    }

    private boolean isDrained(Job job) {
        return !job.staged().isBusy() && !committer.isLoggingDeliveries() && applier.hasApplied(Long.MAX_VALUE);
    }

    private void merge(Job job, Barrier barrier) {
        phase = new Merging();
        barrier.beforeInstall();
        shown.withhold();
        job.staged().install(outcome -> onMerged(job, outcome, barrier));
    }

    private void onMerged(Job job, Outcome outcome, Barrier barrier) {
        if (outcome == Outcome.DONE) {
            committer.raise(job.staged().map(), () -> onRaised(job, barrier));
        } else {
            finish(job, outcome, barrier);
        }
    }

    private void onRaised(Job job, Barrier barrier) {
        counters.snapshotsInstalled++;
        confirmations.confirm(confirmations.ownPartOf(job.staged().map()));
        context.report(new Event.SnapshotInstalled(job.peer()));
        finish(job, Outcome.DONE, barrier);
    }

    private void finish(Job job, Outcome outcome, Barrier barrier) {
        phase = new Idle();
        shown.release();
        job.staged().discard();
        committer.holdDeliveries(false);
        barrier.afterInstall(outcome == Outcome.DONE);
        job.then().accept(outcome);
        context.changed();
    }

    private void discard() {
        if (staging != null) {
            staging.discard();
            staging = null;
        }
    }
}
