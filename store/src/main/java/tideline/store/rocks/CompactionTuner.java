package tideline.store.rocks;

import java.util.concurrent.locks.LockSupport;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sets how much may pile up before RocksDB merges it. A round rewrites all the older rows that the new files lie among,
 * however few those files are, so during a backlog the rounds are made rare. For one thread at a time.
 */
final class CompactionTuner {
    /** A round starts when the unmerged files reach either figure. */
    record Threshold(int files, long bytes) {
        static final Threshold STEADY = new Threshold(128, 1L << 30);
        static final Threshold BACKLOG = new Threshold(1_000, 4L << 30);
    }

    private static final long POLL_NANOS = 50_000_000;

    private final RocksDB db;
    private final UnmergedFiles unmerged = new UnmergedFiles();
    private Threshold threshold = Threshold.STEADY;

    CompactionTuner(RocksDB db) {
        this.db = db;
    }

    void use(Threshold wanted) {
        if (!wanted.equals(threshold)) {
            try {
                db.setOptions(MutableColumnFamilyOptions.builder()
                        .setLevel0FileNumCompactionTrigger(wanted.files())
                        .setMaxBytesForLevelBase(wanted.bytes())
                        .build());
                threshold = wanted;
            } catch (RocksDBException _) {
                // It writes its options to a file, which a full disk refuses. Only speed is at stake.
            }
        }
    }

    /** Waits until no round is running or due, and lets as many run at once as there are cores. */
    void finish() {
        try {
            int jobs = 2 * Runtime.getRuntime().availableProcessors();
            db.setDBOptions(
                    MutableDBOptions.builder().setMaxBackgroundJobs(jobs).build());
            use(Threshold.STEADY);
            while (count("compaction-pending") + count("num-running-compactions") > 0) {
                if (count("background-errors") > 0) {
                    throw new RocksDBException("a compaction failed");
                }
                LockSupport.parkNanos(POLL_NANOS);
            }
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    void noteInstall() {
        unmerged.noteInstall();
    }

    /** Waits while it is at work and far behind, since each file that it has yet to merge costs memory. */
    void awaitRoom() {
        try {
            while (unmerged.areTooMany(Long.parseLong(db.getProperty("rocksdb.num-files-at-level0")))
                    && db.getLongProperty("rocksdb.num-running-compactions") > 0) {
                LockSupport.parkNanos(POLL_NANOS);
            }
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    private long count(String property) throws RocksDBException {
        return db.getLongProperty("rocksdb." + property);
    }
}
