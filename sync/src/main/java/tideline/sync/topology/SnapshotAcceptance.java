package tideline.sync.topology;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.KnownDepots;

/**
 * Decides whether a depot takes a snapshot that a peer offers. An install raises its cutoff, which forces a snapshot on
 * each of its trains in turn, so it first tries every hope of a delta.
 */
final class SnapshotAcceptance {
    /** A train can bring news from one depot a moment sooner than the links between depots do. */
    private static final long TRAIN_LEAD_MILLIS = 5_000;

    /** The longest that trains, whose links may be very slow, keep a depot from taking a fellow's snapshot. */
    private static final long TRAINS_FIRST_MILLIS = 30_000;

    /** The longest that an absent fellow keeps a depot from taking what may be a train's only copies, with a retry to spare. */
    private static final long ABSENT_FELLOW_MILLIS = 25_000;

    private static final long CHILD_LEAVES_MILLIS = 10_000;
    private static final long REMEMBERED_MILLIS = 3_600_000;

    private final Environment env;
    private final Dialler dialler;
    private final Dialler neighbourDialler;
    private final FleetMembership fleet;
    private final KnownDepots depots;
    private final long startedMillis;
    private long firstUpMillis;
    private long installedMillis = Long.MIN_VALUE;

    /** When each train was first turned down for an absent fellow's sake. Its link may never last as long as that wait. */
    private final Map<String, Long> firstOfferedMillis = new HashMap<>();

    SnapshotAcceptance(
            Environment env, Dialler dialler, Dialler neighbourDialler, FleetMembership fleet, KnownDepots depots) {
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
    }

    /** @param offeredMillis since when this peer has had nothing but a snapshot to offer */
    boolean accepts(Session offering, long offeredMillis, List<Session> sessions, boolean restoring) {
        long nowMillis = env.nowMillis();
        if (!env.isDepot()) {
            return !offering.link().isNeighbour()
                    || env.settings().peers().isEmpty()
                    || isOnlyWayOutFor(offering, offeredMillis);
        }
        List<Session> fellows = sessions.stream()
                .filter(other -> other != offering && other.isDepot())
                .toList();
        if (!offering.isDepot() && !restoring) {
            boolean mayBeOnItsWay = !fellows.isEmpty() && nowMillis - offeredMillis < TRAIN_LEAD_MILLIS;
            if (mayBeOnItsWay || (awaitsAFellow() && !hasWaitedEnough(offering, offeredMillis))) {
                return false;
            }
        }
        if (offering.isDepot()
                && nowMillis - offeredMillis < TRAINS_FIRST_MILLIS
                && sessions.stream().anyMatch(other -> goesFirst(other, sessions, restoring))) {
            return false;
        }
        boolean awaitsOnlyDeltas = offering.isDepot() || hasOutlivedInstall(offeredMillis);
        boolean othersMayYetAnswer = !dialler.hasHeardFromAll() && nowMillis - firstUpMillis < DepotTree.GRAFT_MILLIS;
        return !othersMayYetAnswer
                && fellows.stream()
                        .filter(other -> !awaitsOnlyDeltas
                                || !other.heard().announcement().needsSnapshot())
                        .noneMatch(other -> other.heard().deadlines().overdueWrite(nowMillis) != null);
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

    /**
     * A child that has a depot of its own goes there once deltas will not do, so one that stays has none. A snapshot can do
     * more harm than a delta, so it must be a neighbour that the settings name.
     */
    private boolean isOnlyWayOutFor(Session neighbour, long offeredMillis) {
        return NeighbourTree.isChild(neighbour, env.name())
                && neighbourDialler.hasReachedAt(
                        neighbour.link().name(), env.settings().neighbours())
                && env.nowMillis() - offeredMillis >= CHILD_LEAVES_MILLIS;
    }

    private boolean hasWaitedEnough(Session train, long offeredMillis) {
        long nowMillis = env.nowMillis();
        firstOfferedMillis.values().removeIf(millis -> nowMillis - millis > REMEMBERED_MILLIS);
        long sinceMillis = firstOfferedMillis.merge(train.link().name(), offeredMillis, Math::min);
        return nowMillis - sinceMillis >= ABSENT_FELLOW_MILLIS;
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
        return depots.isAnyAbsent() || (dialler.hasUnmetPeer(fleet.contacts()) && startedMillis > sinceMillis);
    }
}
