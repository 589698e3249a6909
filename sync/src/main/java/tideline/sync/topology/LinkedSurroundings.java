package tideline.sync.topology;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.host.Environment;
import tideline.sync.link.HandshakeQueue;
import tideline.sync.link.Session;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.state.Handover;
import tideline.sync.state.Surroundings;
import tideline.sync.wire.Message.Awaiting.Run;

/**
 * Answers for the open links, the configured peers and the view of the fleet together.
 *
 * @param fleetTracker null on a train
 */
record LinkedSurroundings(
        Environment env,
        LinkTable table,
        HandshakeQueue handshakes,
        Dialler dialler,
        FleetMembership fleet,
        @Nullable FleetTracker fleetTracker)
        implements Surroundings {
    @Override
    public List<Session> linked() {
        return table.withoutNeighbours();
    }

    @Override
    public @Nullable Session onlySource() {
        return env.isDepot() || !env.settings().peers().isEmpty()
                ? null
                : neighbours().stream().filter(Session::isWanted).findFirst().orElse(null);
    }

    @Override
    public List<Session> neighbours() {
        return table.sessions().stream()
                .filter(session -> session.link().isNeighbour())
                .toList();
    }

    @Override
    public boolean hasUnfinishedHandshakes() {
        return handshakes.hasUnfinished();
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
    public boolean isLinked(String name) {
        return table.isUp(name);
    }

    @Override
    public boolean lacksSoundFellow(LinkedPeer depot) {
        return fleetTracker != null
                && fleetTracker.lacksSoundFellow(depot.holder().instance());
    }

    @Override
    public List<String> depotsInView() {
        return fleetTracker == null ? List.of() : fleetTracker.depots().all();
    }

    @Override
    public List<String> expectedDepots(List<String> known) {
        return fleetTracker == null ? List.of() : fleetTracker.depots().expected(known);
    }

    @Override
    public boolean hasRunBefore() {
        return fleetTracker != null && fleetTracker.depots().hasRunBefore();
    }

    @Override
    public boolean awaitsReports() {
        return fleetTracker != null && fleetTracker.awaitsReports();
    }

    @Override
    public List<String> depotsInReach() {
        Set<String> names = new TreeSet<>(
                fleetTracker == null ? List.of() : fleetTracker.depots().inReach());
        linked().stream()
                .filter(Session::isDepot)
                .forEach(depot -> names.add(depot.link().name()));
        return List.copyOf(names);
    }

    @Override
    public boolean isRetired(String name) {
        return fleetTracker != null && fleetTracker.isRetired(name) && !isLinked(name);
    }

    @Override
    public boolean isNoLongerDepot(String name) {
        return fleetTracker != null
                && fleetTracker.isNoLongerDepot(name)
                && linked().stream()
                        .noneMatch(session ->
                                session.isDepot() && session.link().name().equals(name));
    }

    private boolean isExpected(String peer) {
        boolean wasDepot =
                fleet.contacts().stream().anyMatch(contact -> contact.name().equals(peer));
        return !(wasDepot ? isNoLongerDepot(peer) : isRetired(peer));
    }

    /** Whether a retirement covers the run that this peer is waiting for. */
    boolean isRetired(Run run, Session waiting) {
        return isRetired(run.name())
                && fleetTracker != null
                && fleetTracker.retirementCovers(
                        run, env.nowMillis() - waiting.link().ageMillis());
    }

    boolean isListed(String name) {
        return dialler.peers(fleet::nameAt).anyMatch(name::equals);
    }

    /** Whether this is a depot, and knows of no other. */
    boolean isOnlyDepot(KnownDepots depots) {
        return env.isDepot() && !hasPeers() && !depots.hasFellows();
    }

    /** The peers whose disks may stand in for this one: other depots, or if there are none, any train. */
    List<Session> keepers(KnownDepots depots) {
        boolean takesTrains = isOnlyDepot(depots);
        return linked().stream()
                .filter(session -> !session.isSuperseded() && (takesTrains || session.isDepot()))
                .filter(session -> !session.hasUnsoundStore())
                .toList();
    }

    /** Depots send each other their maps all the time. Between a depot and a train, it is the stream that tells. */
    Handover.Elsewhere heldBy(List<Session> keepers) {
        CausalContext held = env.causalContext(ClockMap.EMPTY);
        keepers.stream()
                .filter(Session::isDepot)
                .forEach(depot -> held.add(depot.heard().announcement().newest()));
        return new Handover.Elsewhere(
                held,
                keepers.stream()
                        .mapToLong(session -> session.outbound().confirmedThrough())
                        .max()
                        .orElse(-1));
    }

    /** Whether that run has ended, and another of the same name is in reach. Only a new run can have lost writes. */
    boolean isReplaced(Run run) {
        List<Session> sessions = linked().stream()
                .filter(session -> session.link().name().equals(run.name()))
                .toList();
        if (sessions.isEmpty()) {
            return fleetTracker != null && fleetTracker.isReplaced(run.name(), run.instance());
        }
        return sessions.stream()
                .allMatch(session -> session.link().instance() != run.instance()
                        && (session.isDepot() || session.heard().isLevel(env.nowMillis())));
    }
}
