package tideline.store.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** RocksDB's options, and the native objects that they refer to. */
final class Tuning implements AutoCloseable {
    private static final int KIB = 1 << 10;
    private static final long MIB = 1 << 20;

    private final Options options;
    private final LRUCache cache;
    private final BloomFilter filter;

    Tuning() {
        int cores = Runtime.getRuntime().availableProcessors();
        cache = new LRUCache(32 * MIB);
        filter = new BloomFilter(10);
        options = new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockSize(16 * KIB)
                        .setBlockCache(cache)
                        .setFilterPolicy(filter))
                .setOptimizeFiltersForHits(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setLevel0FileNumCompactionTrigger(128)
                .setMaxBytesForLevelBase(1024 * MIB)
                .setTargetFileSizeBase(32 * MIB)
                // These guard the memtable, which is never written; reaching them would only slow an ingest.
                .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
                .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0)
                .setMaxBackgroundJobs(2)
                .setMaxSubcompactions(Math.max(1, cores / 2))
                .setMaxFileOpeningThreads(Math.min(cores, 8))
                .setAllowFAllocate(false)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2);
        MergeOperator.installIn(options);
    }

    Options options() {
        return options;
    }

    @Override
    public void close() {
        options.close();
        filter.close();
        cache.close();
    }
}
