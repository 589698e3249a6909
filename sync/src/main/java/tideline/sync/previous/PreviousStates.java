package tideline.sync.previous;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.link.StateFeature;
import tideline.sync.model.ReplicaState;
import tideline.sync.state.Lag;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.state.ReplicaStateTracker.Report;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.AbsentDepots;
import tideline.sync.wire.Message.Awaiting;
import tideline.sync.wire.Message.Awaiting.Run;
import tideline.sync.wire.Message.Fellows;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.LetOff;
import tideline.sync.wire.Message.Overdue;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Message.UploadsAwaited;
import tideline.sync.wire.Message.UploadsDelivered;
import tideline.sync.wire.Target;
import tideline.sync.wire.UpstreamLag;

/**
 * Version 6 has no roster, targets or roll call. A depot tells what it lacks as lags in its heartbeats. A replica stops
 * restoring once it holds a map that a depot has not marked, and that depot marks its maps while it is offline or behind.
 */
final class PreviousStates implements StateFeature {
    /** To a peer that is restoring: the sender's trains have yet to upload. It has no hop left, so it goes no further. */
    private static final UpstreamLag UPLOADS = new UpstreamLag(UpstreamLag.UNNAMED, UpstreamLag.MAX_HOPS);

    /** Version 6 counts up to this to find that every depot in reach is restoring. */
    private static final int WHOLE_FLEET_RADIUS = 64;

    private static final long NEVER = Long.MAX_VALUE;

    private final Environment env;
    private final Session session;
    private final ReplicaStateTracker tracker;
    private final StateMemory memory;
    private final PreviousMembers members;
    private final long upMillis;
    private final long sequence;

    /** The runs that the peer is waiting for, and since when another run has been seen in each one's place. */
    private final Map<Run, Long> awaitedByPeer = new LinkedHashMap<>();

    private List<Long> askings = List.of();
    private List<Long> toldAskings = List.of();
    private List<String> toldAbsent = List.of();
    private List<Run> toldAwaited = List.of();
    private @Nullable List<String> toldDepots;
    private boolean isBehindOrOffline;

    /** Since when the peer, or a train behind it, has been restoring. */
    private long askedMillis = NEVER;

    private boolean awaitsUploads;

    PreviousStates(Environment env, Session session, ReplicaStateTracker tracker, PreviousMembers members) {
        this.env = env;
        this.session = session;
        this.tracker = tracker;
        this.members = members;
        memory = tracker.memory();
        upMillis = env.nowMillis();
        members.add(session);
        sequence = Math.max(
                env.loop().wallMillis(),
                memory.roster().listingOf(session.name()).sequence());
        reviewUploads();
    }

    @Override
    public boolean on(Message.Tagged message) {
        return false;
    }

