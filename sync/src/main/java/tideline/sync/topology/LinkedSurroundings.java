package tideline.sync.topology;

import java.util.List;
import java.util.Set;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.state.Handover;
import tideline.sync.state.StateMemory;
import tideline.sync.state.Surroundings;

/** Answers for the open links and the configured peers together. */
record LinkedSurroundings(
        Environment env, LinkTable table, Dialler dialler, FleetMembership fleet, StateMemory memory, StreamTree tree)
        implements Surroundings {
    @Override
    public List<Session> linked() {
        return table.sessions();
    }

    @Override
    public List<Session> depots() {
        return table.depots();
    }

    @Override
    public boolean hasPeers() {
        return dialler.peers(fleet::nameAt).anyMatch(this::isExpected);
    }

    @Override
    public List<String> unansweredPeers() {
        return dialler.unanswered(fleet::nameAt).filter(this::isExpected).toList();
    }

    @Override
    public List<String> unrecordedPeers() {
        return dialler.peers(fleet::nameAt)
                .filter(peer -> !memory.roster().knows(peer))
                .toList();
    }

    @Override
    public List<String> addressesOfMembers() {
        return env.settings().peers().stream()
                .filter(address -> memory.roster().knows(fleet.nameAt(address)))
                .toList();
    }

    @Override
    public boolean isLinked(String name) {
        return table.isUp(name);
    }

    @Override
    public Set<Long> slowBootIds() {
        return tree.slowBootIds();
    }

    private boolean isExpected(String peer) {
        return !memory.roster().isNoLongerDepot(peer);
    }

    /** Whether this is a depot, and knows of no other. */
    boolean isOnlyDepot() {
        return env.isDepot() && !hasPeers() && memory.depots().isEmpty();
    }

    /** The peers whose disks may stand in for this one: other depots, or if there are none, any full train. */
    List<Session> keepers() {
        return (isOnlyDepot() ? linked() : depots())
                .stream()
                        .filter(session ->
                                !session.link().isScoped() && !session.isSuperseded() && !session.hasUnsoundStore())
                        .toList();
    }

    /** Depots send each other their maps all the time. Between a depot and a train, it is the stream that tells. */
    Handover.Elsewhere heldBy(List<Session> keepers) {
        ClockMap held = keepers.stream()
                .filter(Session::isDepot)
                .map(depot -> depot.heard().announcement().newest())
                .reduce(ClockMap.EMPTY, ClockMap::union);
        return new Handover.Elsewhere(
                env.causalContext(held),
                keepers.stream()
                        .mapToLong(session -> session.outbound().confirmedThrough())
                        .max()
                        .orElse(-1));
    }
}
