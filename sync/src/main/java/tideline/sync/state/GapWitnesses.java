package tideline.sync.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.roster.Roster;

/**
 * Decides when a gap in a set-aside log is filled, though nothing says what it held. Another's write came there from a
 * replica that still has it, unless that has lost its disk since. So the gap is filled once this one has caught up with
 * all that it can have come from. For a train without neighbours those are its depots. Any other must meet every writer.
 */
public final class GapWitnesses {
    private final Environment env;
    private final Roster roster;

    /** Those that it has caught up with since the damage, and when each one's own disk was last in doubt. */
    private final Map<String, Long> met = new HashMap<>();

    private List<String> awaited = List.of();

    GapWitnesses(Environment env, Roster roster) {
        this.roster = roster;
        this.env = env;
    }

    /** Whether this is a train that should seek out that depot. */
    public boolean awaitsDepot(String name) {
        return hearsOnlyFromDepots() && awaited.contains(name);
    }

    /** By name, or by address if none has answered there. */
    List<String> awaited() {
        return awaited;
    }

    /**
     * Returns whether the gap is filled.
     *
     * @param gapMillis when it was logged; empty if no intact writes lie behind such a gap
     */
    boolean tick(Surroundings around, OptionalLong gapMillis) {
        if (gapMillis.isEmpty()) {
            awaited = List.of();
            return false;
        }
        // What a peer says of its disk comes before its first heartbeat.
        around.linked().stream()
                .filter(peer -> (env.isDepot() || peer.isDepot())
                        && peer.heard().heartbeat() != null
                        && peer.heard().deadlines().hasVouched())
                .forEach(peer -> met.putIfAbsent(peer.name(), peer.heard().doubtedWallMillis()));
        List<String> sources = sources(around).toList();
        awaited = sources.stream().filter(name -> !met.containsKey(name)).toList();
        return sources.stream().allMatch(name -> met.getOrDefault(name, Long.MAX_VALUE) <= gapMillis.getAsLong());
    }

    private Stream<String> sources(Surroundings around) {
        return hearsOnlyFromDepots()
                ? Stream.concat(
                        around.unansweredPeers().stream(),
                        around.linked().stream().map(peer -> peer.name()))
                : env.lineage().writers().stream().filter(name -> !name.equals(env.name()) && !roster.isRetired(name));
    }

    private boolean hearsOnlyFromDepots() {
        return !env.isDepot() && !env.settings().hasNeighbours();
    }
}
