package tideline.sync.topology;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.roster.PeerDepots;

/**
 * Decides whether to take a snapshot that a peer offers. An install raises a depot's cutoff, which forces a snapshot on each
 * of its trains in turn, so it first tries every hope of a delta.
 *
 * <p>Snapshots come from depots, because a train's unsettled writes travel as parcels, and its other writes are at two
 * depots. A train's snapshot is taken only by a neighbour that lists no depot, or if no depot has those writes any more.
 */
final class SnapshotAcceptance {
    /** A train can bring news from one depot a moment sooner than the links between depots do. */
    private static final long TRAIN_LEAD_MILLIS = 5_000;

    /** A depot that has just installed a snapshot has a cutoff above writes that are still on their way here. */
    private static final long DEPOT_LEAD_MILLIS = 5_000;

    private static final long REMEMBERED_MILLIS = 3_600_000;

    private final Environment env;
    private final Dialler dialler;
    private final PeerDepots depots;
    private long firstUpMillis;

    /** When each train was first turned down. Its link may never last as long as its wait. */
    private final Map<String, Long> firstOfferedMillis = new HashMap<>();

    SnapshotAcceptance(Environment env, Dialler dialler, PeerDepots depots) {
        this.env = env;
        this.dialler = dialler;
        this.depots = depots;
    }

    /** @param before the sessions that were up already */
    void onLinkUp(List<Session> before) {
        firstUpMillis = before.stream().anyMatch(Session::isDepot) ? firstUpMillis : env.nowMillis();
    }

    void onTimer(List<Session> sessions) {
        if (!firstOfferedMillis.isEmpty()) {
            firstOfferedMillis.values().removeIf(millis -> env.nowMillis() - millis > REMEMBERED_MILLIS);
            sessions.stream()
                    .filter(session -> session.inbound().isTakingDelta())
                    .forEach(session -> firstOfferedMillis.remove(session.link().name()));
        }
    }

    /** @param offeredMillis since when this peer has had nothing but a snapshot to offer */
    boolean accepts(Session offering, long offeredMillis, List<Session> sessions) {
        if (!env.isDepot()) {
            return offering.isDepot() || env.settings().peers().isEmpty();
        }
        List<Session> others = sessions.stream()
                .filter(other -> other != offering && other.isDepot())
                .toList();
        // A depot that this one does not list may be about to dial it.
        boolean areAllLinked =
                dialler.hasHeardFromAll() && depots.names().stream().allMatch(depots::isLinked);
        if (!areAllLinked && env.nowMillis() - firstUpMillis < DepotTree.GRAFT_MILLIS) {
            return false;
        }
        if (offering.isDepot()) {
            boolean mayBeOnTheirWay = !env.newest().isEmpty() && env.nowMillis() - offeredMillis < DEPOT_LEAD_MILLIS;
            return others.stream()
                    .filter(other -> !other.heard().announcement().needsSnapshot())
                    .noneMatch(other -> mayBeOnTheirWay || hasBacklog(other));
        }
        long waitedMillis =
                env.nowMillis() - firstOfferedMillis.merge(offering.link().name(), offeredMillis, Math::min);
        return (depots.areAllInReach() || offering.inbound().isLastResort())
                && (others.isEmpty() || waitedMillis >= TRAIN_LEAD_MILLIS)
                && others.stream().noneMatch(this::hasBacklog);
    }

    /** One that has failed is not waited for. Its store may be damaged, and only a train able to refill it. */
    private boolean hasBacklog(Session depot) {
        return !depot.inbound().hasFailed() && depot.heard().deadlines().overdueWrite(env.nowMillis()) != null;
    }
}
