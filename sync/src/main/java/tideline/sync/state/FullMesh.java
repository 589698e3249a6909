package tideline.sync.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tideline.sync.state.Surroundings.LinkedPeer;

/**
 * Tells whether a depot has a link of its own to every depot that its peers hear. It then has no use for their lags, which
 * are second-hand news of those depots. In a large fleet, a lag that every depot passes on would go round long after its
 * writes had come.
 */
final class FullMesh {
    private final long ownBootId;

    private List<Long> linkedBootIds = List.of();
    private Set<Long> firstHand = Set.of();

    /** By each peer's boot, the last of its lists that named only those. Reading all lists for each new one would be cubic. */
    private final Map<Long, Set<Long>> checked = new HashMap<>();

    FullMesh(long ownBootId) {
        this.ownBootId = ownBootId;
    }

    /** What a straggler says may be long out of date, and it counts as linked even while its link is down. */
    boolean isWhole(List<? extends LinkedPeer> depots, Stragglers stragglers) {
        List<Long> boots = Stream.concat(depots.stream().map(LinkedPeer::bootId), stragglers.boots())
                .toList();
        if (!boots.equals(linkedBootIds)) {
            linkedBootIds = boots;
            firstHand = new HashSet<>(boots);
            firstHand.add(ownBootId);
            checked.clear();
        }
        return depots.stream().allMatch(depot -> stragglers.has(depot.bootId()) || hearsNoOther(depot));
    }

    private boolean hearsNoOther(LinkedPeer depot) {
        Set<Long> heard = depot.state().heardBootIds();
        // A peer that names none, not even this one, has yet to say.
        if (heard.isEmpty() || !(heard.equals(checked.get(depot.bootId())) || firstHand.containsAll(heard))) {
            return false;
        }
        checked.put(depot.bootId(), heard);
        return true;
    }
}
