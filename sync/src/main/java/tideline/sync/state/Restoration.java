package tideline.sync.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.commit.Salvager;
import tideline.sync.host.Environment;
import tideline.sync.metadata.Claim;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.metadata.SavedGaps.Doubt;
import tideline.sync.model.ReplicaState;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.PeerStatus;

/**
 * Decides when restoring ends. The replica must hold all that it knows itself to lack, be level with its links, and have
 * somebody's <em>word</em> that there is no more. That is a sound depot's. A depot with none in reach may take a sound
 * train's, or an operator's that the fleet is new, or that of its own salvaged log. A train that lists no depot has it
 * {@linkplain RelayedWord from its neighbours}. A depot that has run before also {@linkplain #awaitedDepots waits for all the others}.
 */
final class Restoration {
    /** No chain of depots is longer, so by this radius every reachable depot has been counted. */
    private static final int WHOLE_FLEET_RADIUS = 64;

    private final Environment env;
    private final KnownGaps gaps;
    private final FleetMembership fleet;
    private final KnownDepots depots;
    private final Salvager salvager;
    private final long startedMillis;
    private final RelayedWord relayed;

    /** When each of the {@link #awaitedTrains} was last linked. */
    private final Map<String, Long> awaitedMillis = new TreeMap<>();

    private int radius;
    private boolean hasCaughtUp;

    /** Whether this train can pass a depot's word on to its neighbours, though it is not current. */
    private boolean isAsGoodAsCurrent;

    /** Whether this run founded the fleet, and has met no sound peer since. Nobody else could then end its restoring. */
    private boolean isOnlyFounder;

    /** Whether this run has been linked to other depots at a time when all of them were restoring. */
    private boolean hasSeenNewFleet;

    private long depotsWordMillis = CatchUpDeadlines.NEVER;

    /** When it first lacked nothing but the wait for others to link. */
    private long firstWordMillis = CatchUpDeadlines.NEVER;

    Restoration(Environment env, KnownGaps gaps, FleetMembership fleet, KnownDepots depots, Salvager salvager) {
        this.env = env;
        this.gaps = gaps;
        this.fleet = fleet;
        this.depots = depots;
        this.salvager = salvager;
        startedMillis = env.nowMillis();
        relayed = new RelayedWord(env.host().random());
    }

    boolean isKeepingUpByRelay() {
        return relayed.hasKeptUp();
    }

    /** See {@link PeerStatus#newFleetRadius}. */
    int radius() {
        return env.isDepot() ? radius : isAsGoodAsCurrent ? 1 : relayed.hops();
    }

    /** See {@link RelayedWord#asking}. */
    @Nullable
    Long asking() {
        return relayed.asking();
    }

    /** Whether it has had all that its links will bring, though it may still lack writes that it knows of. */
    boolean hasCaughtUp() {
        return hasCaughtUp || !gaps.needsRestoring();
    }

    /**
     * Whether a train that links now is waited for only while it stays. Some train is always entering a tunnel in the
     * middle of an upload, so a replica that waited for each to come back would never be done.
     */
    boolean isLatecomer() {
        return depotsWordMillis <= env.nowMillis() - Heartbeat.REDIAL_MILLIS;
    }

