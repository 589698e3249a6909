package tideline.store.rocks;

import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** RocksDB's options, and the native objects that they refer to. */
final class RocksOptions implements AutoCloseable {
    private static final int KIB = 1 << 10;
    private static final long MIB = 1 << 20;

    private final Options options;
    private final LRUCache cache;
    private final BloomFilter filter;
    private final BackgroundErrors errors;

    RocksOptions() {
        int cores = Runtime.getRuntime().availableProcessors();
        // Blocks that have been hit keep most of it, against the many that one look-up reads and no other wants.
        cache = new LRUCache(128 * MIB, 2, false, 0.7);
        filter = new BloomFilter(10);
        options = withOptionsThatJavaLacks()
                .setCreateIfMissing(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        // A keep write reads a block of each file that has its record. See journal/all-keep.md.
                        .setBlockSize(8 * KIB)
                        .setBlockCache(cache)
                        .setFilterPolicy(filter))
                // Without filters in the last level, a bad block would refuse every key that merely sorts within it.
                .setOptimizeFiltersForHits(false)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setLevel0FileNumCompactionTrigger(CompactionTuner.Threshold.STEADY.files())
                .setMaxBytesForLevelBase(CompactionTuner.Threshold.STEADY.bytes())
                .setTargetFileSizeBase(CompactionTuner.Threshold.STEADY.fileBytes())
                // These guard the memtable, which is never written; reaching them would only slow an ingest.
                .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
                .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0)
                .setMaxBackgroundJobs(2)
                .setMaxSubcompactions(Math.ceilDiv(cores, 3))
                .setMaxFileOpeningThreads(Math.min(cores, 8))
                .setAllowFAllocate(false)
                // Each change then begins a new MANIFEST. An append could cost the old one its last sector in a power
                // cut.
                .setMaxManifestFileSize(1)
                // A sync of the log waits behind whatever the disk has been given, so it is given a little at a time.
                .setBytesPerSync(MIB)
                // Or a reader that happens to let go of a file last would delete it.
                .setAvoidUnnecessaryBlockingIO(true)
                // After a full disk, RocksDB starts again once there is room for one of these.
                .setWriteBufferSize(MIB)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2);
        MergeOperator.installIn(options);
        errors = new BackgroundErrors(options);
    }

    /** Unless told to wait, RocksDB rewrites every file that is ingested at the bottom: the whole of a full snapshot. */
    private static Options withOptionsThatJavaLacks() {
        Properties settings = new Properties();
        settings.setProperty("bottommost_file_compaction_delay", Integer.toString(Integer.MAX_VALUE));
        Properties ofDatabase = new Properties();
        // Or it would let the MANIFEST outgrow the size that it is given.
        ofDatabase.setProperty("max_manifest_space_amp_pct", "0");
        try (DBOptions database = DBOptions.getDBOptionsFromProps(ofDatabase);
                ColumnFamilyOptions family = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(settings)) {
            return new Options(database, family);
        }
    }

    Options options() {
        return options;
    }

    BackgroundErrors errors() {
        return errors;
    }

    @Override
    public void close() {
        errors.stopListening();
        options.close();
        filter.close();
        cache.close();
    }
}
