package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.FollowUps;
import tideline.sync.commit.Salvager;
import tideline.sync.host.Environment;
import tideline.sync.metadata.Claim;
import tideline.sync.metadata.Claim.Kind;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message.Heartbeat;

/**
 * Works out the replica's {@link ReplicaState}, from its links and its {@link KnownGaps}. What it publishes is not a state
 * but deadlines, so a reader on any thread gets the truth for the moment of asking, even if the loop has been stopped since.
 */
public final class ReplicaStateTracker {
    /** What the replica tells all its peers. */
    public record Report(ReplicaState state, boolean cutOff, int newFleetRadius) {}

    /** A backlog that a depot which is no longer linked still owes, and one write of it. */
    public record AbsentBacklog(String depot, Tag witness) {}

    private record Deadlines(boolean restoring, long offlineMillis, long behindMillis) {
        ReplicaState at(long nowMillis) {
            if (restoring) {
                return ReplicaState.RESTORING;
            }
            if (nowMillis >= offlineMillis) {
                return ReplicaState.OFFLINE;
            }
            return nowMillis >= behindMillis ? ReplicaState.CATCHING_UP : ReplicaState.CURRENT;
        }
    }

    private final Environment env;
    private final KnownGaps gaps;
    private final FleetMembership fleet;
    private final KnownDepots depots;
    private final Salvager salvager;
    private final FollowUps followUps;
    private final Restoration restoration;
    private final GapWitnesses witnesses;
    private final Waits waits;
    private final WaitLog waitLog;
    private final SleepDetector sleep;
    private volatile Deadlines deadlines = new Deadlines(true, Long.MIN_VALUE, Long.MIN_VALUE);
    private volatile List<Wait> waitingFor = List.of();
    private @Nullable ReplicaState reported;
    private @Nullable Long currentAsOfMillis;

    /** @param saved null if the folder has no metadata */
    public ReplicaStateTracker(
            Environment env,
            KnownGaps gaps,
            FleetMembership fleet,
            KnownDepots depots,
            Salvager salvager,
            FollowUps followUps,
            @Nullable ReplicaMetadata saved) {
        this.env = env;
        this.gaps = gaps;
        this.fleet = fleet;
        this.depots = depots;
        this.salvager = salvager;
        this.followUps = followUps;
        restoration = new Restoration(env, gaps, fleet, depots, salvager);
        witnesses = new GapWitnesses(env);
        sleep = new SleepDetector(env.loop());
        waitLog = new WaitLog(env);
        waits = new Waits(env, gaps, depots, restoration, witnesses);
        if (env.settings().newFleet() && belongsToAFleet(saved)) {
            env.report(new ReplicaEvent.NewFleetIgnored());
        } else if (env.settings().newFleet()) {
            gaps.allowFounding();
        }
        gaps.onLost(saved == null ? ClockMap.EMPTY : saved.confirmed());
        salvager.noteGivenUp(gaps.forgiven());
        noteSalvage();
    }

    /** Once, before anybody asks for the state. */
    public void open(Surroundings around) {
        gaps.dropRevoked();
        update(around, false);
        waitingFor = waits.list(around, isCutOff());
    }

    /** From any thread, as is the next. */
    public ReplicaState state() {
        long silentMillis = sleep.hasSlept() ? Heartbeat.SILENCE_MILLIS : 0;
        return deadlines.at(env.nowMillis() + silentMillis);
    }

    /** As of the last tick. */
    public List<Wait> waitingFor() {
        return state() == ReplicaState.CURRENT ? List.of() : waitingFor;
    }

    public SleepDetector sleep() {
        return sleep;
    }

    public GapWitnesses witnesses() {
        return witnesses;
    }

    public KnownGaps gaps() {
        return gaps;
    }

    /** Whether it has had all that its links will bring, so that salvage need hope for no more. */
    public boolean hasCaughtUp() {
        return restoration.hasCaughtUp();
    }

    /** Null unless this is a train that lists no depot, and needs one's word. */
    public @Nullable Long asking() {
        return restoration.asking();
    }

    /** Whether this train lists no depot, and is keeping up with one that is current. It never is so itself. */
    public boolean isKeepingUpByRelay() {
        return restoration.isKeepingUpByRelay() && !isRestoring();
    }

