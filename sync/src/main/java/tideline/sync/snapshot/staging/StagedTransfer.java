package tideline.sync.snapshot.staging;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.model.DiscardReason;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Peer;
import tideline.sync.wire.TransferProgress;

/**
 * The one transfer that a replica may have on its way in, which is often none. It can all be fetched again, so it counts
 * as no copy of any write, and is thrown away whenever it is in doubt or in the way. On the loop.
 */
public final class StagedTransfer {
    /** A train that is back in its tunnel for longer than this has more use for the space. */
    private static final long KEEP_MILLIS = 12 * 60 * 60_000;

    private static final long IDLE_MILLIS = 60_000;

    private final Environment env;
    private final SpoolPipeline pipeline;
    private final DiskShortfall shortfall;
    private final IdleTime idleTime;
    private final ContributingTrains trains;
    private TransferPosition position;
    private boolean rewinding;
    private int timesStale;
    private long begunMillis = Long.MIN_VALUE;

    /** Whether a tail is too slow or has not fitted on the disk, so that another pass, which has each record once, must take its place. */
    private boolean shunsTail;

    private @Nullable DiscardReason failure;

    /** Takes up whatever an earlier process had staged. */
    public StagedTransfer(Environment env) {
        this.env = env;
        pipeline = new SpoolPipeline(env, this::fail);
        shortfall = new DiskShortfall(env);
        position = new TransferPosition(env.lineage());
        idleTime = new IdleTime(env);
        trains = new ContributingTrains(env);
        if (TransferSpool.deleteLeftovers(env)) {
            keepFirst(Long.MAX_VALUE);
        } else {
            // The store may still have files of a spool that is gone.
            discard();
        }
    }

    /** @param onWritten runs once the entry no longer takes memory, unless the transfer is thrown away first */
    public void add(SpoolEntry entry, Runnable onWritten) {
        idleTime.reset();
        failure = null;
        begunMillis = isEmpty() ? env.nowMillis() : begunMillis;
        shunsTail &= !(entry instanceof SpoolEntry.Start);
        position.advance(entry);
        pipeline.add(entry, onWritten);
    }

    public void add(SpoolEntry entry) {
        add(entry, () -> {});
    }

    /** Notes that the pass is complete below a key. At most once a chunk, since flow control does not count these. */
    public void reach(byte[] key) {
        if (position.hasChunksSinceKey()) {
            add(new SpoolEntry.KeyReached(key));
        }
    }

    public boolean isEmpty() {
        return position.entries() == 0;
    }

    /** Whether {@link #progress} is up to date. The floor is known only once the store has been given everything. */
    public boolean isSettled() {
        return !rewinding && (!position.hasEndedAPass() || pipeline.isDrained());
    }

    /** Whether some of it is still on its way to the disk. */
    public boolean isWriting() {
        return pipeline.isWriting();
    }

    /** What a source must know to go on with it. */
    public TransferProgress progress() {
        return new TransferProgress(
                pipeline.floor(),
                position.ceiling(),
                position.nextKey(),
                position.hasEndedAPass() && !position.isInPass() && !shunsTail);
    }

    /** Of the snapshot that is unfinished, which its own source can resume by the number of a chunk; or 0. */
    public long snapshotId() {
        return position.snapshotId();
    }

    public ClockMap snapshotMap() {
        return position.snapshotMap();
    }

    public long snapshotChunks() {
        return position.snapshotChunks();
    }

    /** One that an earlier process began is. */
    public boolean isOlderThan(long millis) {
        return !isEmpty() && begunMillis <= env.nowMillis() - millis;
    }

    /** How many have been overtaken by reclaiming since the last install. */
    public int timesStale() {
        return timesStale;
    }

    /** What its first keys have been brought up to. */
    public ClockMap oldestMap() {
        return position.hasEndedAPass() && !pipeline.floor().isEmpty() ? pipeline.floor() : position.firstMap();
    }

    /** What the store held as it began. A whole snapshot is refused if its source has reclaimed anything gained since. */
    public ClockMap appliedAtStart() {
        return position.appliedAtStart();
    }

    /** Those heads of its snapshots whose lineage has arrived. */
    public ClockMap knownClocks() {
        if (env.isDepot() || env.lineage().hasMetOtherDefinitions()) {
            // Each piece must then say what its own map stands for. Any train may have sent a depot the ones before.
            return ClockMap.EMPTY;
        }
        return ClockMap.of(position.ceiling().heads().stream()
                .filter(head -> env.lineage().knows(head.clock()))
                .toList());
    }

