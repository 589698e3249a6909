package tideline.sync.receive;

import org.jspecify.annotations.Nullable;

/** The receiving of what a verdict promised. */
sealed interface Intake permits DeltaReceiver, SnapshotReceiver {
    long missingWrites();

    @Nullable
    Long etaSeconds();

    /** Whether anything has arrived yet. */
    boolean hasBegun();

    void close();
}
