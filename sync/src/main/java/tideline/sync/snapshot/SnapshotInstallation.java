package tideline.sync.snapshot;

import java.util.Arrays;
import java.util.List;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.sync.commit.Applier;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.Openings;
import tideline.sync.commit.VisibleMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.model.ClockMaps;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.snapshot.staging.SpoolEntry;
import tideline.sync.snapshot.staging.StagedTransfer;

/**
 * Installs the staged transfer once it is complete, while local reads and writes go on:
 *
 * <ol>
 *   <li>Stop logging remote writes, and apply those already logged, since the snapshot was trimmed by them.
 *   <li>Stop every outbound stream.
 *   <li>Merge the snapshot into the store, at one instant.
 *   <li>Raise the log's two maps. A crash before this is repaired at the next start, from the store's map.
 *       A local write that comes first raises them itself.
 *   <li>Only then let it count as {@link VisibleMap}.
 * </ol>
 */
public final class SnapshotInstallation {
    /** After so many snapshots that reached no new key, the delta is better, which keeps all that arrives. */
    private static final int MOST_FRUITLESS_STARTS = 2;

    /** But not within so long, since a train among neighbours may leave its depot and come back every few seconds. */
    private static final long FRUITLESS_MILLIS = 60_000;

    private enum Phase {
        IDLE,
        DRAINING,
        MERGING,
        MERGED,
        RAISING,
        RAISED
    }

    /** The links, which must know when the log stops telling the whole story, and when it does again. */
    public interface Barrier {

        void beforeInstall();

        void afterInstall(boolean installed);
    }

    /** Whoever decides to ask for a compacted transfer. */
    public interface Listener {
        void onBegun();

        /** A compacted transfer was given up, since it got nowhere. */
        void onStuck();

        /** A backlog has been made up, in whatever way. */
        void onCaughtUp();
    }

    private final Environment env;
    private final GroupCommitter committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private final VisibleMap visible;
    private final StagedTransfer staged;
    private final Listener listener;
    private final LaggingSource laggingSource = new LaggingSource();
    private Phase phase = Phase.IDLE;
    private byte[] startedAtKey = {};
    private int fruitlessStarts;
    private long reachedKeyMillis;
    private boolean takesSmallSteps;

    /**
     * An install raises the cutoff, and a depot below that cannot take this replica's own writes by delta. So a compacted
     * transfer, which is only a convenience, waits until a peer has these.
     */
    private ClockMap uploadFirst;

    public SnapshotInstallation(
            Environment env,
            GroupCommitter committer,
            Applier applier,
            Confirmations confirmations,
            VisibleMap visible,
            Listener listener) {
        this.env = env;

        this.committer = committer;
        this.applier = applier;
        this.confirmations = confirmations;
        this.visible = visible;
        staged = new StagedTransfer(env);
        this.listener = listener;
        uploadFirst = toUpload();
    }

    /** While this is so, the newest map is about to leap, and a request would be wasted. */
    public boolean isUnderWay() {
        return phase != Phase.IDLE;
    }

    public boolean isMerging() {
        return phase != Phase.IDLE && phase != Phase.DRAINING;
    }

    /** The log's maps, with a snapshot that readers can see before the log has been raised to it. */
    public ClockMaps maps() {
        LogExtent extent = env.log().extent();
        if (!isReadableButUnfinished()) {
            // A join looks up every writer, on the loop, and each call for the status comes here.
            return new ClockMaps(extent.newest(), extent.oldest());
        }
        ClockMap installed = staged.map();
        return new ClockMaps(
                extent.newest().join(installed, env.lineage()), extent.oldest().join(installed, env.lineage()));
    }

    /** The counters, with a snapshot that readers can see before its last step has counted it. */
    public ReplicaStatus.Received received() {
        boolean uncounted = isReadableButUnfinished();
        return env.counters()
                .received(uncounted && !staged.isCompacted() ? 1 : 0, uncounted && staged.isCompacted() ? 1 : 0);
    }

    public void advance(Barrier barrier) {
        if (isMerging()) {
            visible.withhold();
        }
        phase = switch (phase) {
            case IDLE -> isDue() ? drain() : phase;
            case DRAINING ->
                !committer.isLoggingDeliveries() && applier.hasApplied(Long.MAX_VALUE) ? merge(barrier) : phase;
            case MERGING -> staged.isEmpty() ? finish(barrier, false) : phase;
            case MERGED -> raise();
            case RAISING -> phase;
            case RAISED -> finish(barrier, true);
        };
    }

    /** Frees the space of a transfer that will never be finished, or that clients' writes need. */
    public void onTimer(boolean isFetching) {
        staged.saveNotes();
        if (!isUnderWay()) {
            Openings.settleDoubts(env);
        }
        if (isUnderWay() || staged.isEmpty()) {
            return;
        }
        if (staged.hasPartFromRevokedTrain()) {
            staged.discard();
        } else if (committer.isDiskFull()) {
            staged.giveWay();
        } else if (!isFetching && (staged.isStale() || staged.isOvertaken())) {
            staged.discard();
        }
    }

