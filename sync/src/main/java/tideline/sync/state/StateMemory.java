package tideline.sync.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.commit.TrackedMap;
import tideline.sync.custody.LostWrites;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.SavedState;
import tideline.sync.model.EndableWaits;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Wait;
import tideline.sync.roster.OwnEntry;
import tideline.sync.roster.PeerDepots;
import tideline.sync.roster.RollCalls;
import tideline.sync.roster.Roster;
import tideline.sync.roster.RosterComparisons;
import tideline.sync.state.PeerAnnouncements.Regard;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.AwaitedBoot;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Target;

/** All that a replica has learnt which bears on its state, and which outlives links and restarts. */
public final class StateMemory {
    /** A writer has one head, and another for each fork. More can only be made up. */
    private static final int MOST_OWN_HEADS = 64;

    private final Environment env;
    private final long bootId;
    private final ClockMap ownHeadsAtStart;
    private final long firstClock;
    private final boolean wasRestoredAtStart;
    private final Roster roster;
    private final RosterComparisons comparisons;
    private final OwnEntry own;
    private final RollCalls rollCalls;
    private final PeerDepots depots;
    private final DepotBoots boots;
    private final FullMesh mesh;
    private final Stragglers stragglers;
    private final LinkRecord links;
    private final Targets backlogs;
    private final Targets ownWrites;
    private final Damage damage;
    private final Joining joining;
    private volatile long restoreId;

    /** Whether the name's earlier writes may turn up without that being a sign of an old disk. */
    private boolean expectsLateWrites;

    /** On a train: see {@link PeerState#endedBootIds}. */
    private List<Long> endedBootIds = List.of();

    /** When a depot was last heard, or else the start. */
    private long lastHeardMillis;

    private long revision;
    private List<Long> partsSeen = List.of();
    private long rosterAtTick;

    /** @param metadata null if the folder has none */
    public StateMemory(
            Environment env,
            TrackedMap readable,
            FleetMembership fleet,
            LostWrites lost,
            BooleanSupplier owesRemovals,
            Supplier<Optional<Wait>> salvageChore,
            @Nullable ReplicaMetadata metadata) {
        this.env = env;

        SavedState saved = metadata == null ? SavedState.BLANK : metadata.state();
        bootId = env.host().random().nextLong();
        ownHeadsAtStart = env.newest().writtenBy(env.name(), env.lineage());
        roster = new Roster(saved.roster());
        comparisons = new RosterComparisons(env, roster);
        own = new OwnEntry(
                env,
                roster,
                saved.disk().entry(),
                saved.disk().accusers(),
                saved.disk().joiningId(),
                bootId);
        firstClock = env.runningClock().id();
        wasRestoredAtStart = own.isRestored();
        rollCalls = new RollCalls(roster, readable, saved.answers());
        boolean mayHaveCallers = env.isDepot() && env.settings().peers().isEmpty();
        depots = new PeerDepots(
                roster,
                env.host().revocations(),
                env.name(),
                env.tuning().largeFleetDepots(),
                saved.hasUnnamedDepot() && mayHaveCallers);
        boots = new DepotBoots(roster);
        mesh = new FullMesh(bootId);
        stragglers = new Stragglers(env, depots);
        links = new LinkRecord(env, roster, boots, saved.links());
        backlogs = new Targets(env, roster, readable, this::hasEnded, saved.backlogs());
        ownWrites = new Targets(env, roster, readable, this::hasEnded, saved.ownWrites());
        damage = new Damage(env, lost, owesRemovals, salvageChore, saved);
        boolean isTold = env.settings().newFleet() && !belongsToAFleet(metadata);
        if (env.settings().newFleet() && !isTold) {
            env.report(new ReplicaEvent.NewFleetIgnored());
        }
        joining = new Joining(
                env,
                roster,
                own,
                rollCalls,
                depots,
                backlogs,
                fleet,
                isTold || saved.disk().newFleet());
        restoreId = saved.disk().restoreId();
        expectsLateWrites = saved.disk().expectsLateWrites();
        lastHeardMillis = env.nowMillis();
    }

