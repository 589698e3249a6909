package tideline.sync;

import java.util.List;
import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.record.Edit;
import tideline.sync.catchup.CatchUpPermit;
import tideline.sync.catchup.Sink;
import tideline.sync.catchup.Source;
import tideline.sync.commit.Applier;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.Salvager;
import tideline.sync.commit.StoreRecovery;
import tideline.sync.commit.TrackedMap;
import tideline.sync.commit.VisibleMap;
import tideline.sync.commit.Waiters;
import tideline.sync.host.Connection;
import tideline.sync.host.Environment;
import tideline.sync.host.Host;
import tideline.sync.host.Storage;
import tideline.sync.link.Parts;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.metadata.MetadataSaver;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ClockMaps;
import tideline.sync.model.LinkCounters;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.WriteOutcome;
import tideline.sync.retention.LogLeases;
import tideline.sync.retention.LogMaintenance;
import tideline.sync.retention.Reclaimer;
import tideline.sync.scrub.Scrubber;
import tideline.sync.snapshot.SnapshotInstallation;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.topology.LinkManager;

/**
 * One copy of the database, and its links to others. It only decides: time, randomness, threads, disk and network are
 * handed to it, so the simulator runs the same code as a train does.
 *
 * <p>Every method but {@link #open}, {@link #state} and {@link #readable} is called on the loop. The parts do not call back into each
 * other: one that changes something says so, and the replica then lets each do whatever has become possible.
 */
public final class Replica {
    private static final long TICK_MILLIS = 500;

    /** Thousands of commits a second would otherwise each be followed by a look at every link. */
    private static final long SETTLE_MILLIS = 5;

    private final Environment env;
    private final LinkCounters counters = new LinkCounters();
    private final Waiters waiters = new Waiters();
    private final VisibleMap visible;
    private final TrackedMap readable;
    private final Source source;
    private final Sink sink;
    private final FleetMembership fleet;
    private final Salvager salvager;
    private final ReplicaStateTracker stateTracker;
    private final MetadataSaver metadataSaver;
    private final Scrubber scrubber;
    private final Reclaimer reclaimer;
    private final LinkManager links;
    private boolean running;
    private boolean settling;
    private long settledMillis;

    private Replica(ReplicaSettings settings, Host host, Storage storage) {
        env = new Environment(settings, host, storage, this::settleSoon);
        ReplicaMetadata metadata = ReplicaMetadata.load(storage.disk());
        LogLeases leases = new LogLeases(env, metadata == null ? List.of() : metadata.leases());
        Confirmations confirmations = new Confirmations(env, metadata == null ? ClockMap.EMPTY : metadata.confirmed());
        Applier applier = new Applier(env);
        GroupCommitter committer = new GroupCommitter(env, applier, confirmations);
        visible = new VisibleMap(env, confirmations);
        SnapshotInstallation installation =
                new SnapshotInstallation(env, counters, committer, applier, confirmations, visible);
        KnownDepots depots = new KnownDepots(env, metadata == null ? List.of() : metadata.depots());
        source = new Source(
                env, counters, leases, confirmations, new LogMaintenance(env, leases, confirmations), depots);
        sink = new Sink(env, counters, committer, applier, confirmations, new CatchUpPermit(), installation);
        fleet = new FleetMembership(env, metadata);
        salvager = new Salvager(env, committer, applier, confirmations);
        stateTracker = new ReplicaStateTracker(env, fleet, salvager, metadata == null || metadata.restoring());
        metadataSaver = new MetadataSaver(env, metadata, this::metadata);
        readable = new TrackedMap(storage.lineage(), visible::map);
        TrackedMap logged = new TrackedMap(storage.lineage(), env::newest);
        reclaimer = new Reclaimer(env);
        scrubber = new Scrubber(env, source.logMaintenance());
        links = new LinkManager(
                new Parts(env, host.random().nextLong(), fleet, source, sink, logged, readable),
                stateTracker,
                metadataSaver,
                scrubber,
                reclaimer);
        settledMillis = env.nowMillis();
    }

    /** Blocks while it replays the log into the store, so that the first reader sees every saved write. */
    public static Replica open(ReplicaSettings settings, Host host, Storage storage) {
        StoreRecovery.run(storage, host.loop().wallMillis());
        return new Replica(settings, host, storage);
    }

    public void start() {
        running = true;
        tick();
    }

    /** Closes the links. Commits that are under way still finish. */
    public void stop() {
        running = false;
        links.closeAll();
    }

    public Connection.Listener accept(Connection connection) {
        return links.accept(connection);
    }

