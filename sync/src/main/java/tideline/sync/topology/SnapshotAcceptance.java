package tideline.sync.topology;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.roster.PeerDepots;
import tideline.sync.state.Targets;

/**
 * Decides whether to take a snapshot that a peer offers. An install raises a depot's cutoff, which forces a snapshot on each
 * of its trains in turn, so it first tries every hope of a delta.
 *
 * <p>No hope lasts for ever. A depot for whose sake a snapshot is turned down is asked at once, and counts only until it has
 * failed. The other waits are short, and go on from one link to the next.
 *
 * <p>Snapshots come from depots, because a train's unsettled writes travel as parcels, and its other writes are at two
 * depots. A train's snapshot is taken only by a neighbour that lists no depot, or if no depot has those writes any more.
 */
final class SnapshotAcceptance {
    /** A train can bring news from one depot a moment sooner than the links between depots do. */
    private static final long TRAIN_LEAD_MILLIS = 5_000;

    /** A depot that has just installed a snapshot has a cutoff above writes that are still on their way here. */
    private static final long DEPOT_LEAD_MILLIS = 5_000;

    /** An offer is renewed every second, so this is several links' worth of waiting for other depots to dial. */
    private static final int MOST_REFUSALS_FOR_LINKS = 8;

    /** For a depot whose stream is wanted, but which cannot be sent a request. */
    private static final long UNASKED_MILLIS = 10_000;

    private static final long REMEMBERED_MILLIS = 3_600_000;

    /** One peer's offers since it last gave a delta. Its link may never last as long as the waits. */
    private static final class Offers {
        final long sinceMillis;
        int refusalsForLinks;

        /** The time of the offer after which the depots were once found to have nothing on its way. */
        long clearedOfferMillis = Long.MIN_VALUE;

        Offers(long sinceMillis) {
            this.sinceMillis = sinceMillis;
        }
    }

    private final Environment env;
    private final Dialler dialler;
    private final PeerDepots depots;
    private final Targets targets;
    private final StreamTree tree;
    private final Map<String, Offers> offersByName = new HashMap<>();
    private long firstUpMillis;

    SnapshotAcceptance(Environment env, Dialler dialler, PeerDepots depots, Targets targets, StreamTree tree) {
        this.targets = targets;
        this.env = env;
        this.dialler = dialler;
        this.depots = depots;
        this.tree = tree;
    }

    /** @param before the sessions that were up already */
    void onLinkUp(List<Session> before) {
        firstUpMillis = before.stream().anyMatch(Session::isDepot) ? firstUpMillis : env.nowMillis();
    }

    void onInstalled() {
        offersByName.clear();
    }

    void onTimer(List<Session> sessions) {
        if (!offersByName.isEmpty()) {
            offersByName.values().removeIf(offers -> env.nowMillis() - offers.sinceMillis > REMEMBERED_MILLIS);
            sessions.stream()
                    .filter(session -> session.inbound().isTakingDelta())
                    .forEach(session -> offersByName.remove(session.name()));
        }
    }

    /** @param offeredMillis since when this peer has had nothing but a snapshot to offer on this link */
    boolean accepts(Session offering, long offeredMillis, List<Session> sessions) {
        if (!env.isDepot()) {
            return offering.isDepot() || env.settings().peers().isEmpty();
        }
        Offers offers = offersByName.computeIfAbsent(offering.name(), _ -> new Offers(offeredMillis));
        if (mayBeAboutToLink() && offers.refusalsForLinks < MOST_REFUSALS_FOR_LINKS) {
            offers.refusalsForLinks++;
            return false;
        }
        long waitedMillis = env.nowMillis() - offers.sinceMillis;
        List<Session> others = sessions.stream()
                .filter(other -> other != offering && other.isDepot())
                .toList();
        if (offering.isDepot()) {
            List<Session> covering = others.stream()
                    .filter(other -> !other.heard().announcement().needsSnapshot())
                    .toList();
            return !awaitsBacklogOf(covering)
                    && (covering.isEmpty() || env.newest().isEmpty() || waitedMillis >= DEPOT_LEAD_MILLIS);
        }
        if (awaitsBacklogOf(others)) {
            return false;
        }
        // The train's writes were made before it came, so traffic that begins after a clear moment cannot be bringing
        // them.
        boolean isClear = offers.clearedOfferMillis == offeredMillis || !mayGetMoreFrom(others, offering);
        if (isClear && depots.areAllInReach() && env.nowMillis() - offeredMillis >= TRAIN_LEAD_MILLIS) {
            offers.clearedOfferMillis = offeredMillis;
        }
        return (offering.inbound().isLastResort() || (depots.areAllInReach() && isClear))
                && (others.isEmpty() || waitedMillis >= TRAIN_LEAD_MILLIS);
    }

    /**
     * Whether the depots may have writes that no linked one has been able to announce. A backlog further away may never come,
     * and only a full train could then supply it. But a scoped train has no snapshot to give, so nothing is lost by waiting,
     * and it must not be told that the depots have lost what one of them is known to hold.
     */
    private boolean mayGetMoreFrom(List<Session> others, Session train) {
        List<Session> sound =
                others.stream().filter(depot -> !depot.inbound().hasFailed()).toList();
        if (sound.stream().anyMatch(SnapshotAcceptance::isHeldUpByItsWrites)) {
            return true;
        }
        List<String> failed = others.stream()
                .filter(depot -> depot.inbound().hasFailed())
                .map(Session::name)
                .toList();
        return train.link().isScoped()
                && (sound.stream().anyMatch(depot -> depot.heard().sharedLag() != null)
                        || targets.all().stream().anyMatch(target -> !failed.contains(target.holder())));
    }

    /** This lasts only while bytes arrive. */
    private static boolean isHeldUpByItsWrites(Session depot) {
        return depot.isStreaming() && (depot.isInLongFrame() || depot.heard().isQueued(depot.heardMillis()));
    }

    /** A depot that this one does not list may be about to dial it. */
    private boolean mayBeAboutToLink() {
        return env.nowMillis() - firstUpMillis < DepotTree.GRAFT_MILLIS
                && !(dialler.hasHeardFromAll() && depots.names().stream().allMatch(depots::isLinked));
    }

    /** If any of them is worth the wait, this sees to it that one is being asked. */
    private boolean awaitsBacklogOf(List<Session> others) {
        List<Session> hopes = others.stream().filter(this::mayGiveBacklog).toList();
        if (!hopes.isEmpty() && hopes.stream().noneMatch(Session::isStreaming)) {
            tree.askOneOf(hopes);
        }
        return !hopes.isEmpty();
    }

    /** One that has failed is not waited for. Its store may be damaged, and only a train able to refill it. */
    private boolean mayGiveBacklog(Session depot) {
        return !depot.inbound().hasFailed()
                && depot.heard().deadlines().overdueWrite(env.nowMillis()) != null
                && depot.inbound().unaskedMillis() < UNASKED_MILLIS;
    }
}
