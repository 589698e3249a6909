package tideline.lab.rig.scenario;

import org.jspecify.annotations.Nullable;
import tideline.lab.fleet.Shape;

/**
 * One action on one replica.
 *
 * @param peer narrows an action on links to the link with this peer
 * @param shape what {@link Action#SHAPE} sets
 */
public record Step(
        long atMillis,
        Action action,
        String replica,
        @Nullable String peer,
        Shape shape) {
    static Step of(long atMillis, Action action, String replica) {
        return new Step(atMillis, action, replica, null, Shape.UNLIMITED);
    }

    /** Whether this step acts on the link between two replicas, in either order. */
    public boolean touchesLink(String one, String other) {
        return action.actsOnLinks() && (isFrom(one, other) || isFrom(other, one));
    }

    private boolean isFrom(String from, String to) {
        return replica.equals(from) && (peer == null || peer.equals(to));
    }
}
