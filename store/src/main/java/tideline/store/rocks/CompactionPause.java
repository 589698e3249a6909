package tideline.store.rocks;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Turns compaction off for a while when it keeps failing. A bad block would otherwise have it rewrite the same files
 * every second, for as long as a train is in its tunnel. For one thread at a time.
 */
final class CompactionPause {
    private static final int FAILURES_BORNE = 5;
    private static final long PAUSE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final RocksDB db;
    private final BackgroundErrors errors;
    private final LongSupplier nanoTime;
    private long failuresBefore;
    private long untilNanos;
    private boolean isPaused;

    CompactionPause(RocksDB db, BackgroundErrors errors, LongSupplier nanoTime) {
        this.db = db;
        this.errors = errors;
        this.nanoTime = nanoTime;
    }

    /** Begins or ends one, if that is due. */
    void review() {
        boolean wanted = isPaused
                ? nanoTime.getAsLong() - untilNanos < 0
                : errors.failedCompactions() - failuresBefore >= FAILURES_BORNE;
        if (wanted != isPaused) {
            isPaused = wanted;
            failuresBefore = errors.failedCompactions();
            untilNanos = nanoTime.getAsLong() + PAUSE_NANOS;
            try {
                db.setOptions(MutableColumnFamilyOptions.builder()
                        .setDisableAutoCompactions(wanted)
                        .build());
            } catch (RocksDBException _) {
                // It has taken effect, and only the file of options could not be written.
            }
        }
    }
}