    /** Random at each start. See {@link tideline.sync.wire.Message.Hello#instance}. */
    public long bootId() {
        return bootId;
    }

    public Roster roster() {
        return roster;
    }

    public RosterComparisons comparisons() {
        return comparisons;
    }

    public OwnEntry own() {
        return own;
    }

    public RollCalls rollCalls() {
        return rollCalls;
    }

    public PeerDepots depots() {
        return depots;
    }

    /** See {@link Joining#depotsOutOfReach}. */
    public List<String> depotsOutOfReach() {
        return joining.depotsOutOfReach();
    }

    /** See {@link Joining#dependsOnTrains}. */
    public boolean dependsOnTrains() {
        return joining.dependsOnTrains();
    }

    public DepotBoots boots() {
        return boots;
    }

    public LinkRecord links() {
        return links;
    }

    public Stragglers stragglers() {
        return stragglers;
    }

    /** The boots that gave this replica its targets. */
    public Stream<AwaitedBoot> awaitedBoots() {
        return Stream.concat(backlogs.awaitedBoots().stream(), ownWrites.awaitedBoots().stream());
    }

    public Targets backlogs() {
        return backlogs;
    }

    public Damage damage() {
        return damage;
    }

    Targets ownWrites() {
        return ownWrites;
    }

    Joining joining() {
        return joining;
    }

    /** Writes that this replica answers for, and that its log may lack. */
    public ClockMap heldBeyondTheLog() {
        return heldBeyondTheLog(env.outbox().lastTags());
    }

    /** The same, with only these of its parcels. */
    public ClockMap heldBeyondTheLog(ClockMap parcels) {
        return damage.lost().union(env.outbox().shown()).union(parcels).notPlainlyIn(env.newest());
    }

    /** Whether a crash now must bring the replica back as restoring. */
    public boolean needsRestoring() {
        return mayBeOld() || damage.lacksWrites();
    }

    /** Whether a depot can make others current. It may still be waiting for the answers to its roll call. */
    public boolean isBootstrapped() {
        return own.isBootstrapped() && !damage.lacksWrites();
    }

    /** Names the present period of restoring, across restarts. It is 0 outside one. From any thread. */
    public long restoreId() {
        return restoreId;
    }

    /** Grows with each change that must be saved at once. Others' entries can be had again, and wait for a routine save. */
    public long revision() {
        List<Long> parts = List.of(
                backlogs.revision(),
                ownWrites.revision(),
                links.revision(),
                damage.lacksWrites() ? 1L : 0L,
                own.entry().sequence(),
                restoreId,
                expectsLateWrites ? 1L : 0L,
                env.isDepot() ? roster.depotsRevision() : 0,
                depots.hasUnnamed() ? 1L : 0L,
                rosterAtTick);
        revision += parts.equals(partsSeen) ? 0 : 1;
        partsSeen = parts;
        return revision;
    }

    public SavedState saved() {
        return new SavedState(
                new SavedState.OwnDisk(
                        own.entry(), own.accusers(), joining.mayFound(), restoreId, expectsLateWrites, own.joiningId()),
                damage.saved(),
                roster.all(),
                rollCalls.takenAfter(0),
                backlogs.all(),
                ownWrites.all(),
                links.groups(),
                depots.hasUnnamed());
    }

    /** @param heldOwn the writes of this replica's name that the peer holds */
    public void onLinkUp(LinkedPeer peer, ClockMap heldOwn) {
        if (peer.isDepot() || roster.knows(peer.name())) {
            own.addContact(peer.name());
        }
        if (env.isDepot() && peer.isDepot() && lastHeardMillis <= env.nowMillis() - Heartbeat.REPORTED_SILENCE_MILLIS) {
            own.renew();
        }
        ownWrites.removeIf(target -> target.holder().equals(peer.name()));
        if (noteOwnWrites(peer, heldOwn)) {
            env.report(new ReplicaEvent.OldDisk(peer.name()));
        }
    }

