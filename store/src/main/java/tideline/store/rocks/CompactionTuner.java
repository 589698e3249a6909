package tideline.store.rocks;

import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sets how much may pile up before RocksDB merges it. A round rewrites all the older rows that the new files lie among,
 * however few those files are, so during a backlog the rounds are made rare, and on a busy machine rarer than usual. But a round needs room for its output
 * before it frees any, so as the disk fills they come sooner and are smaller. For one thread at a time.
 */
final class CompactionTuner {
    /** A round starts when the unmerged files reach either figure. */
    record Threshold(int files, long bytes) {
        static final Threshold STEADY = new Threshold(128, 1L << 30);
        static final Threshold BUSY = new Threshold(256, 2L << 30);
        static final Threshold BACKLOG = new Threshold(1_000, 4L << 30);

        /** In powers of two, so that it seldom changes. */
        Threshold withRoomIn(long freeBytes) {
            return new Threshold(files, Math.clamp(Long.highestOneBit(freeBytes / SHARE_OF_FREE), LEAST_BYTES, bytes));
        }

        /** A round takes whole files, and frees none of them until it has rewritten them all. */
        long fileBytes() {
            return Math.clamp(bytes / 8, LEAST_BYTES, LARGEST_FILE_BYTES);
        }
    }

    /** The rest is for the round's output, and for what is flushed while it runs. */
    private static final int SHARE_OF_FREE = 8;

    private static final long LEAST_BYTES = 1 << 20;
    private static final long LARGEST_FILE_BYTES = 32 << 20;

    /** With less than this free, a few flushes could take the room that a round needs. */
    private static final long CRAMPED_BYTES = 1 << 30;

    private static final long POLL_NANOS = 50_000_000;

    private final RocksDB db;
    private final LongSupplier freeBytes;
    private final CompactionPause pause;
    private final UnmergedFiles unmerged = new UnmergedFiles();
    private volatile Threshold threshold = Threshold.STEADY;

    CompactionTuner(RocksDB db, LongSupplier freeBytes, CompactionPause pause) {
        this.pause = pause;
        this.db = db;
        this.freeBytes = freeBytes;
    }

    void use(Threshold usual) {
        pause.review();
        set(usual.withRoomIn(freeBytes.getAsLong()));
    }

    /** Starts a round now, if readers have paid for one and there is ample room. The next {@link #use} ends the hurry. */
    void hurryIfPaidBy(ReadOverhead readers) {
        List<LevelMetaData> levels = db.getColumnFamilyMetaData().levels();
        LevelMetaData top = levels.getFirst();
        long olderBytes = levels.stream()
                .skip(1)
                .mapToLong(LevelMetaData::size)
                .filter(bytes -> bytes > 0)
                .findFirst()
                .orElse(0);
        int waitingFiles = (int)
                top.files().stream().filter(file -> !file.beingCompacted()).count();
        if (readers.review(waitingFiles, top.size(), olderBytes)
                && freeBytes.getAsLong() > CRAMPED_BYTES + 2 * (top.size() + olderBytes)) {
            set(new Threshold(1, threshold.bytes()));
        }
    }

    private void set(Threshold wanted) {
        if (!wanted.equals(threshold)) {
            try {
                db.setOptions(MutableColumnFamilyOptions.builder()
                        .setLevel0FileNumCompactionTrigger(wanted.files())
                        .setMaxBytesForLevelBase(wanted.bytes())
                        .setTargetFileSizeBase(wanted.fileBytes())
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

    /** The size at which a round now begins a new file. From any thread. */
    long fileBytes() {
        return threshold.fileBytes();
    }

    void noteInstall() {
        unmerged.noteInstall();
    }

    /** Waits while it is at work and short of room, or so far behind that the files still to merge cost much memory. */
    void awaitRoom() {
        try {
            // A round that is refused for lack of room is tried again for ever, and counts as running all the while.
            long failures = count("background-errors");
            while ((unmerged.areTooMany(Long.parseLong(db.getProperty("rocksdb.num-files-at-level0")))
                            || freeBytes.getAsLong() < CRAMPED_BYTES)
                    && count("num-running-compactions") > 0
                    && count("background-errors") == failures) {
                pause.review();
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
