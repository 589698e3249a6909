package tideline.sync.state;

import java.util.HashSet;
import java.util.List;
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

    // What the last answer was worked out from. These seldom change, and comparing them is quick.
    private List<Long> linkedBootIds = List.of();
    private List<Set<Long>> heardByPeers = List.of();

    private boolean isWhole;

    FullMesh(long ownBootId) {
        this.ownBootId = ownBootId;
    }

    /** What a straggler says may be long out of date, and it counts as linked even while its link is down. */
    boolean isWhole(List<? extends LinkedPeer> depots, Stragglers stragglers) {
        List<Long> boots = Stream.concat(depots.stream().map(LinkedPeer::bootId), stragglers.boots())
                .toList();
        List<Set<Long>> heard = depots.stream()
                .filter(depot -> !stragglers.has(depot.bootId()))
                .map(depot -> depot.state().heardBootIds())
                .toList();
        if (!boots.equals(linkedBootIds) || !heard.equals(heardByPeers)) {
            Set<Long> firstHand = new HashSet<>(boots);
            firstHand.add(ownBootId);
            // A peer that names none, not even this one, has yet to say.
            isWhole = heard.stream().allMatch(some -> !some.isEmpty() && firstHand.containsAll(some));
        }
        linkedBootIds = boots;
        heardByPeers = heard;
        return isWhole;
    }
}
