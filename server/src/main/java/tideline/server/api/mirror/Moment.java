package tideline.server.api.mirror;

import java.util.List;
import tideline.clock.ClockMap;
import tideline.store.api.View;
import tideline.sync.model.ReplicaState;

/**
 * An instant that the replica showed, with all that a checkpoint says of it.
 *
 * @param step as {@link View#step}, which orders the moments of one run
 * @param state from just before the instant, since a later one could say {@code current} of older data
 */
record Moment(
        ClockMap map,
        long step,
        List<LastWrites.Hashed> ownWrites,
        ReplicaState state,
        long wallMillis,
        boolean isScoped) {
    static Moment of(View view, ReplicaState state, LastWrites lastWrites) {
        return new Moment(
                view.applied(),
                view.step(),
                lastWrites.ownIn(view.applied()),
                state,
                System.currentTimeMillis(),
                !view.scope().held().isAll());
    }
}