    /** The disks that this name has had, as if none had been retired. */
    public Listing everyDiskOfThisName() {
        return new Listing(env.name(), roster.listingOf(env.name()).disks(), 0)
                .merge(Listing.of(env.name(), own.entry()));
    }

    /** Tells the members that have delivered their writes in answer to this disk's open roll call. */
    public Predicate<String> answeredRollCall() {
        if (!own.isCalling()) {
            return _ -> false;
        }
        Set<String> answered = new HashSet<>(rollCalls.askedBy(roster.listingOf(env.name())));
        answered.removeAll(rollCalls.notFullyAnswered(env.name(), own.entry().disk()));
        return answered::contains;
    }

    /** The listed peers that this disk may have dealt with, though the roster cannot name them. */
    public List<String> unrecordedPeers() {
        if (env.isDepot()) {
            return own.isRestored() ? List.of() : joining.unrecorded();
        }
        return roster.all().stream().flatMap(each -> each.disks().stream()).anyMatch(Member::isDepot)
                ? List.of()
                : env.settings().peers();
    }

    /** Every wait but that for lost writes. Ending them later spares the targets that are new by then. */
    public EndableWaits endableWaits() {
        List<String> givenUp = new ArrayList<>();
        boolean wasRestoring = mayBeOld();
        backlogs.all()
                .forEach(each -> givenUp.add(count(each.writes()) + " of the writes that " + each.holder() + " held"));
        ownWrites
                .all()
                .forEach(each -> givenUp.add(
                        count(each.writes()) + " of this replica's own writes, which " + each.holder() + " held"));
        if (!joining.unanswered().isEmpty()) {
            givenUp.add("the answers to its roll call from " + String.join(", ", joining.unanswered()));
        }
        if (!links.awaitedDepots().isEmpty()) {
            givenUp.add("any writes that were announced before its last start by "
                    + String.join(", ", links.awaitedDepots()));
        }
        if (wasRestoring) {
            givenUp.add("any other writes that this disk once held, and that no replica brings back");
        }
        List<Target> targets =
                Stream.concat(backlogs.all().stream(), ownWrites.all().stream()).toList();
        Predicate<Target> isGivenUp = target -> targets.stream()
                .anyMatch(old ->
                        old.holder().equals(target.holder()) && !env.logged().covers(old.writes()));
        return new EndableWaits(givenUp, () -> endWaits(isGivenUp));
    }

    private void endWaits(Predicate<Target> isGivenUp) {
        if (env.isDepot()) {
            backlogs.all().stream().filter(isGivenUp).forEach(roster::supersede);
        }
        backlogs.removeIf(isGivenUp);
        ownWrites.removeIf(isGivenUp);
        expectsLateWrites |= own.isCalling();
        joining.giveUp();
        links.giveUp();
        env.changed();
    }

