package tideline.sync.topology;

import java.util.List;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.state.StateMemory;
import tideline.sync.state.Surroundings;

/** Answers for the open links and the configured peers together. */
record LinkedSurroundings(Environment env, LinkTable table, Dialler dialler, FleetMembership fleet, StateMemory memory)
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
    public boolean isLinked(String name) {
        return table.isUp(name);
    }

    private boolean isExpected(String peer) {
        return !memory.roster().isNoLongerDepot(peer);
    }

    /** Whether this is a depot, and knows of no other. */
    boolean isOnlyDepot() {
        return env.isDepot() && !hasPeers() && memory.depots().isEmpty();
    }
}