    public @Nullable Long currentAsOfMillis() {
        return currentAsOfMillis;
    }

    public boolean isRestoring() {
        return deadlines.restoring();
    }

    /** Own writes that the damaged logs name, and that are neither back nor given up. */
    public long ownWritesInSalvage() {
        ClockMap own = gaps.unforgiven(salvager.ownKnown());
        return own.isEmpty() ? 0 : env.causalContext(env.newest()).countMissing(own);
    }

    /** @param own this replica's writes that the peer holds */
    public void onLinkUp(LinkedPeer peer, ClockMap own) {
        gaps.identifyAmong(() -> peer.isDepot() ? Stream.of(peer.holder().name()) : Stream.of());
        boolean wasOwing = gaps.open().stream()
                .anyMatch(claim -> claim.kind() == Kind.TRAINS_BACKLOG
                        && claim.holder().name().equals(peer.holder().name()));
        if (gaps.onLinkUp(peer.holder(), newsAmong(own))) {
            env.report(new ReplicaEvent.OldDisk(peer.holder().name()));
        }
        if (!peer.isDepot() && gaps.needsRestoring() && (wasOwing || !restoration.isLatecomer())) {
            gaps.onTrainsBacklog(peer.holder(), peer.heard().announcement().newest());
        }
    }

    public Report report() {
        return new Report(state(), isCutOff(), restoration.radius());
    }

    /** Whether this is a depot whose linked fellows are all restoring, while another is out of reach. */
    public boolean mayHaveMissedWrites(Surroundings around) {
        return depots.isAnyLinked()
                && !restoration.awaitedBeforeGivingWord(around).isEmpty();
    }

    public List<AbsentBacklog> absentBacklogs(Surroundings around) {
        return gaps.open().stream()
                .filter(claim -> claim.kind().isOfDepot()
                        && !around.isLinked(claim.holder().name()))
                .map(claim -> new AbsentBacklog(claim.holder().name(), gaps.witnessOf(claim)))
                .toList();
    }

    /** A write that this depot was waiting for when it was last heard, and that is still missing here. */
    public @Nullable Tag relayedBy(String depot) {
        return gaps.open().stream()
                .filter(claim ->
                        claim.kind() == Kind.RELAYED && claim.holder().name().equals(depot))
                .map(gaps::witnessOf)
                .findFirst()
                .orElse(null);
    }

    /** Ends the waits for those who will not come back, and says what is still waited for. */
    public void tick(Surroundings around) {
        sleep.tick();
        if (witnesses.tick(around, salvager.unnamedGapMillis())) {
            salvager.passUnnamedGaps();
        }
        noteSalvage();
        gaps.dropRevoked();
        gaps.identifyAmong(() -> Stream.concat(depots.names().stream(), around.depotsInView().stream()));
        depots.review(around::isNoLongerDepot);
        if (around.linked().stream().anyMatch(Waits::isSoundDepot)) {
            depots.forgetUnnamed();
        }
        if (env.isDepot() && !gaps.needsRestoring()) {
            depots.forgetHearsay();
        }
        gaps.open().stream()
                .map(claim -> claim.holder().name())
                .filter(around::isRetired)
                .forEach(gaps::letOff);
        waitingFor = waits.list(around, isCutOff());
        waitLog.note(waitingFor);
    }

    /** An operator ends every wait. Returns what was given up, in words. */
    public List<String> acceptLoss() {
        noteSalvage();
        List<String> givenUp =
                new ArrayList<>(gaps.open().stream().map(this::describe).toList());
        if (gaps.needsRestoring()) {
            givenUp.add("any other writes that this disk once held, and that no replica brings back");
            restoration.giveUp();
        }
        gaps.giveUp();
        salvager.noteGivenUp(gaps.forgiven());
        givenUp.forEach(what -> env.report(new ReplicaEvent.LossAccepted(what)));
        env.changed();
        return givenUp;
    }

    /** @param savedAsRestoring the state leaves restoring only once the metadata has, so that no crash can take it back */
    public void publish(Surroundings around, boolean savedAsRestoring) {
        long nowMillis = env.nowMillis();
        long metMillis = update(around, savedAsRestoring);
        ReplicaState state = state();
        if (state == ReplicaState.CURRENT) {
            currentAsOfMillis = env.loop().wallMillis() - (metMillis == Long.MIN_VALUE ? 0 : nowMillis - metMillis);
        }
        if (state != reported) {
            reported = state;
            env.report(new ReplicaEvent.StateChanged(state));
            env.changed();
        }
    }