    public boolean hasNothingStaged() {
        return staged.isEmpty() && staged.isSettled();
    }

    public boolean wantsRoom() {
        return staged.wantsRoom();
    }

    public LaggingSource laggingSource() {
        return laggingSource;
    }

    public StagedTransfer staged() {
        return staged;
    }

    /** Whether the pass that is under way has kept beginning again at one key, at whichever sources. */
    public boolean needsSmallSteps() {
        boolean isStuck = fruitlessStarts > MOST_FRUITLESS_STARTS
                && Arrays.equals(staged.progress().nextKey(), startedAtKey);
        return (takesSmallSteps || isStuck) && staged.snapshotId() != 0 && !staged.isCompacted();
    }

    public boolean hasRoom() {
        return !committer.isDiskFull() && !staged.lacksRoom();
    }

    /** @param continues whether it goes on from what is staged, or else takes its place */
    void stage(SpoolEntry.Start start, boolean continues) {
        if (!continues && !staged.isEmpty()) {
            staged.discard();
        }
        if (staged.isEmpty()) {
            uploadFirst = toUpload();
            listener.onBegun();
        }
        takesSmallSteps = needsSmallSteps();
        byte[] key = staged.progress().nextKey();
        fruitlessStarts = staged.snapshotId() == 0 || !Arrays.equals(key, startedAtKey) ? 0 : fruitlessStarts + 1;
        startedAtKey = key;
        reachedKeyMillis = fruitlessStarts == 0 ? env.nowMillis() : reachedKeyMillis;

        staged.add(start);
        if (start.compacted()
                && fruitlessStarts >= MOST_FRUITLESS_STARTS
                && env.nowMillis() - reachedKeyMillis >= FRUITLESS_MILLIS) {
            staged.discard();
            listener.onStuck();
        }
    }

    /** No log at hand covers the gap any more, so the transfer is no longer only a convenience. */
    public void stopWaitingForUpload() {
        uploadFirst = ClockMap.EMPTY;
        env.changed();
    }

    /** The store shows the merge at once, and the loop hears of it later. */
    private boolean isReadableButUnfinished() {
        return isMerging()
                && !staged.isEmpty()
                && env.causalContext(env.store().applied()).covers(staged.map());
    }

    private ClockMap toUpload() {
        return env.settings().hasNeighbours() ? env.newest() : confirmations.written();
    }

    private Phase discard() {
        staged.discard();
        return Phase.IDLE;
    }

    private boolean isDue() {
        if (!staged.isComplete() || staged.hasPartFromRevokedTrain()) {
            return false;
        }

        return confirmations.allowInstalling(staged.map())
                && (!staged.isCompacted() || confirmations.isSafe(uploadFirst))
                && !mayEraseUnsentWrites();
    }

    /**
     * A train's snapshot may be forged, and takes the place of every write that its map claims. So this train's own go to a
     * depot first, which also tells it who has been revoked. A train that lists no depot has only its neighbours to go by.
     */
    private boolean mayEraseUnsentWrites() {
        List<String> trains = staged.contributingTrains();
        return !env.isDepot()
                && !env.settings().peers().isEmpty()
                && !trains.isEmpty()
                && !confirmations.hasDepotAllClaimedBy(staged.map(), trains);
    }

    private Phase drain() {
        if (staged.isOvertaken()) {
            return discard();
        }
        committer.holdDeliveries(true);
        env.changed();
        return Phase.DRAINING;
    }

    private Phase merge(Barrier barrier) {
        env.report(new ReplicaEvent.InstallBegun(staged.isCompacted()));
        barrier.beforeInstall();
        visible.withhold();
        staged.install(() -> enter(Phase.MERGED));
        return Phase.MERGING;
    }

    private Phase raise() {
        committer.raise(staged.map(), () -> enter(Phase.RAISED));
        return Phase.RAISING;
    }

    private Phase finish(Barrier barrier, boolean installed) {
        if (installed) {
            count(staged.isCompacted());
            confirmations.tookBack(confirmations.ownPartOf(staged.map()));
            listener.onCaughtUp();
            staged.discard();
        }
        visible.release();
        committer.holdDeliveries(false);
        barrier.afterInstall(installed);
        env.changed();
        return Phase.IDLE;
    }

    private void count(boolean compacted) {
        if (compacted) {
            env.counters().compactedInstalled++;
        } else {
            env.counters().snapshotsInstalled++;
        }
        env.report(new ReplicaEvent.SnapshotInstalled(compacted));
        if (staged.isJoined()) {
            env.report(new ReplicaEvent.SnapshotJoined());
        }
    }

    private void enter(Phase next) {
        phase = next;
        env.changed();
    }
}
