package tideline.server.api.call;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import tideline.server.http.Problem;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;

/** Refuses a feature with 409 until the fleet has reached the feature level that it needs. Thread-safe. */
public final class FeatureGate {
    /** A new replica answers clients a moment before it has worked out the level, or heard of it. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MOST_NAMED = 10;

    private final BlockingReplica replica;
    private final int level;
    private final String feature;

    /** A level never falls. */
    private volatile boolean isOpen;

    /** @param feature a plural that starts a sentence, such as "Users" */
    public FeatureGate(BlockingReplica replica, int level, String feature) {
        this.replica = replica;
        this.level = level;
        this.feature = feature;
    }

    public void require() throws IOException {
        long startNanos = System.nanoTime();
        while (!isOpen) {
            ReplicaStatus status = replica.status();
            int reached = FeatureLevel.reached(replica.storage().outbox().root());
            if (reached >= level) {
                isOpen = true;
            } else if (status.featureLevelAwaits().isEmpty() && System.nanoTime() - startNanos < PATIENCE.toNanos()) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            } else if (status.state() == ReplicaState.RESTORING
                    && status.featureLevelAwaits().isEmpty()) {
                throw PartialAnswers.refusal(
                        replica, "so it has yet to learn the fleet's feature level, and nothing was saved.");
            } else {
                throw new Problem(
                        409,
                        "Nothing was saved. %s need feature level %d, and this replica is at level %d. %s"
                                .formatted(feature, level, reached, remedy(status.featureLevelAwaits())));
            }
        }
    }

    private static String remedy(List<String> awaited) {
        if (awaited.isEmpty()) {
            return "Let it catch up with a depot. There, `tideline fleet` names the members that the level awaits.";
        }
        String names = String.join(", ", awaited.subList(0, Math.min(MOST_NAMED, awaited.size())));
        String others = awaited.size() > MOST_NAMED ? " and " + (awaited.size() - MOST_NAMED) + " more" : "";
        return "The level awaits " + names + others
                + ". Upgrade or retire them, and give each depot a certificate that states its role.";
    }
}
