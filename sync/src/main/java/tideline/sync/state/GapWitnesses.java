package tideline.sync.state;

import java.util.HashSet;
import java.util.Set;
import tideline.sync.host.Environment;

/**
 * Decides when a gap in a set-aside log is filled, though nothing says what it held. Another's write came there from a
 * replica that still has it. So the gap is filled once this one has caught up, since the damage, with all that it can
 * have come from. For a train without neighbours those are its depots. Any other must meet every writer.
 */
public final class GapWitnesses {
    private final Environment env;
    private final Set<String> met = new HashSet<>();
    private boolean isWanted;
    private boolean haveAllBeenMet;

    GapWitnesses(Environment env) {
        this.env = env;
    }

    public boolean haveAllBeenMet() {
        return haveAllBeenMet;
    }

    /** Whether this is a train that should seek out that depot. */
    public boolean awaitsDepot(String name) {
        return isWanted && hearsOnlyFromDepots() && !met.contains(name);
    }

    /** @param hasWaitingWrites whether intact writes lie behind such a gap */
    void tick(Surroundings around, boolean hasWaitingWrites) {
        isWanted = hasWaitingWrites && !haveAllBeenMet;
        if (!isWanted) {
            return;
        }
        around.linked().stream()
                .filter(peer -> peer.heard().deadlines().hasVouched())
                .forEach(peer -> met.add(peer.holder().name()));
        haveAllBeenMet = hearsOnlyFromDepots()
                ? met.containsAll(around.unansweredPeers())
                        && around.linked().stream()
                                .allMatch(peer -> met.contains(peer.holder().name()))
                : env.lineage().writers().stream()
                        .allMatch(name -> name.equals(env.name()) || met.contains(name) || around.isRetired(name));
    }

    private boolean hearsOnlyFromDepots() {
        return !env.isDepot() && !env.settings().hasNeighbours();
    }
}