    /** Takes in what the depots have announced, and crosses off what has come. */
    void review(Surroundings around, boolean wasCurrent) {
        List<? extends LinkedPeer> linked = around.depots();
        List<? extends LinkedPeer> heard = linked.stream()
                .filter(depot -> depot.isAnswering() && !depot.isSuperseded())
                .toList();
        depots.noteLinks(
                linked.stream().map(LinkedPeer::name).toList(),
                linked.stream()
                        .filter(depot -> !depot.isSuperseded())
                        .map(LinkedPeer::bootId)
                        .toList());
        depots.noteHeard(
                heard.stream().map(LinkedPeer::name).toList(),
                heard.stream().map(LinkedPeer::bootId).toList());
        reviewBoots(linked, heard);
        stragglers.review(linked, around.slowBootIds(), wasCurrent);
        boolean isInFullMesh = env.isDepot() && depots.isLargeFleet() && mesh.isWhole(linked, stragglers);
        for (LinkedPeer depot : linked) {
            depot.heard().regardAs(new Regard(depot.state().isFar(), stragglers.has(depot.bootId()), isInFullMesh));
            depot.state().resumeDeferredTargets();
        }
        Predicate<Target> isLinked = target -> target.bootId() == 0
                ? around.isLinked(target.holder())
                : linked.stream().anyMatch(depot -> depot.bootId() == target.bootId());
        Predicate<Target> isHeard = isLinked.and(target -> depots.isLinked(target.holder()))
                .or(target -> linked.stream().anyMatch(depot -> depot.state().hears(target.bootId())));
        if (backlogs.all().stream().anyMatch(isHeard.negate().and(backlogs::hasLapsed))) {
            // Whatever the holder still has of those writes is in some depot's map, or in one of its targets.
            linked.forEach(depot -> depot.heard().makeLatestMapDue());
        }
        for (LinkedPeer depot : linked) {
            lastHeardMillis = Math.max(lastHeardMillis, depot.heardMillis());
            takeTargetFrom(depot);
            if (depot.state().hasGivenCompleteMap()) {
                expectsLateWrites |= own.followsRetirement();
                if (depots.hasUnnamed()) {
                    depots.forgetUnnamed();
                }
            }
        }
        backlogs.review(isHeard);
        links.review(depots.linked(), linked);
        if (!ownWrites.isEmpty() && !own.followsRetirement()) {
            around.linked().stream().filter(peer -> !peer.isDepot()).forEach(this::dateOwnWritesAt);
        }
        joining.review(around, ownWrites.all());
        // A train's target lapses with that train's next edition, so a roll call must be able to take over by then.
        if (!own.isJoining()) {
            ownWrites.review(isLinked.or(this::mayBeInABacklog));
        }

        if (needsRestoring() == (restoreId == 0)) {
            restoreId = restoreId == 0 ? env.host().random().nextLong() | 1 : 0;
        }
    }

    void onTimer(Surroundings around) {
        own.review();
        backlogs.onTimer();
        ownWrites.onTimer();
        rollCalls.onTimer(around::isLinked);
        joining.onTimer();

        // A depot that forgot a train in a crash would take it for new, if the train then lost its disk.
        rosterAtTick = env.isDepot() ? roster.revision() + rollCalls.revision() : 0;
    }

    private void reviewBoots(List<? extends LinkedPeer> linked, List<? extends LinkedPeer> heard) {
        if (env.isDepot()) {
            boots.noteLinks(heard);
        } else {
            endedBootIds = linked.stream()
                    .map(LinkedPeer::state)
                    .filter(PeerState::isBriefed)
                    .flatMap(depot -> Stream.ofNullable(depot.endedBootIds()))
                    .flatMap(List::stream)
                    .toList();
        }
    }

    /**
     * A depot that has restarted usually still has the writes. The backlogs that take the place of its old target cannot say
     * which are this replica's own, since it may never have heard of their clock.
     */
    private boolean mayBeInABacklog(Target ofOwnWrites) {
        return ofOwnWrites.bootId() != 0
                && !backlogs.isEmpty()
                && !roster.isRetired(ofOwnWrites.holder())
                && roster.listingOf(ofOwnWrites.holder()).givenUpAt() <= ofOwnWrites.sequence();
    }

    /**
     * A train names the writes before it says which edition of its entry is the present one. That edition would end the
     * target along with the link, and the roll call may be over by then, by answers that an old image had saved.
     */
    private void dateOwnWritesAt(LinkedPeer train) {
        for (Target target : ownWrites.all()) {
            if (target.holder().equals(train.name())
                    && train.state().isDated()
                    && target.sequence() < train.state().sequence()) {
                ownWrites.replace(targetOf(train, target.writes()));
            }
        }
    }