    /** The addresses of the trains that are on the local network now, in place of those that were found before. */
    public void neighboursFound(List<String> addresses) {
        links.neighboursFound(addresses);
    }

    /** Saves all of the edits or none, in order. They queue without bound, so the caller must bound what it admits. */
    public void write(List<Edit> edits, Consumer<WriteOutcome> done) {
        sink.committer().write(edits, done);
    }

    /** Returns the way to stop waiting, as do the next two. */
    public Runnable whenReadable(Tag tag, Runnable then) {
        return waiters.await(() -> readable.covers(tag), then);
    }

    public Runnable whenCurrent(Runnable then) {
        return waiters.await(() -> state() == ReplicaState.CURRENT, then);
    }

    /** For a write of this replica's. */
    public Runnable whenOnPeer(Tag tag, Runnable then) {
        return waiters.await(() -> source.confirmations().isOnPeer(tag), then);
    }

    /** Whether a peer that is linked now is known to hold all these writes. */
    public boolean isHeldByPeer(ClockMap writes) {
        return links.isHeldByPeer(writes);
    }

    /** Whether snapshots on their way in or out are on the disk. They are dropped once a write has found it full. */
    public boolean holdsTransfers() {
        return !sink.installation().hasNothingStaged() || !source.snapshots().isEmpty();
    }

    /** Whether peers' writes are waiting for room on the disk, which derived data should then give up. */
    public boolean wantsRoom() {
        return sink.committer().isDiskFull()
                || sink.applier().foundDiskFull()
                || sink.installation().wantsRoom();
    }

    /** From any thread. */
    public ReplicaState state() {
        return stateTracker.state();
    }

    /** The writes that are both readable and logged. From any thread. */
    public ClockMap readable() {
        return visible.map();
    }

    public ClockMaps maps() {
        return sink.installation().maps();
    }

    public ReplicaStatus status() {
        LogExtent extent = env.log().extent();
        long wallMillis = env.loop().wallMillis();
        long ageSeconds = extent.start() == extent.end()
                ? 0
                : Math.max(0, env.steadyWallMillis() - extent.oldestArrivalMillis()) / 1000;
        return new ReplicaStatus(
                env.name(),
                env.settings().role(),
                state(),
                stateTracker.currentAsOfMillis(),
                links.isDepotCutOff(),
                links.source(),
                maps().newest().size(),
                source.confirmations().unsentWrites(),
                Math.max(0, Stamps.millis(counters.highestStampReceived) - wallMillis),
                sink.committer().isDiskFull(),
                env.settings().linkVersion(),
                env.settings().minPeerVersion(),
                sink.installation().received(),
                counters.sent(),
                new ReplicaStatus.LogSize(
                        extent.end() - extent.start(),
                        extent.sizeBytes(),
                        ageSeconds,
                        source.leases().all().size()),
                reclaimer.describe(),
                scrubber.describe(),
                env.isDepot() ? source.scheduler().describe() : null,
                links.describe(),
                links.describeAbsent());
    }

    private ReplicaMetadata metadata() {
        return new ReplicaMetadata(
                stateTracker.needsRestoring(),
                fleet.membership(),
                fleet.contacts(),
                source.confirmations().confirmed(),
                source.leases().all(),
                source.depots().all());
    }

    private void tick() {
        if (running) {
            env.loop().schedule(TICK_MILLIS, this::tick);
            links.tick();
            sink.committer().lookForRoom();
            source.logMaintenance().tick(sink.committer().isDiskFull());
            source.snapshots().tick(sink.committer().isDiskFull());
            sink.installation().tick(sink.permit());
            salvager.tick(!stateTracker.awaitsDepot());
            reclaimer.tick(
                    sink.installation().hasNothingStaged() && !sink.permit().isTaken());
            scrubber.tick(state(), links);
            settle();
            metadataSaver.saveIfDue();
        }
    }

    private void settleSoon() {
        if (!settling) {
            settling = true;
            env.loop().schedule(Math.max(0, settledMillis + SETTLE_MILLIS - env.nowMillis()), () -> {
                settling = false;
                settle();
            });
        }
    }

    private void settle() {
        if (running) {
            settledMillis = env.nowMillis();
            sink.applier().applyNext();
            sink.committer().commitNext();
            sink.installation().advance(links);
            links.settle();
            scrubber.advance(state(), links);
            if (stateTracker.needsRestoring() != metadataSaver.stillSaysRestoring()) {
                metadataSaver.saveIfDue();
            }
            waiters.wake();
        }
    }
}
