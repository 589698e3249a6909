package tideline.sync.state;

import java.util.function.Supplier;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/**
 * One thing that a replica is waiting for. From {@code fromMillis} on, its state is no better than {@code state}.
 *
 * @param words called on any thread, and only if somebody asks
 */
record Pending(ReplicaState state, long fromMillis, Supplier<Wait> words) {
    static final long ALREADY = Long.MIN_VALUE;

    static Pending restoring(Supplier<Wait> words) {
        return new Pending(ReplicaState.RESTORING, ALREADY, words);
    }

    static Pending behind(long fromMillis, Supplier<Wait> words) {
        return new Pending(ReplicaState.CATCHING_UP, fromMillis, words);
    }
}
