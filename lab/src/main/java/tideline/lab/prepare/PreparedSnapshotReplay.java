package tideline.lab.prepare;

import java.time.Duration;
import tideline.store.RocksStore;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.store.snapshot.prepared.SnapshotPreparer;

/**
 * Leaves a depot's prepared snapshots as hours of running would have, as stale as ever. Every page is made again within
 * a cycle of steps, so only the last steps are really taken, and the earlier ones leave only their checkpoints.
 */
final class PreparedSnapshotReplay {
    /** One that makes every shard, a cycle, and two for steps of uneven length. */
    private static final int REAL_STEPS = 13;

    private static final long HEAP_BYTES_PER_THREAD = 512 << 20;

    private final RocksStore store;
    private final SnapshotPreparer preparer;
    private final long endMillis;
    private long lastStepMillis;
    private boolean isNearTheEnd;

    PreparedSnapshotReplay(RocksStore store, Duration retention, long nowMillis, long endMillis) {
        Runtime runtime = Runtime.getRuntime();
        int threads = Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_THREAD, 1, runtime.availableProcessors());
        this.store = store;
        this.preparer =
                store.snapshotPreparer(PreparationPolicy.ofDepot(retention).unpaced(threads), nowMillis);
        this.endMillis = endMillis;
        this.lastStepMillis = nowMillis;
    }

    /** The store has been given all that arrived up to this time. */
    void passTo(long nowMillis) {
        if (preparer.isStepDue(nowMillis)) {
            if (!isNearTheEnd && endMillis - nowMillis <= REAL_STEPS * (nowMillis - lastStepMillis)) {
                isNearTheEnd = true;
                store.finishCompaction(); // A depot does not begin to prepare while its disk is short of room.
            }
            lastStepMillis = nowMillis;
            if (isNearTheEnd) {
                store.flush();
                preparer.advance(nowMillis);
            } else {
                preparer.takeCheckpoint(store.applied(), nowMillis);
            }
        }
    }
}