    private boolean hasEnded(AwaitedBoot awaited) {
        return env.isDepot() ? boots.hasEnded(awaited) : endedBootIds.contains(awaited.bootId());
    }

    private void takeTargetFrom(LinkedPeer depot) {
        boolean isFirst = !depot.heard().hasYieldedTarget();
        if (depot.heard().takeTarget(depot.heardMillis(), depot.state().sequence(), !backlogs.isEmpty())
                        instanceof DueMaps.Due(ClockMap due, boolean hadGrace)
                && !depot.isSuperseded()) {
            if (isFirst) {
                backlogs.replace(targetOf(depot, due), depot.heard().openedMillis());
            } else if (hadGrace) {
                backlogs.extendByLateWrites(targetOf(depot, due));
            } else {
                backlogs.extend(targetOf(depot, due));
            }
            noteOwnWrites(depot, due.notPlainlyIn(env.newest()).writtenBy(env.name(), env.lineage()));
        }
    }

    private static Target targetOf(LinkedPeer holder, ClockMap writes) {
        return new Target(holder.name(), holder.state().sequence(), holder.bootId(), holder.certificate(), writes);
    }

    private boolean mayBeOld() {
        return !own.isRestored() || !ownWrites.isEmpty();
    }

    /** Returns whether this disk lacks some of them. */
    private boolean noteOwnWrites(LinkedPeer peer, ClockMap heldOwn) {
        ClockMap news = damage.unexplained(heldOwn);
        // Those that are logged will be readable in a moment, and say nothing against the disk.
        if (news.isEmpty() || env.logged().covers(news)) {
            return false;
        }
        ClockMap lacked = ClockMap.of(news.heads().stream()
                .filter(head -> !env.logged().covers(head))
                // A train may leave for hours before it has delivered them.
                .filter(head -> peer.isDepot() || !isOfEarlierDisk(head.clock()))
                .limit(MOST_OWN_HEADS)
                .toList());
        if (lacked.isEmpty()) {
            return false;
        }
        // Only the handshake can name the writes of a clock that this disk has never heard of, so later maps just add.
        ownWrites.extend(targetOf(peer, lacked));
        // A disk that is joining learns from the roster whether its name is known, or has been retired.
        if (own.isBootstrapped() && !expectsLateWrites) {
            if (lacked.heads().stream().anyMatch(head -> wasBegunInThisBoot(head.clock()))) {
                own.disownBoot();
            }
            own.proveOld(peer.certificate());
        }
        return true;
    }

    /**
     * Whether an operator has accepted that this clock's writes come late, and this disk cannot have made and lost them. It may
     * have, if it is an old image and the clock is either its last one or unknown to it.
     */
    private boolean isOfEarlierDisk(long clock) {
        boolean mayBeLostByImage = wasRestoredAtStart
                && (ownHeadsAtStart.headTick(clock) > 0 || !env.lineage().knows(clock));
        // At a sign of a revert, the running clock forgets which clocks this boot has opened.
        boolean mayBeLostByRevert =
                env.runningClock().isOfThisBoot(clock) || !env.runningClock().isOfThisBoot(firstClock);
        return expectsLateWrites && own.isRestored() && !mayBeLostByImage && !mayBeLostByRevert;
    }

    private boolean wasBegunInThisBoot(long clock) {
        return own.isRestored()
                && ownHeadsAtStart.headTick(clock) == 0
                && env.newest().headTick(clock) > 0;
    }

    private String count(ClockMap writes) {
        return "at least " + Math.max(1, env.causalContext(env.newest()).countMissing(writes));
    }

    private boolean belongsToAFleet(@Nullable ReplicaMetadata saved) {
        return saved == null
                ? !env.newest().isEmpty() || !env.storage().salvage().isEmpty()
                : saved.membership().stage() != Membership.Stage.NEW || !saved.restoring();
    }
}