    public boolean isCompacted() {
        return position.isCompacted();
    }

    /** Changes whenever some of it is thrown away. */
    public long generation() {
        return pipeline.generation();
    }

    public long entries() {
        return position.entries();
    }

    /** Why it was last thrown away, if that was for a failure and nothing has been added since. */
    public @Nullable DiscardReason failure() {
        return failure;
    }

    /** Whether every key has been brought up to one map, so that no more need be fetched. */
    public boolean hasReachedCeiling() {
        if (isEmpty() || position.isInPass()) {
            return false;
        }
        return heldOrStaged().covers(position.ceiling());
    }

    /** How many writes a tail has yet to bring. */
    public long writesBelowCeiling() {
        return heldOrStaged().countMissing(position.ceiling());
    }

    /** The next request asks for another pass in place of the rest of the tail. */
    public void shunTail() {
        shunsTail = true;
    }

    public boolean isComplete() {
        return isSettled() && hasReachedCeiling();
    }

    /** Whether the replica has come by all its writes in some other way. */
    public boolean isOvertaken() {
        return !isEmpty()
                && env.causalContext(env.newest()).covers(position.ceiling().union(map()));
    }

    /** This peer is adding to it. */
    public void noteSource(Peer source) {
        trains.note(source);
    }

    /** The certificates of the trains that have added to it. */
    public List<String> contributingTrains() {
        return trains.certificates();
    }

    /** If so, part of it may be a thief's, and an honest source must not complete it. */
    public boolean hasPartFromRevokedTrain() {
        return trains.isAnyRevoked();
    }

    public void saveNotes() {
        trains.saveIfDue();
        if (!rewinding) {
            idleTime.saveIfDue(!isEmpty());
        }
    }

    public boolean isStale() {
        return !isEmpty() && idleTime.millis() > KEEP_MILLIS;
    }

    /** Whether one did not fit on the disk of late, and another would not either. */
    public boolean lacksRoom() {
        return shortfall.persists();
    }

    /** Whether it should have the room that derived data takes: one did not fit, and the next is due or is arriving. */
    public boolean wantsRoom() {
        return shortfall.persists() || (shortfall.isUnresolved() && idleTime.millis() < IDLE_MILLIS);
    }

    /** The writes that installing it will add. */
    public ClockMap map() {
        return pipeline.floor();
    }

    /** Whether any of it came whole, from a source whose reclaimed map the store was below. */
    public boolean isJoined() {
        return pipeline.isJoined();
    }

    /** Only if it is complete. If it fails, the transfer is thrown away and {@code then} does not run. */
    public void install(Runnable then) {
        pipeline.install(() -> {
            shortfall.resolve();
            timesStale = 0;
            then.run();
        });
    }

    /** For when the only source at hand lacks writes that the latest snapshot had, so that no tail could cover them. */
    public void dropLastSnapshot() {
        keepFirst(position.entriesBeforeLastSnapshot());
    }

    /** Frees its space for clients' writes. No other is begun until there is more room, or a while has passed. */
    public void giveWay() {
        fail(DiscardReason.DISK_FULL);
    }

    /** Another may be begun at once. */
    public void discard() {
        discard(() -> {});
    }

    private CausalContext heldOrStaged() {
        CausalContext held = env.causalContext(env.newest());
        held.add(pipeline.floor());
        return held;
    }

    private void discard(Runnable onDeleted) {
        trains.clear();
        position = new TransferPosition(env.lineage());
        rewinding = false;
        pipeline.rewind(0, _ -> onDeleted.run());
    }

    private void keepFirst(long entries) {
        pipeline.rewind(entries, beginRewind());
    }

    /** Returns what ends it. */
    private Consumer<TransferPosition> beginRewind() {
        position = new TransferPosition(env.lineage());
        rewinding = true;
        return kept -> {
            position = kept;
            rewinding = false;
        };
    }

    private void fail(DiscardReason cause) {
        if (cause == DiscardReason.DISK_FULL && position.entriesBeforeTail() > 0 && !hasReachedCeiling()) {
            shunsTail = true;
            keepFirst(position.entriesBeforeTail());
            return;
        }
        env.report(new ReplicaEvent.TransferDiscarded(cause));
        failure = cause;
        timesStale += cause == DiscardReason.STALE ? 1 : 0;
        if (cause == DiscardReason.DISK_FULL) {
            shortfall.note(position.sizeBytes());
            discard(shortfall::noteDiscarded);
        } else {
            discard();
        }
    }
}
