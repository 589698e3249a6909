package tideline.lab.rig.scenario;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkShape;

/**
 * One action on one replica.
 *
 * @param peer narrows an action on links to the link with this peer
 * @param inward what {@link Action#SHAPE} or {@link Action#SHARE} sets, towards the replica
 * @param outward the same, away from it
 * @param group all the replicas behind the link that {@link Action#SHARE} sets
 */
public record Step(
        long atMillis,
        Action action,
        String replica,
        @Nullable String peer,
        LinkShape inward,
        LinkShape outward,
        List<String> group) {
    static Step of(long atMillis, Action action, String replica) {
        return new Step(atMillis, action, replica, null, LinkShape.UNLIMITED, LinkShape.UNLIMITED, List.of());
    }

    /** Whether this step acts on the link between two replicas, in either order. */
    public boolean touchesLink(String one, String other) {
        return action.actsOnLinks() && (isFrom(one, other) || isFrom(other, one));
    }

    private boolean isFrom(String from, String to) {
        boolean isLocal = action == Action.SHARE && group.contains(to);
        // A train's radio is shaped, and not its links to its neighbours, unless one is named.
        isLocal |= action == Action.SHAPE
                && peer == null
                && Layout.role(from) == Role.TRAIN
                && Layout.role(to) == Role.TRAIN;
        return replica.equals(from) && !isLocal && (peer == null || peer.equals(to));
    }
}