    /** Returns when the latest of a depot's announcements that has been met was made. */
    private long update(Surroundings around, boolean savedAsRestoring) {
        boolean alone =
                !around.hasPeers() && !env.settings().hasNeighbours() && !depots.hasFellows() && !isTrainOfAFleet();
        long offlineMillis = alone ? CatchUpDeadlines.NEVER : Long.MIN_VALUE;
        long behindMillis = around.hasUnfinishedHandshakes() ? Long.MIN_VALUE : CatchUpDeadlines.NEVER;
        long metMillis = Long.MIN_VALUE;
        for (LinkedPeer each : around.linked()) {
            PeerAnnouncements heard = each.heard();
            behindMillis = Math.min(behindMillis, heard.dueMillis(each.isJudgedAsStreaming(), each.heardMillis()));
            if (each.isDepot()) {
                if (endsIsolation(heard)) {
                    offlineMillis = Math.max(offlineMillis, each.heardMillis() + Heartbeat.SILENCE_MILLIS);
                }
                metMillis = Math.max(metMillis, heard.deadlines().metMillis());
                if (heard.takeBacklog(each.heardMillis()) instanceof ClockMap backlog && !each.isSuperseded()) {
                    gaps.onBacklog(Kind.BACKLOG, each.holder(), backlog);
                    gaps.onOwnWrites(
                            each.holder(),
                            newsAmong(backlog.notPlainlyIn(env.newest()).writtenBy(env.name(), env.lineage())));
                }
                if (heard.takeRelayed() instanceof ClockMap lacked && !each.isSuperseded()) {
                    gaps.onRelayed(each.holder(), lacked);
                }
            }
        }
        gaps.crossOff();
        restoration.review(around, isRestoring());
        boolean lacksWrites = gaps.needsRestoring() || salvager.isPending();
        boolean restoring = followUps.review(lacksWrites || isRestoring(), !lacksWrites)
                || lacksWrites
                || (isRestoring() && (savedAsRestoring || salvager.isCheckingOwnWrites()));
        deadlines = new Deadlines(restoring, offlineMillis, gaps.open().isEmpty() ? behindMillis : Long.MIN_VALUE);
        return metMillis;
    }

    /** One that has had only neighbours has joined no depot, but holds others' writes. */
    private boolean isTrainOfAFleet() {
        return !env.isDepot()
                && (!fleet.membership().depots().isEmpty()
                        || !env.lineage().writers().stream().allMatch(env.name()::equals));
    }

    /** Until a depot's first heartbeat, nobody knows what it is missing itself. A train is no better off than its depot. */
    private boolean endsIsolation(PeerAnnouncements depot) {
        return depot.heartbeat() == null ? !isCutOff() : env.isDepot() || !depot.isOffline();
    }

    private ClockMap newsAmong(ClockMap own) {
        return gaps.needsRestoring() ? salvager.beyondTheStore(own) : own;
    }

    private boolean isCutOff() {
        return env.nowMillis() >= deadlines.offlineMillis();
    }

    /** It may have confirmed others' writes that no depot in reach has, and no word brings those back. */
    private void noteSalvage() {
        gaps.onLost(salvager.known());
    }

    private boolean belongsToAFleet(@Nullable ReplicaMetadata saved) {
        return saved == null
                ? !env.newest().isEmpty() || !env.storage().salvage().isEmpty()
                : saved.membership().stage() != Membership.Stage.NEW || !saved.restoring();
    }

    private String describe(Claim claim) {
        long writes = env.causalContext(env.newest()).countMissing(claim.writes());
        String holder = claim.holder().name();
        return "at least %d %s"
                .formatted(
                        Math.max(1, writes),
                        switch (claim.kind()) {
                            case BACKLOG, TRAINS_BACKLOG -> "of the writes that " + holder + " held";
                            case RELAYED -> "of the writes that " + holder + " was waiting for";
                            case OWN -> "of this replica's own writes, which " + holder + " held";
                            case LOST -> "of the writes that this disk held before it was damaged";
                        });
    }
}
