package tideline.sync.topology;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.roster.PeerDepots;
import tideline.sync.wire.Message.Heartbeat;

/**
 * Decides whether a depot takes a snapshot that a peer offers. An install raises its cutoff, which forces a snapshot on
 * each of its trains in turn, so it first tries every hope of a delta.
 */
final class SnapshotAcceptance {
    /** A train can bring news from one depot a moment sooner than the links between depots do. */
    private static final long TRAIN_LEAD_MILLIS = 5_000;

    /** The longest that trains, whose links may be very slow, keep a depot from taking a fellow's snapshot. */
    private static final long TRAINS_FIRST_MILLIS = 30_000;

    /** The longest that a fellow keeps a depot from taking what may be a train's only copies, with a retry to spare. */
    private static final long ONLY_COPIES_MILLIS = 25_000;

    /** Before that, the train is asked to look for a depot that can take them as a delta. */
    private static final long INVITE_MILLIS = 10_000;

    private static final long CHILD_LEAVES_MILLIS = 10_000;
    private static final long REMEMBERED_MILLIS = 3_600_000;

    private final Environment env;
    private final Dialler dialler;
    private final Dialler neighbourDialler;
    private final FleetMembership fleet;
    private final PeerDepots depots;
    private final TrainsTurn turn;
    private final long startedMillis;
    private long firstUpMillis;
    private long installedMillis = Long.MIN_VALUE;

    /** When each train was first turned down for a fellow's sake. Its link may never last as long as that wait. */
    private final Map<String, Long> firstOfferedMillis = new HashMap<>();

    private final Set<Session> invited = new HashSet<>();

    SnapshotAcceptance(
            Environment env,
            Dialler dialler,
            Dialler neighbourDialler,
            FleetMembership fleet,
            PeerDepots depots,
            TrainsTurn turn) {
        this.turn = turn;
        this.fleet = fleet;
        this.env = env;
        this.dialler = dialler;
        this.neighbourDialler = neighbourDialler;
        this.depots = depots;
        startedMillis = env.nowMillis();
    }

    /** @param before the sessions that were up already */
    void onLinkUp(List<Session> before) {
        firstUpMillis = before.stream().anyMatch(Session::isDepot) ? firstUpMillis : env.nowMillis();
    }

    void onInstalled() {
        installedMillis = env.nowMillis();
        turn.onInstalled();
    }

    /** @param offeredMillis since when this peer has had nothing but a snapshot to offer */
    boolean accepts(Session offering, long offeredMillis, List<Session> sessions, boolean restoring) {
        long nowMillis = env.nowMillis();
        if (!env.isDepot()) {
            return !offering.link().isNeighbour()
                    || env.settings().peers().isEmpty()
                    || isOnlyWayOutFor(offering, offeredMillis, sessions);
        }
        if (turn.isOn()) {
            return turn.isOf(offering);
        }
        List<Session> fellows = sessions.stream()
                .filter(other -> other != offering && other.isDepot())
                .toList();
        if (!offering.isDepot() && !restoring) {
            boolean mayBeOnItsWay = !fellows.isEmpty() && turnedDownMillis(offering, offeredMillis) < TRAIN_LEAD_MILLIS;
            if (mayBeOnItsWay || (awaitsAFellow() && turnedDownMillis(offering, offeredMillis) < ONLY_COPIES_MILLIS)) {
                return false;
            }
        }
        if (offering.isDepot()
                && nowMillis - offeredMillis < TRAINS_FIRST_MILLIS
                && sessions.stream().anyMatch(other -> goesFirst(other, sessions, restoring))) {
            return false;
        }
        if (isOverdue(offering, sessions, restoring)) {
            return true;
        }
        boolean awaitsOnlyDeltas = offering.isDepot() || hasOutlivedInstall(offeredMillis);
        boolean othersMayYetAnswer = !dialler.hasHeardFromAll() && nowMillis - firstUpMillis < DepotTree.GRAFT_MILLIS;
        return !othersMayYetAnswer
                && fellows.stream()
                        .filter(other -> !awaitsOnlyDeltas
                                || !other.heard().announcement().needsSnapshot())
                        .noneMatch(this::owesBacklog);
    }

    /** Whether this is a train that may have only copies, and has waited for as long as it should for a fellow's backlog. */
    boolean isOverdue(Session offering, List<Session> sessions, boolean restoring) {
        return turn.isOf(offering)
                || (!restoring
                        && waitedMillis(offering, sessions) >= ONLY_COPIES_MILLIS
                        && sessions.stream().noneMatch(SnapshotAcceptance::isFellowsSnapshot));
    }

