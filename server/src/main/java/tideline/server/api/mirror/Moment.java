package tideline.server.api.mirror;

import tideline.clock.ClockMap;
import tideline.store.api.View;
import tideline.sync.model.ReplicaState;

/**
 * An instant that the replica showed, with all that a checkpoint says of it.
 *
 * @param step as {@link View#step}, which orders the moments of one run
 * @param state from just before the instant, since a later one could say {@code current} of older data
 */
record Moment(ClockMap map, long step, long issuer, HeadWrites.Hashes hashes, ReplicaState state, long wallMillis) {
    static Moment of(View view, ReplicaState state, HeadWrites headWrites) {
        return new Moment(
                view.applied(),
                view.step(),
                headWrites.issuer(),
                headWrites.ofShown(view.applied()),
                state,
                System.currentTimeMillis());
    }
}
