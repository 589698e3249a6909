package tideline.sync.topology;

import java.util.List;
import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.scrub.Scrubber;
import tideline.sync.state.Handover;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Peer;
import tideline.sync.wire.Upstream;

/** Says which linked peers hold copies of this replica's writes, before it stops or gives up a copy of its own. */
public final class LinkedCopies implements Scrubber.Peers {
    private final Environment env;
    private final LinkTable table;
    private final LinkedSurroundings around;

    LinkedCopies(Environment env, LinkTable table, LinkedSurroundings around) {
        this.env = env;
        this.table = table;
        this.around = around;
    }

    /** Depots send each other their maps all the time. Between a depot and a train, it is the stream that tells. */
    public Handover.Elsewhere heldElsewhere() {
        List<Session> keepers = keepers();
        CausalContext held = env.causalContext(ClockMap.EMPTY);
        keepers.stream()
                .filter(Session::isDepot)
                .forEach(depot -> held.add(
                        depot.link().isScoped()
                                ? depot.loggedByPeer()
                                        .union(depot.outbound()
                                                .peerCustody()
                                                .kept()
                                                .lastTags())
                                : depot.loggedByPeer()));
        return new Handover.Elsewhere(
                held,
                keepers.stream()
                        .mapToLong(session -> session.outbound().confirmedThrough())
                        .max()
                        .orElse(-1));
    }

    /** Whether a peer that could keep this replica's writes is being heard. */
    public boolean canHandOver() {
        return keepers().stream().anyMatch(session -> session.link().isAnswering());
    }

    /**
     * For deleting the only copy here of some writes. Returns all that is held by each peer which holds them, and has just
     * read its whole store. Other holders are asked to, since they may have a bad block that they have yet to meet.
     */
    public List<CausalContext> checkHolders(ClockMap writes) {
        List<Session> holders = refillers().stream()
                .filter(session ->
                        session.seemsToHaveSoundStore() && session.heldByPeer().covers(writes))
                .toList();
        holders.forEach(session -> session.storeCheck().askIfDue());
        return holders.stream()
                .filter(session -> session.storeCheck().hasPassed())
                .map(Session::heldByPeer)
                .toList();
    }

    /** A train and its depot exchange maps only when they meet. After that, it is the stream that tells. */
    @Override
    public boolean holdCutoff(Predicate<Peer> counts) {
        long soundFrom = env.log().soundFrom();
        List<Session> sessions = refillers().stream()
                .filter(session -> counts.test(session.link()))
                .toList();
        List<CausalContext> held = sessions.stream().map(Session::heldByPeer).toList();
        return sessions.stream().anyMatch(session -> session.outbound().isConfirmedThrough(soundFrom))
                || env.log().servable().oldest().heads().stream()
                        .allMatch(head -> held.stream().anyMatch(each -> each.covers(head)));
    }

    @Override
    public List<Peer> all() {
        return table.sessions().stream().<Peer>map(Session::link).toList();
    }

    @Override
    public List<Peer> depots() {
        return table.depots().stream().<Peer>map(Session::link).toList();
    }

    /** The peers whose disks may stand in for this one: other depots, or if there are none, any train. */
    private List<Session> keepers() {
        return (around.isOnlyDepot() ? table.sessions() : table.depots())
                .stream()
                        .filter(session -> !session.isSuperseded()
                                && !session.hasUnsoundStore()
                                && !session.link().hasOnlyCover())
                        .toList();
    }

    /** A train that lists no depot has its snapshots from its parent. */
    private List<Session> refillers() {
        return table.sessions().stream()
                .filter(session -> !session.link().isNeighbour()
                        || (env.settings().peers().isEmpty() && session.isWanted() && offersWayToDepot(session)))
                .toList();
    }

    /** Only such a neighbour is followed across a gap in its log. */
    private static boolean offersWayToDepot(Session session) {
        return session.neighbouring().peerPlace() instanceof TreePlace place
                && place.offered() instanceof Upstream upstream
                && upstream.reachesDepot();
    }
}