    void tick(List<Session> sessions, boolean restoring) {
        turn.tick(sessions);
        for (Session session : sessions) {
            if (session.inbound().isTakingDelta()) {
                firstOfferedMillis.remove(session.link().name());
            }
            boolean isWaiting =
                    !restoring && !session.inbound().holdsPermit() && waitedMillis(session, sessions) >= INVITE_MILLIS;
            if (isWaiting ? invited.add(session) : invited.remove(session)) {
                session.outbound().tellIfStuck(isWaiting);
            }
            if (isWaiting && waitedMillis(session, sessions) >= ONLY_COPIES_MILLIS) {
                sessions.stream()
                        .filter(SnapshotAcceptance::isFellowsSnapshot)
                        .findFirst()
                        .ifPresent(fellow -> turn.consider(session, fellow));
                sessions.stream()
                        .filter(other -> turn.isOf(other) && other.inbound().holdsPermit())
                        .findFirst()
                        .ifPresent(holder -> turn.considerInterrupting(session, holder));
            }
        }
        invited.retainAll(sessions);
    }

    /** For how long a fellow's backlog has kept out what only this train may have. */
    private long waitedMillis(Session train, List<Session> sessions) {
        if (!env.isDepot() || train.isDepot() || !(train.inbound().snapshotOfferedMillis() instanceof Long offered)) {
            return 0;
        }
        List<Session> fellows = sessions.stream().filter(Session::isDepot).toList();
        boolean awaitsATurn = turn.isOn() && !turn.isOf(train);
        if (!awaitsATurn
                && fellows.stream()
                        .noneMatch(fellow -> (fellow.inbound().isTakingDelta()
                                        || fellow.inbound().holdsPermit())
                                && owesBacklog(fellow))) {
            return 0;
        }
        // Clocks that are unknown here may hide that a fellow has it all. A snapshot is then taken without need.
        CausalContext elsewhere = env.causalContext(env.newest());
        fellows.forEach(fellow -> elsewhere.add(fellow.heard().announcement().newest()));
        boolean hasUnsent = train.heard().heartbeat() instanceof Heartbeat beat && beat.unsentWrites() > 0;
        return hasUnsent || !elsewhere.covers(train.heard().announcement().newest())
                ? turnedDownMillis(train, offered)
                : 0;
    }

    /** Only one can be staged, so a train's needs a {@link TrainsTurn}. */
    private static boolean isFellowsSnapshot(Session session) {
        return session.isDepot()
                && session.inbound().holdsPermit()
                && !session.inbound().isTakingDelta()
                && !session.inbound().hasFailed();
    }

    /** One that has failed is not waited for. Its store may be damaged, and only a train able to refill it. */
    private boolean owesBacklog(Session fellow) {
        return !fellow.inbound().hasFailed() && fellow.heard().deadlines().overdueWrite(env.nowMillis()) != null;
    }

    /**
     * A train that still offers only a snapshot after an install probably holds the only copies. Those set off another
     * round of snapshots whenever they come in, so they do not wait for the rounds among the depots to end.
     */
    private boolean goesFirst(Session session, List<Session> sessions, boolean restoring) {
        return !session.isDepot()
                && session.isStreaming()
                && session.inbound().snapshotOfferedMillis() instanceof Long offeredMillis
                && hasOutlivedInstall(offeredMillis)
                && accepts(session, offeredMillis, sessions, restoring);
    }

    /** On a train that lists a depot, any neighbour that its settings do not name. */
    boolean isStranger(String caller) {
        return !env.isDepot()
                && !env.settings().peers().isEmpty()
                && !neighbourDialler.hasReachedAt(caller, env.settings().neighbours());
    }

    /**
     * A child that has a depot of its own goes there once deltas will not do, so one that stays has none. A stranger's
     * snapshot is installed only if a depot has all that it could erase, so without one there is no point in fetching it.
     */
    private boolean isOnlyWayOutFor(Session neighbour, long offeredMillis, List<Session> sessions) {
        return NeighbourTree.isChild(neighbour, env.name())
                && env.nowMillis() - offeredMillis >= CHILD_LEAVES_MILLIS
                && (!isStranger(neighbour.link().name())
                        || sessions.stream()
                                .anyMatch(
                                        other -> other.isDepot() && other.link().isAnswering()));
    }

    private long turnedDownMillis(Session train, long offeredMillis) {
        long nowMillis = env.nowMillis();
        firstOfferedMillis.values().removeIf(millis -> nowMillis - millis > REMEMBERED_MILLIS);
        long sinceMillis = firstOfferedMillis.merge(train.link().name(), offeredMillis, Math::min);
        return nowMillis - sinceMillis;
    }

    private boolean hasOutlivedInstall(long offeredMillis) {
        return offeredMillis < installedMillis;
    }

    /**
     * A train that had a compacted transfer at a depot beyond a partition can pass those writes on only as a snapshot.
     * That depot will give them as a delta, if it is back soon.
     */
    private boolean awaitsAFellow() {
        long sinceMillis = env.nowMillis() - env.log().limits().retentionMillis();
        return !depots.areAllInReach() || (dialler.hasUnmetPeer(fleet.contacts()) && startedMillis > sinceMillis);
    }
}