    /** @param isRestoring what the replica is telling its peers */
    void review(Surroundings around, boolean isRestoring) {
        relayed.review(around.onlySource(), gaps.needsRestoring(), env.nowMillis());
        isAsGoodAsCurrent = env.settings().hasNeighbours()
                && !isRestoring
                && around.linked().stream().anyMatch(peer -> peer.heard().isOnlyBehindRestoringFellow())
                && gaps.open().isEmpty();
        isOnlyFounder = isOnlyFounder && around.linked().stream().noneMatch(Restoration::isSound);
        if (!isRestoring && !gaps.needsRestoring()) {
            radius = 0;
            hasCaughtUp = false;
            depotsWordMillis = CatchUpDeadlines.NEVER;
            firstWordMillis = CatchUpDeadlines.NEVER;
            return;
        }
        noteAwaitedTrains(around);
        List<? extends LinkedPeer> linked = around.linked();
        boolean hasHeardFromAll = env.isDepot() && around.unansweredPeers().isEmpty();
        // A depot that knows of writes which it has lost knows that the fleet is not new. A train may bring them back.
        radius = hasHeardFromAll && !knowsOfLoss() ? radiusAmong(linked) : 0;
        if (gaps.doubt() == Doubt.DAMAGED && !gaps.mayBeOld() && salvager.hasRefilledTheStore() && !knowsOfLoss()) {
            // No depot's word may be had for days, and the replica answered without one before it gave up its store.
            gaps.endRestoring();
        }
        hasSeenNewFleet |= radius > 0 && linked.stream().anyMatch(LinkedPeer::isDepot);
        boolean isFounding = radius == WHOLE_FLEET_RADIUS && mayFound();
        boolean isAnyAwaited =
                !isFounding && (around.awaitsReports() || !awaitedDepots(around).isEmpty());
        if (isAnyAwaited) {
            depotsWordMillis = CatchUpDeadlines.NEVER;
            // What the last of them brings needs as long to show as what a peer that dials late does.
            firstWordMillis = CatchUpDeadlines.NEVER;
        }
        if (!gaps.needsRestoring() || !linked.stream().allMatch(this::isLevel)) {
            return;
        }
        boolean hasDepotsWord = linked.stream().anyMatch(peer -> takesWordOf(peer, around)) || relayed.isGiven();
        hasCaughtUp |= hasDepotsWord || (hasHeardFromAll && radiusAmong(linked) > 0);
        depotsWordMillis =
                hasDepotsWord && !isAnyAwaited ? Math.min(depotsWordMillis, env.nowMillis()) : depotsWordMillis;
        boolean sparesTrains = hasDepotsWord && !mayHaveLostWrites(around);
        // A relayed lag holds restoring up only while it is for a linked depot, and then it is not level.
        boolean holdsAll = gaps.open().stream()
                .allMatch(claim -> claim.kind() == Claim.Kind.RELAYED
                        || (claim.kind() == Claim.Kind.TRAINS_BACKLOG && sparesTrains));
        boolean hasWord = hasDepotsWord || (radius == WHOLE_FLEET_RADIUS && mayDoWithoutDepot(around));
        if (holdsAll && hasWord && !isAnyAwaited && haveOthersHadTimeToLink() && awaitedMillis.isEmpty()) {
            if (!hasDepotsWord) {
                fleet.found();
                isOnlyFounder |= gaps.mayFound();
            }
            gaps.endRestoring();
        }
    }

    void giveUp() {
        if (env.isDepot()) {
            fleet.found();
        }
        gaps.giveUp();
    }

    /** Whether damage has left a gap that has yet to be filled, whether or not its writes can be named. */
    boolean knowsOfLoss() {
        return (gaps.doubt() != Doubt.NONE && !salvager.isComplete())
                || gaps.open().stream().anyMatch(claim -> claim.kind() == Claim.Kind.LOST);
    }

    /** The depots that its folder or a train has named, and which may be sound for all that it knows. */
    List<String> depotsOutOfReach(Surroundings around) {
        List<String> inReach = around.depotsInReach();
        return depots.names().stream().filter(name -> !inReach.contains(name)).toList();
    }

    /**
     * The depots that are out of reach, if this one may have lost writes. It may have handed those to any of them, unseen by
     * all the rest. A depot that is new has lost none, and is not held up by one that is dead.
     */
    List<String> awaitedDepots(Surroundings around) {
        if (!env.isDepot() || !mayHaveLostWrites(around)) {
            return List.of();
        }
        List<String> inReach = around.depotsInReach();
        // A link that died just before this run began is still being reported.
        boolean trustsReports = env.nowMillis() - startedMillis >= Heartbeat.REPORTED_SILENCE_MILLIS;
        return around.expectedDepots(depots.names()).stream()
                .filter(name -> !name.equals(env.name()))
                .filter(name -> !(trustsReports ? inReach.contains(name) : around.isLinked(name)))
                .toList();
    }

    /** {@link #depotsOutOfReach}, and any others in its view. */
    private List<String> allDepotsOutOfReach(Surroundings around) {
        List<String> inReach = around.depotsInReach();
        return Stream.concat(depots.names().stream(), around.depotsInView().stream())
                .filter(name -> !inReach.contains(name))
                .distinct()
                .toList();
    }

