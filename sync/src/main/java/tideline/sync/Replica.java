package tideline.sync;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.record.Edit;
import tideline.record.range.RangeSet;
import tideline.store.api.StoreDamagedException;
import tideline.sync.catchup.CatchUpMethodPolicy;
import tideline.sync.catchup.CatchUpMethodRule;
import tideline.sync.catchup.CatchUpPermit;
import tideline.sync.catchup.Inbound;
import tideline.sync.catchup.Outbound;
import tideline.sync.catchup.SenderFactory;
import tideline.sync.commit.Applier;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.Forks;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.InvariantChecker;
import tideline.sync.commit.LostWrites;
import tideline.sync.commit.OutboxUpkeep;
import tideline.sync.commit.OutboxWriter;
import tideline.sync.commit.TrackedMap;
import tideline.sync.commit.VisibleMap;
import tideline.sync.commit.Waiters;
import tideline.sync.custody.OutboxRelease;
import tideline.sync.delta.LiveBroadcast;
import tideline.sync.extension.Extension;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.fork.ForkExchange;
import tideline.sync.fork.ForkWatch;
import tideline.sync.grant.GrantReissue;
import tideline.sync.grant.GrantWatch;
import tideline.sync.grant.GrantedUsers;
import tideline.sync.grant.UserExchange;
import tideline.sync.health.HealthExchange;
import tideline.sync.health.HealthTable;
import tideline.sync.host.Connection;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Host;
import tideline.sync.host.SetAsideStamps;
import tideline.sync.host.Storage;
import tideline.sync.link.CreditExchange;
import tideline.sync.link.LinkFeatureFactory;
import tideline.sync.link.SessionFactory;
import tideline.sync.link.SpareExchange;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.MetadataSaver;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.migration.Migrations;
import tideline.sync.model.ClockMaps;
import tideline.sync.model.FleetView;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.ScopeState;
import tideline.sync.model.Wait;
import tideline.sync.model.WriteOutcome;
import tideline.sync.neighbour.NeighbourTree;
import tideline.sync.parcel.Admission;
import tideline.sync.parcel.ParcelExchange;
import tideline.sync.previous.PreviousMembers;
import tideline.sync.previous.PreviousVersion;
import tideline.sync.refill.LateRemovals;
import tideline.sync.refill.LossAcceptance;
import tideline.sync.refill.OutboxLoss;
import tideline.sync.refill.ReissuedParcels;
import tideline.sync.refill.SetAsideLogs;
import tideline.sync.refill.StoreRecovery;
import tideline.sync.retention.LogLeases;
import tideline.sync.retention.LogMaintenance;
import tideline.sync.retention.Reclaimer;
import tideline.sync.scope.ScopeChanges;
import tideline.sync.scope.ScopeRecovery;
import tideline.sync.scope.StrandedCover;
import tideline.sync.scrub.Scrubber;
import tideline.sync.slice.KeptDictionaries;
import tideline.sync.slice.LiveSlicing;
import tideline.sync.snapshot.SnapshotInstallation;
import tideline.sync.snapshot.SnapshotPool;
import tideline.sync.snapshot.SpareFilling;
import tideline.sync.state.AbsentHolders;
import tideline.sync.state.Handover;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.state.StateMemory;
import tideline.sync.stream.UnloggedBytes;
import tideline.sync.topology.DepotTree;
import tideline.sync.topology.LinkManager;
import tideline.sync.topology.StreamTree;
import tideline.sync.trust.Trust;
import tideline.sync.uplink.UplinkScheduler;
import tideline.sync.wire.Listing;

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

    /** The longest that {@link #handOver} takes. */
    public static final long HANDOVER_MILLIS = 15_000;

    private static final long HANDOVER_POLL_MILLIS = 50;

    private final Environment env;
    private final HealthTable health;
    private final Waiters waiters = new Waiters();
    private final CatchUpPermit permit;

    private final Confirmations confirmations;
    private final Trust trust;
    private final Applier applier;
    private final GroupCommitter committer;
    private final OutboxUpkeep outboxUpkeep;
    private final OutboxRelease outboxRelease;
    private final Admission admission;
    private final VisibleMap visible;
    private final TrackedMap readable;
    private final InvariantChecker invariants;
    private final LostWrites lost;
    private final SetAsideLogs setAside;
    private final LossAcceptance lossAcceptance;
    private final ReissuedParcels reissuedParcels;
    private final LateRemovals lateRemovals;

    private final LogLeases leases;
    private final LogMaintenance logMaintenance;
    private final Reclaimer reclaimer;
    private final SpareFilling spare;
    private final Scrubber scrubber;
    private final ForkWatch forkWatch;

    private final UplinkScheduler scheduler;
    private final LiveBroadcast broadcast;
    private final LiveSlicing slicing;
    private final SnapshotPool snapshots;
    private final SnapshotInstallation installation;

    private final ScopeChanges scopes;
    private final StrandedCover strandedCover;
    private final GrantWatch grantWatch;
    private final GrantedUsers grantedUsers;
    private final FleetMembership fleet;
    private final StateMemory memory;
    private final PreviousMembers previousMembers;
    private final MetadataSaver metadataSaver;
    private final ReplicaStateTracker stateTracker;
    private final LinkManager links;
    private final Handover handover;

    private Extension extension = Extension.NONE;
    private boolean running;
    private boolean settling;
    private long settledMillis;

    private Replica(ReplicaSettings settings, Host host, Storage storage, OutboxWriter outboxWriter) {
        env = new Environment(settings, host, storage, this::settleSoon);
        health = new HealthTable(settings.name(), host.loop()::wallMillis);
        // Before the parts are made, since one may report a change at once, and the steady clock may read below zero.
        settledMillis = env.nowMillis();
        ReplicaMetadata saved = Memo.load(storage.disk());
        permit = new CatchUpPermit(env);
        var methodPolicy = new CatchUpMethodPolicy(env);

        lost = new LostWrites(env);
        confirmations = new Confirmations(
                env,
                outboxWriter,
                lost,
                saved == null ? ClockMap.EMPTY : saved.confirmed(),
                saved == null ? "" : saved.confirmer(),
                saved == null ? ClockMap.EMPTY : saved.doubted(),
                saved != null && saved.state().disk().entry() == null);
        confirmations.forks().evidence().noteDelivered(saved == null ? ClockMap.EMPTY : saved.delivered());
        trust = new Trust(env, confirmations.unsettled());
        applier = new Applier(env);

        committer = new GroupCommitter(env, outboxWriter, applier, confirmations, lost);
        outboxUpkeep = new OutboxUpkeep(env, outboxWriter);
        outboxRelease =
                new OutboxRelease(env, confirmations.unsettled(), confirmations.parked(), trust::provablePartOf);
        admission = new Admission(env, committer, confirmations);
        visible = new VisibleMap(env, confirmations);
        readable = new TrackedMap(storage.lineage(), visible::map);
        invariants = new InvariantChecker(env, visible);
        installation = new SnapshotInstallation(env, committer, applier, confirmations, visible, methodPolicy);

        strandedCover = new StrandedCover(env, confirmations.unsettled());
        scopes = new ScopeChanges(env, committer, installation, strandedCover, new Answers());
        grantWatch = new GrantWatch(env, confirmations);
        grantedUsers = new GrantedUsers(env);
        leases = new LogLeases(env, saved == null ? List.of() : saved.leases());
        logMaintenance = new LogMaintenance(env, leases, confirmations, trust::canProve);

        scheduler = new UplinkScheduler(env);
        broadcast = new LiveBroadcast(env, confirmations);
        slicing = new LiveSlicing(env, confirmations.unsettled());

        fleet = new FleetMembership(env, saved);
        setAside = new SetAsideLogs(env, committer, confirmations, lost);
        lateRemovals = new LateRemovals(env, committer, applier, confirmations);
        lossAcceptance = new LossAcceptance(env, outboxWriter, lost, setAside, confirmations, lateRemovals);
        reissuedParcels = new ReissuedParcels(env, confirmations);
        memory = new StateMemory(env, readable, fleet, lost, lateRemovals::areDue, saved);
        forkWatch = new ForkWatch(env, confirmations, lost, memory.roster());
        snapshots = new SnapshotPool(env, memory.depots(), confirmations);
        stateTracker = new ReplicaStateTracker(env, memory, fleet, confirmations.forks(), this::scopeWaits);
        previousMembers = new PreviousMembers(env, memory, () -> links().surroundings(), () -> links().fleetTracker());
        metadataSaver = new MetadataSaver(env, saved, this::metadata, memory::revision);
        reclaimer = new Reclaimer(env, confirmations::heldByDepots);
        spare = new SpareFilling(env, confirmations, committer::isDiskFull);
        scrubber = new Scrubber(env, logMaintenance, spare);

        StreamTree tree = settings.hasNeighbours()
                ? new NeighbourTree(
                        env, confirmations, () -> !committer.isDiskFull() && !installation.isUnderWay(), stateTracker)
                : new DepotTree(env, permit, stateTracker::relaysWrites);
        links = new LinkManager(
                env,
                new Answers(),
                fleet,
                map -> env.causalContext(confirmations.heldByDepots()).covers(map),
                sessionFactory(methodPolicy),
                tree,
                stateTracker,
                scrubber);
        handover = new Handover(env, links.copies()::heldElsewhere, confirmations);
    }

    /** Blocks while it replays the log into the store, so that the first reader sees every saved write. */
    public static Replica open(ReplicaSettings settings, Host host, Storage storage) {
        ScopeRecovery.run(storage, settings, host);
        GrantReissue.runIfDue(storage, settings.name());
        ClockMap stored = storage.store().applied();
        StoreRecovery.run(storage, storage.log().resumeMillis(host.loop().wallMillis()));
        ScopeRecovery.cutOffNarrowerBlocks(storage, stored);
        OutboxLoss.review(storage, settings);
        Migrations.run(storage, settings);
        var outboxWriter = new OutboxWriter(storage, settings.name());
        DiskRoom.suffices(outboxWriter::catchUp);
        return new Replica(settings, host, storage, outboxWriter);
    }

    /** Before {@link #start}. There is room for one. */
    public <E extends Extension> E extendWith(Function<ReplicaFacts, E> make) {
        E made = make.apply(new ReplicaFacts(
                env,
                memory.roster(),
                confirmations.unsettled(),
                this::state,
                this::readable,
                () -> links.fleetTracker().map(FleetTracker::waysToDepots).orElse(List.of())));
        extension = made;
        return made;
    }

    public void start() {
        env.loop().requireCurrent();
        running = true;
        tick();
    }

    /**
     * For a clean stop, once clients can write no more: waits until another disk has all that this one holds. It gives up
     * after some seconds, and at once if nobody is there to take it.
     *
     * @param then is told whether it succeeded
     */
    public void handOver(Consumer<Boolean> then) {
        env.loop().requireCurrent();
        links.dismissTrains();
        handover.startAfresh();
        handOver(env.nowMillis(), then);
    }

    private void handOver(long sinceMillis, Consumer<Boolean> then) {

        long waitedMillis = env.nowMillis() - sinceMillis;
        boolean isDone = handedOverAgoMillis() instanceof Long agoMillis && agoMillis <= env.nowMillis() - sinceMillis;
        if (isDone || waitedMillis >= HANDOVER_MILLIS || !links.copies().canHandOver()) {
            then.accept(isDone && !hasWritesToSalvage());
        } else {
            env.loop().schedule(HANDOVER_POLL_MILLIS, () -> handOver(sinceMillis, then));
        }
    }

    /** Closes the links, and runs {@code then} once that fact is saved. Commits that are under way still finish. */
    public void stop(Runnable then) {
        env.loop().requireCurrent();
        running = false;
        links.closeAll("this replica is stopping");

        outboxUpkeep.saveLast(() -> metadataSaver.saveLast(
                () -> links.fleetTracker().ifPresentOrElse(tracker -> tracker.stop(then), then)));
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
        write(edits, null, done);
    }

    /** @param key what the tags are to be kept under in the {@link tideline.sync.commit.ReceiptFile}, if anything */
    public void write(List<Edit> edits, @Nullable String key, Consumer<WriteOutcome> done) {
        env.loop().requireCurrent();
        committer.write(edits, key, done);
    }

    /** From any thread, before any loss is accepted. */
    public void consult(Supplier<SetAsideStamps> stamps) {
        lost.raisedCopies().consult(stamps);
    }

    /** Returns the way to stop waiting, as do the next three. */
    public Runnable whenReadable(Tag tag, Runnable then) {
        return waiters.await(() -> readable.covers(tag), then);
    }

    public Runnable whenCurrent(Runnable then) {
        return waiters.await(() -> state() == ReplicaState.CURRENT, then);
    }

    /**
     * For when to let the first clients in. That is at once, except on an empty depot whose links are coming up. What a depot
     * holds as a link comes up is a backlog, which takes the peer and its trains out of {@code current}.
     */
    public Runnable whenReadyForClients(Runnable then) {
        return waiters.await(
                () -> !env.isDepot() || memory.isLevel() || !env.newest().isEmpty() || !links.expectsLink(), then);
    }

    /** For a write of this replica's. */
    public Runnable whenOnPeer(Tag tag, Runnable then) {
        return waiters.await(() -> confirmations.isOnPeer(tag), then);
    }

    /** Whether a peer that is linked now has shown that it can read all these writes. If not, those that hold them are asked to. */
    public boolean isHeldByPeer(ClockMap writes) {
        return !links.copies().checkHolders(writes).isEmpty();
    }

    /** Whether snapshots on their way in or out are on the disk. They are dropped once a write has found it full. */
    public boolean holdsTransfers() {
        return !installation.hasNothingStaged() || spare.takesRoom() || !snapshots.isEmpty();
    }

    /** Whether a write that has found the disk full should wait for those, or for old segments of the log, to go. */
    public boolean canMakeRoom() {
        return holdsTransfers() || logMaintenance.canGiveWay();
    }

    /** A backup of these writes may bring them to peers by a way of its own. */
    public void noteBackedUp(ClockMap writes) {
        env.loop().requireCurrent();
        confirmations.noteSent(confirmations.ownPartOf(writes));
    }

    /** For damage that a client's call has met. From any thread. */
    public void noteDamage(StoreDamagedException damage) {
        env.storeHealth().note(damage);
    }

    public boolean isDiskFull() {
        return committer.isDiskFull();
    }

    /** Whether peers' writes are waiting for room on the disk, which derived data should then give up. */
    public boolean wantsRoom() {
        return committer.isDiskFull()
                || applier.foundDiskFull()
                || installation.wantsRoom()
                || outboxUpkeep.lacksRoom();
    }

    /** From any thread. */
    public ReplicaState state() {
        return stateTracker.state();
    }

    /** See {@link StateMemory#restoreId}. It is 0 while writes are blind, since none can be read back. From any thread. */
    public long restoringSpell() {
        return lost.areAllBack() ? memory.restoreId() : 0;
    }

    /** All that keeps it from being current. From any thread. */
    public List<Wait> waitingFor() {
        return stateTracker.waitingFor();
    }

    /** The writes that are both readable and logged. From any thread. */
    public ClockMap readable() {
        return visible.map();
    }

    /** For a write that this train shows: whether some depot is known to have logged it. */
    public boolean isAtDepot(Tag shown) {
        return confirmations.isAtDepot(shown);
    }

    /** Its own writes that a peer has confirmed. From any thread. */
    public ClockMap confirmed() {
        return confirmations.confirmed();
    }

    /** From any thread. Its held ranges shrink before any row is deleted, and grow only once the rows can be read. */
    public ScopeState scope() {
        return scopes.state();
    }

    /**
     * The choice lasts until the replica starts with another scope in its settings.
     *
     * @param then is given the reason for a refusal, or nothing once the choice is durable
     */
    public void changeScope(RangeSet wanted, Consumer<Optional<String>> then) {
        env.loop().requireCurrent();
        scopes.want(wanted, then);
    }

    /** From any thread. */
    public GrantedUsers grantedUsers() {
        return grantedUsers;
    }

    public ClockMaps maps() {
        env.loop().requireCurrent();
        return installation.maps();
    }

    public ReplicaStatus status() {
        env.loop().requireCurrent();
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
                stateTracker.waitingFor(),
                links.isDepotCutOff(),
                links.source(),
                maps().newest().size(),
                confirmations.unsentWrites(),
                confirmations.describeOutbox(),
                handedOverAgoMillis(),
                hasWritesToSalvage(),
                Math.max(0, Stamps.millis(env.counters().highestStampReceived) - wallMillis),
                committer.isDiskFull(),
                env.settings().linkVersion(),
                env.settings().minPeerVersion(),
                trust.level(),
                trust.awaited(),
                installation.received(),
                env.counters().sent(),
                new ReplicaStatus.LogSize(
                        extent.end() - extent.start(),
                        extent.sizeBytes(),
                        ageSeconds,
                        leases.all().size()),
                new ReplicaStatus.Runs(env.runs().unsealedWrites(), env.runs().sizeBytes()),
                reclaimer.describe(),
                scrubber.describe(),
                env.isDepot() ? scheduler.describe() : null,
                links.describe(),
                fleetView().map(FleetView::absent).orElse(List.of()));
    }

    /** The host calls this every few seconds with what it knows. Depots then hear of it. */
    public void noteHealth(ReplicaHealth ofHost) {
        env.loop().requireCurrent();
        health.noteOwn(ofHost.withFaults(isDiskFull(), env.storeHealth().damage() != null));
    }

    /** By name. A train knows only its own. */
    public Map<String, ReplicaHealth> fleetHealth() {
        env.loop().requireCurrent();
        return health.byName();
    }

    /** Empty on a train, as is the next. */
    public Optional<FleetView> fleetView() {
        env.loop().requireCurrent();
        return links.fleetTracker().map(FleetTracker::view);
    }

    /** Takes a replica that will not come back off every depot's view of the fleet. */
    public Optional<FleetView.Retirement> retire(String name) {
        env.loop().requireCurrent();
        return links.retire(name);
    }

    /**
     * Ends every wait for writes that the replica knows itself to lack. It deletes nothing.
     *
     * @return what was given up, in words; or nothing, if intact writes in salvage have yet to be printed
     */
    public Optional<List<String>> acceptLoss(boolean isForced) {
        env.loop().requireCurrent();
        if (!isForced && setAside.holdUnprintedWrites()) {
            return Optional.empty();
        }

        return Optional.of(Stream.of(
                        lossAcceptance.accept(isForced, finishedWriters()).stream(),
                        memory.acceptLoss().stream(),
                        confirmations.forks().acceptLoss().stream())
                .flatMap(each -> each)
                .toList());
    }

    /** Takes what one train cannot prove, on an operator's word that it was not stolen. Returns what is given up, in words. */
    public List<String> trust(String train) {
        env.loop().requireCurrent();
        List<String> givenUp = new ArrayList<>();
        if (trust.waiveSignatures(train)) {
            givenUp.add("signatures for the writes that " + train + " carries");
        }
        if (admission.releaseSuspectRemovals(train)) {
            givenUp.add("holding back the parked writes of " + train + ", which is revoked");
        }
        return givenUp;
    }

    /**
     * The {@link AbsentHolders} of a replica's lost writes. This replica's own have none unless some may yet be copied.
     *
     * @param damaged null for this replica
     */
    public List<String> absentHolders(@Nullable String damaged) {
        env.loop().requireCurrent();
        String name = damaged == null ? env.name() : damaged;
        if (name.equals(env.name())
                && (lost.lost().isEmpty()
                        || (!setAside.holdWaitingWrites()
                                && confirmations.parked().isEmpty()))) {
            return List.of();
        }
        Set<String> inReach = new HashSet<>(List.of(env.name()));
        fleetView()
                .ifPresent(view -> view.replicas().stream()
                        .filter(FleetView.Member::linked)
                        .forEach(member -> inReach.add(member.name())));
        if (!env.isDepot() && !links.surroundings().depots().isEmpty() && !links.isDepotCutOff()) {
            inReach.addAll(memory.roster().depotNames());
        }
        for (var peer : links.surroundings().linked()) {
            ClockMap theirs = peer.heard().announcement().newest();
            if (env.logged().covers(lost.lost().meet(env.causalContext(theirs)))) {
                inReach.add(peer.name());
            } else {
                inReach.remove(peer.name());
            }
        }
        // Without its roster, and with no peer to give it one, it cannot say who they are.
        return !memory.own().isLevel() && links.surroundings().linked().isEmpty()
                ? List.of("members that this replica has yet to hear from")
                : AbsentHolders.of(name, memory, inReach::contains);
    }

    /** See {@link LossAcceptance#lastRescue}. */
    public List<String> lastRescue() {
        return lossAcceptance.lastRescue();
    }

    public List<String> retiredMembers() {
        return memory.roster().all().stream()
                .filter(Listing::isRetired)
                .map(Listing::name)
                .toList();
    }

    /** On a depot, the members that are retired, or are current with nothing to send. */
    public List<String> finishedWriters() {
        return fleetView().stream()
                .flatMap(view -> Stream.concat(
                        retiredMembers().stream(),
                        view.replicas().stream()
                                .filter(each -> each.linked()
                                        && each.state() == ReplicaState.CURRENT
                                        && each.unsentWrites() == 0)
                                .map(FleetView.Member::name)))
                .toList();
    }

    public Runnable whenNoHolderIsAbsent(@Nullable String damaged, Runnable then) {
        return waiters.await(() -> absentHolders(damaged).isEmpty(), then);
    }

    /** For when a loss has been accepted and saved, and the state has followed. */
    public Runnable whenLossAccepted(Runnable then) {
        long revision = memory.revision();
        return waiters.await(
                () -> !lossAcceptance.isUnderWay()
                        && lost.areAllBack()
                        && !lateRemovals.areDue()
                        && metadataSaver.hasSaved(revision)
                        && (!stateTracker.isRestoring() || memory.needsRestoring()),
                then);
    }

    /** One that is not level may have forgotten the others. */
    private boolean isOnlyDepot() {
        return env.isDepot() && !links.knowsOfDepots() && memory.depots().isEmpty() && memory.isLevel();
    }

    private SessionFactory sessionFactory(CatchUpMethodPolicy methodPolicy) {
        var senders =
                new SenderFactory(env, scheduler, leases, logMaintenance, broadcast, slicing, snapshots, confirmations);
        var unlogged = new UnloggedBytes(env);
        var dictionaries = new KeptDictionaries();
        var methodRule = new CatchUpMethodRule(scheduler, snapshots, env.tuning());
        return new SessionFactory(
                env,
                (peer, listener) -> new Inbound(
                        env,
                        peer,
                        listener,
                        committer,
                        confirmations,
                        permit,
                        unlogged,
                        methodPolicy,
                        installation,
                        dictionaries),
                (peer, common) -> {
                    var outbound = new Outbound(env, peer, common, senders, methodRule, confirmations);
                    outbound.suspend(installation.isMerging());
                    return outbound;
                },
                confirmations,
                applier,
                reclaimer,
                readable,
                linkFeatures(unlogged));
    }

    private @Nullable Long handedOverAgoMillis() {
        return handover.handedOverAgoMillis() instanceof Long writes
                        && extension.handedOverAgoMillis() instanceof Long rest
                ? Long.valueOf(Math.max(writes, rest))
                : null;
    }

    private boolean hasWritesToSalvage() {
        return setAside.holdWaitingWrites() || grantWatch.keepsForbiddenWrites();
    }

    private boolean isRefilling() {
        return !lost.areAllBack() || setAside.mayYetGiveWrites() || spare.mayExceedScope();
    }

    private List<Wait> scopeWaits() {
        if (!strandedCover.isFound()) {
            return scopes.isFetching() ? List.of(Wait.forWiderScope()) : List.of();
        }
        // Own writes that the depots have lost stay unsent for ever, if their parcels are gone.
        boolean isUploading = confirmations.unsentWrites() > 0
                && !confirmations.keptOnlyHere(confirmations.unsettled().all()).isEmpty();
        return isUploading
                ? List.of(Wait.forStrandedCover(), Wait.forStrandedUploads())
                : List.of(Wait.forStrandedCover());
    }

    private LinkManager links() {
        return links;
    }

    private List<LinkFeatureFactory> linkFeatures(UnloggedBytes unlogged) {
        return List.of(
                PreviousVersion.states(env, stateTracker, previousMembers),
                PreviousVersion.unlessPrevious(session -> new HealthExchange(env, health, session.link())),
                PreviousVersion.unlessPrevious(session -> new CreditExchange(env, session, unlogged)),
                PreviousVersion.unlessPrevious(session -> extension.start(session)),
                PreviousVersion.unlessPrevious(session -> new SpareExchange(env, session, spare)),
                PreviousVersion.unlessPrevious(session -> new UserExchange(
                        env, grantedUsers, session.link(), session.outbound().peerCustody())),
                PreviousVersion.unlessPrevious(strandedCover::watch),
                PreviousVersion.signatures(trust),
                PreviousVersion.forks(session -> new ForkExchange(forkWatch, session), confirmations.forks()),
                PreviousVersion.parcels(
                        ParcelExchange.factory(env, confirmations, admission, unlogged), env, confirmations));
    }

    private ReplicaMetadata metadata() {
        return new ReplicaMetadata(
                fleet.membership(),
                fleet.contacts(),
                confirmations.confirmed(),
                confirmations.forks().evidence().delivered(),
                leases.all(),
                confirmations.doubted(),
                confirmations.confirmer(),
                memory.saved());
    }

    private void tick() {
        if (running) {
            env.loop().schedule(TICK_MILLIS, this::tick);
            invariants.check();
            links.tick();
            scheduler.tick(links.streamCount());
            logMaintenance.expectPeerDepots(env.isDepot() && links.knowsOfDepots());
            committer.lookForRoom();
            outboxUpkeep.tick();
            confirmations.unsettled().tick(isOnlyDepot());
            boolean needsRoom = committer.isDiskFull() || applier.foundDiskFull() || outboxUpkeep.lacksRoom();
            Forks forks = confirmations.forks();
            outboxRelease.noteOnlyOneDepot(memory.roster().depotNames().size() <= 1);
            outboxRelease.tick(
                    needsRoom || forks.wantsNewStore(),
                    forks.needsOwnParcels() && !needsRoom,
                    forks.needsAllParcels() && !needsRoom);
            forkWatch.tick();
            if (lost.areAllBack() && !confirmations.areInDoubt()) {
                forks.seekShadowed();
            }
            reissuedParcels.tick();
            logMaintenance.tick(needsRoom, !snapshots.isEmpty());
            snapshots.tick(needsRoom);
            installation.tick(permit.isTaken());
            setAside.tick(wantsRoom() ? links.copies()::checkHolders : _ -> List.of());
            memory.depots()
                    .tick(links.fleetTracker().map(FleetTracker::depotsInReach).orElse(List.of()))
                    .forEach(reclaimer::forgetDepot);
            previousMembers.tick();
            trust.tick(memory.roster(), memory.own(), memory.knowsEveryMember());
            reclaimer.tick(
                    installation.hasNothingStaged() && !permit.isTaken() && !forkWatch.needsTombstones(),
                    snapshots.isInUse());
            if (waitingFor().stream().allMatch(Forks.REPAIR::equals) && confirmations.unsentWrites() == 0) {
                forks.review(logMaintenance::cutAllSoFar);
            }
            scrubber.tick(stateOfStore(), links.copies());
            extension.tick();
            scopes.tick();
            grantWatch.tick(() -> !links.surroundings().depots().isEmpty()
                    && !isRefilling()
                    && !committer.isOutboxBehind()
                    && !spare.takesRoom());
            settle();
            metadataSaver.saveIfDue();
        }
    }

    /** A store that is about to be replaced after a fork differs from its peers', which needs no alarm. */
    private ReplicaState stateOfStore() {
        return confirmations.forks().wantsNewStore() ? ReplicaState.RESTORING : state();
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

            admission.advance();
            applier.applyNext();
            committer.commitNext();
            if (!scopes.isChanging()) {
                installation.advance(links);
            }
            scopes.advance();
            lateRemovals.advance(lost.areAllBack(), installation.installing());
            links.settle();
            broadcast.advance();
            slicing.advance();
            links.pumpStreams();
            scrubber.advance(stateOfStore(), links.copies());
            if (memory.needsRestoring() != metadataSaver.stillSaysRestoring()
                    || !metadataSaver.hasSaved(memory.revision())) {
                metadataSaver.saveIfDue();
            }

            outboxUpkeep.saveRootIfStaged();
            waiters.wake();
        }
    }

    private final class Answers implements LinkManager.LocalState, ScopeChanges.Owner {
        @Override
        public List<ClockMap> depotsMaps() {
            return links.surroundings().depots().stream()
                    .map(depot -> depot.heard().announcement().newest())
                    .toList();
        }

        @Override
        public void dropLinks(String reason) {
            links.closeAll(reason);
        }

        @Override
        public void publishState() {
            links.reconsider();
        }

        @Override
        public boolean hasHandedOverSince(long millis) {
            return !isRefilling()
                    && links.surroundings().depots().stream()
                            .allMatch(depot -> depot.state().isLevel())
                    && handover.handedOverAgoMillis() instanceof Long agoMillis
                    && agoMillis <= env.nowMillis() - millis;
        }

        @Override
        public boolean isRefilling() {
            return Replica.this.isRefilling();
        }

        @Override
        public boolean isSavedAsRestoring() {
            return metadataSaver.stillSaysRestoring();
        }

        @Override
        public boolean mayChangeDepot() {
            return confirmations.unsentWrites() <= env.tuning().liveWrites() && installation.hasNothingStaged();
        }

        @Override
        public boolean isDiskFull() {
            return committer.isDiskFull() || applier.foundDiskFull();
        }

        @Override
        public boolean isInstalling() {
            return installation.isUnderWay();
        }

        @Override
        public long newcomersWaitMillis() {
            return scheduler.newcomersWaitMillis();
        }

        @Override
        public long unsentWrites() {
            return confirmations.unsentWrites();
        }
    }
}