    @Override
    public boolean onUntagged(Message message) {
        switch (message) {
            case Awaiting(var runs) -> {
                awaitedByPeer.keySet().retainAll(runs);
                runs.forEach(run -> awaitedByPeer.putIfAbsent(run, NEVER));
            }
            case LetOff(var run) -> {
                if (session.isDepot() && toldAwaited.contains(run)) {
                    memory.backlogs().removeIf(target -> runOf(target).equals(run));
                }
            }
            case Fellows(var names) -> {
                if (env.isDepot() ? !memory.own().isLevel() : session.isDepot()) {
                    names.forEach(members::hearOfDepot);
                }
            }
            case UploadsAwaited awaited -> {
                MalformedException.unless(!session.isDepot(), "a depot asks as a neighbour");
                askedMillis = askings.containsAll(awaited.askings()) ? askedMillis : env.nowMillis();
                askings = awaited.askings();
            }
            // The lags in the peer's heartbeats say as much, for as long as the link lasts.
            case Overdue _, AbsentDepots _, UploadsDelivered _ -> {}
            default -> {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        members.remove(session);
    }

    @Override
    public void tick() {
        reviewUploads();
        List<Long> answered = awaitsUploads || tracker.withholdsWord() ? List.of() : askings;
        if (!answered.equals(toldAskings)) {
            toldAskings = answered;
            session.link().send(new UploadsDelivered(answered));
        }
        if (!session.link().isNeighbour()) {
            tellDepots();
            tellAwaited();
            letOff();
        }
    }

    @Override
    public PeerStatus statusFor(Report report, boolean wantsStream, int root) {
        List<Lag> lags = report.lags().stream()
                .filter(lag -> !lag.source().equals(session.name()))
                .filter(lag -> !session.isDepot() || lag.told().hops() <= UpstreamLag.MAX_HOPS)
                .toList();
        // Lags for depots that are away keep nobody restoring, so they are told only when they can hide no other.
        List<Lag> ofLinked =
                lags.stream().filter(lag -> members.isLinked(lag.source())).toList();
        List<String> absent = ofLinked.isEmpty() && !awaitsUploads
                ? lags.stream().limit(1).map(Lag::source).toList()
                : List.of();
        if (!absent.equals(toldAbsent)) {
            toldAbsent = absent;
            session.link().send(new AbsentDepots(absent));
        }
        isBehindOrOffline = env.isDepot() && (report.cutOff() || !ofLinked.isEmpty());
        if (session.told().isWordWithheld() != withholdsWord() && (isPeerRestoring() || tracker.withholdsWord())) {
            session.told().sendMap(!withholdsWord());
        }
        Stream<UpstreamLag> own = (ofLinked.isEmpty() ? lags : ofLinked)
                .stream().map(lag -> lag.told().withinBounds());
        List<UpstreamLag> told = Stream.concat(Stream.of(UPLOADS).filter(_ -> awaitsUploads && isPeerRestoring()), own)
                .limit(UpstreamLag.MOST_IN_A_HEARTBEAT)
                .toList();
        return new PeerStatus(report.serving(), report.cutOff(), wantsStream, told, radiusFor(report), root);
    }

    @Override
    public boolean withholdsWord() {
        return tracker.withholdsWord() || isBehindOrOffline;
    }

    @Override
    public boolean passesOnTargets() {
        return false;
    }

    @Override
    public boolean isBriefed() {
        return session.heard().heartbeat() != null;
    }

    @Override
    public boolean isLevel() {
        return !isPeerRestoring();
    }

    /** A depot gives the others time to dial, and to send the reports that would show it to have run before. */
    @Override
    public boolean hasGivenWord() {
        return session.heard().status() instanceof PeerStatus status
                && isLevel()
                && !status.lags().contains(UPLOADS)
                && !session.heard().announcement().restoring()
                && session.heard().deadlines().hasVouched()
                && session.heard().dueMillis(session.heardMillis()) > env.nowMillis()
                && (!env.isDepot()
                        || (env.nowMillis() - upMillis >= Heartbeat.REDIAL_MILLIS && !members.awaitsReports()));
    }

    @Override
    public boolean relaysWrites() {
        return isLevel();
    }

    /** Such a peer has no entry of its own, so its targets are dated by this replica's clock. */
    @Override
    public long sequence() {
        return sequence;
    }

    @Override
    public boolean isDated() {
        return false;
    }

    @Override
    public boolean isUploadAwaitedSince(long millis) {
        return PreviousMembers.isUploadingSince(session, env.nowMillis() - millis);
    }

    private boolean isPeerRestoring() {
        return session.heard().status() instanceof PeerStatus status
                ? status.state() == ReplicaState.RESTORING
                : session.heard().announcement().restoring();
    }

    /** A train may be bringing writes that the peer once held. Only those that were linked as it asked are waited for. */
    private void reviewUploads() {
        askedMillis = isPeerRestoring() || !askings.isEmpty() ? Math.min(askedMillis, env.nowMillis()) : NEVER;
        awaitsUploads = env.isDepot() && askedMillis != NEVER && members.isAnyOtherUploading(session, askedMillis);
    }

    /** From a train it says that the train keeps up with a depot. From a depot, that no depot in reach is sound. */
    private int radiusFor(Report report) {
        if (!env.isDepot()) {
            return report.state() != ReplicaState.RESTORING
                            && env.settings().peers().isEmpty()
                    ? 1
                    : 0;
        }
        return tracker.withholdsWord() && members.areAllDepotsRestoring() ? WHOLE_FLEET_RADIUS : 0;
    }

    /** A train keeps its depot's list of depots, for one that has lost its disk. */
    private void tellDepots() {
        if (env.isDepot() ? !session.isDepot() && memory.own().isLevel() : isPeerRestoring()) {
            List<String> depots = memory.roster().depotNames().stream()
                    .limit(Membership.MOST_DEPOTS)
                    .toList();
            if (!depots.equals(toldDepots)) {
                toldDepots = depots;
                session.link().send(new Fellows(depots));
            }
        }
    }

    /** Only the peer may know that a holder has been retired. */
    private void tellAwaited() {
        List<Run> awaited = memory.backlogs().all().stream()
                .filter(target -> session.isDepot() && !members.isLinked(target.holder()))
                .map(this::runOf)
                .limit(Awaiting.MOST_RUNS)
                .toList();
        if (!awaited.equals(toldAwaited)) {
            toldAwaited = awaited;
            session.link().send(new Awaiting(awaited));
        }
    }

    /**
     * A train's depot lets it off only when it is owed nothing itself. A depot's peer may reach the holder through this very depot,
     * and know of no lag, so it is asked only whether that run has ended.
     */
    private Run runOf(Target target) {
        return new Run(target.holder(), env.isDepot() ? target.run() : Run.ANY);
    }

    /** Another run must have been in reach for as long as a dead link can seem alive, or it might be the earlier of the two. */
    private void letOff() {
        long nowMillis = env.nowMillis();
        awaitedByPeer.replaceAll((run, since) -> members.isReplaced(run) ? Math.min(since, nowMillis) : NEVER);
        List<Run> over = awaitedByPeer.keySet().stream()
                .filter(run -> env.isDepot())
                .filter(run -> memory.roster().isRetired(run.name())
                        || (!withholdsWord()
                                && (!run.isNamed() || !memory.backlogs().isAnyHeldBy(run.name()))
                                && awaitedByPeer.getOrDefault(run, NEVER) <= nowMillis - Heartbeat.SILENCE_MILLIS))
                .toList();
        if (!over.isEmpty()) {
            // Whatever is left of those writes is here, and the peer now waits for this depot instead.
            session.told().sendMap(true);
            over.forEach(run -> session.link().send(new LetOff(run)));
            over.forEach(awaitedByPeer::remove);
        }
    }
}