    /**
     * The depots that must be in reach before this one gives its word. A fellow that is restoring may have nothing to tell
     * it, so with no other it is as good as offline, and any that is away may have been given writes since.
     */
    List<String> awaitedBeforeGivingWord(Surroundings around) {
        boolean hasSoundFellow =
                around.linked().stream().anyMatch(peer -> peer.isDepot() && !peer.isSuperseded() && isSound(peer));
        return !env.isDepot() || hasSoundFellow ? List.of() : allDepotsOutOfReach(around);
    }

    /** The trains that had writes, as they linked, which have yet to come by any way. This disk may have held those too. */
    List<String> awaitedTrains() {
        return List.copyOf(awaitedMillis.keySet());
    }

    /** One counts for a moment after its link has ended, in case that was only reset. */
    private void noteAwaitedTrains(Surroundings around) {
        Stream.concat(around.linked().stream(), around.neighbours().stream())
                .filter(peer -> !peer.isDepot() && !peer.isSuperseded())
                .forEach(train -> {
                    if (!train.heard().hasDeliveredAny()) {
                        awaitedMillis.put(train.holder().name(), env.nowMillis());
                    } else {
                        awaitedMillis.remove(train.holder().name());
                    }
                });
        awaitedMillis.values().removeIf(millis -> env.nowMillis() - millis >= Heartbeat.REDIAL_MILLIS);
    }

    /** All the depots that this one lists or knows of, and cannot reach. By address, if none has answered there. */
    List<String> missingDepots(Surroundings around) {
        List<String> inReach = around.depotsInReach();
        return Stream.concat(
                        around.unansweredPeers().stream().filter(peer -> !inReach.contains(peer)),
                        allDepotsOutOfReach(around).stream())
                .distinct()
                .toList();
    }

    /** One with no sound fellow holds its word back for the depots that it knows of. But this one may know of more. */
    private boolean takesWordOf(LinkedPeer peer, Surroundings around) {
        return peer.isDepot()
                && peer.heard().hasGivenWord()
                && (!around.lacksSoundFellow(peer) || missingDepots(around).isEmpty());
    }

    /** Nothing tells a train whether it is new. */
    private boolean mayHaveLostWrites(Surroundings around) {
        return (gaps.mayBeOld() || knowsOfLoss()) && (!env.isDepot() || around.hasRunBefore());
    }

    private boolean mayFound() {
        return gaps.mayFound() || isOnlyFounder;
    }

    private boolean mayDoWithoutDepot(Surroundings around) {
        if (mayFound()) {
            return true;
        }
        return depotsOutOfReach(around).isEmpty()
                && (!gaps.mayBeOld()
                        || around.linked().stream()
                                .anyMatch(peer ->
                                        !peer.isDepot() && peer.heard().hasGivenWord() && peer.hasNamedDepots()));
    }

    /**
     * A depot that has just started, or whose links have just healed, can have somebody's word before its trains have dialled
     * again or its fellows have offered their reports, and a train before its neighbours have made it their parent. A new fleet is spared the wait.
     */
    private boolean haveOthersHadTimeToLink() {
        firstWordMillis = Math.min(firstWordMillis, env.nowMillis());
        boolean isFleetNew = (gaps.mayFound() || env.newest().isEmpty())
                && (!env.isDepot() || hasSeenNewFleet || radius == WHOLE_FLEET_RADIUS);
        return !(env.isDepot() || env.settings().hasNeighbours())
                || isFleetNew
                || env.nowMillis() - firstWordMillis >= Heartbeat.REDIAL_MILLIS;
    }

    private static boolean isSound(LinkedPeer peer) {
        return peer.heard().status() instanceof PeerStatus status && status.state() != ReplicaState.RESTORING;
    }

    private boolean isLevel(LinkedPeer peer) {
        return peer.heard().isLevel(env.nowMillis()) && !peer.heard().mayAwaitUploads();
    }

    /** One more than the least of its neighbours', and 0 if any of them has something to restore from. */
    private static int radiusAmong(List<? extends LinkedPeer> linked) {
        int radius = WHOLE_FLEET_RADIUS;
        for (LinkedPeer each : linked) {
            if (each.isDepot()) {
                if (!(each.heard().status() instanceof PeerStatus status) || status.state() != ReplicaState.RESTORING) {
                    return 0;
                }
                radius = Math.min(radius, status.newFleetRadius() + 1);
            }
        }
        return radius;
    }
}
