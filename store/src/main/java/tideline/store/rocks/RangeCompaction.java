package tideline.store.rocks;

import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.store.row.KeyRange;

/**
 * Merges a range's files down to the last level, beside whatever compaction is running anyway.
 *
 * <p>It waits for the editions from before it was planned. RocksDB would keep for their sake every deleted row and the
 * marker of its deletion, and as nothing rewrites the last level again, each scan would step over those for good.
 */
public final class RangeCompaction {
    private final RocksDB db;
    private final KeyRange range;
    private final long sequence;

    RangeCompaction(RocksDB db, KeyRange range) {
        this.db = db;
        this.range = range;
        this.sequence = db.getLatestSequenceNumber();
    }

    /** Blocks until it is done. False if an older edition is still being read. */
    public boolean tryRun() {
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            if (db.getLongProperty("rocksdb.oldest-snapshot-sequence") < sequence) {
                return false;
            }
            options.setExclusiveManualCompaction(false)
                    .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
            db.compactRange(db.getDefaultColumnFamily(), range.from(), range.until(), options);
            return true;
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }
}
