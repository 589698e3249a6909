package tideline.query.index;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import tideline.clock.ByteWriter;
import tideline.record.Key;
import tideline.store.StoreDamagedException;
import tideline.store.rocks.Manifest;
import tideline.store.run.Keys;

/**
 * All of a replica's indexes, in a RocksDB of their own. It has no write-ahead log: a crash takes it back to some
 * earlier batch, whose checkpoint says where in the replica's log to go on from.
 *
 * <pre>
 * CHECKPOINT                        a {@link Checkpoint}
 * SEEN                              the newest map that any entry reflects, as changes to the checkpoint's
 * ENTRIES | index | values | id     how to split the values
 * RECORDS | index | record's key    that record's entries, by which they are found when it changes
 * </pre>
 */
final class IndexFiles implements AutoCloseable {
    static final byte[] CHECKPOINT = {0};
    static final byte[] SEEN = {1};
    static final int ENTRIES = 2;
    static final int RECORDS = 3;
    static final int PREFIX_BYTES = 1 + Long.BYTES;

    /** With less room the indexes stand still, and leave what there is to the log. */
    static final long LEAST_FREE_BYTES = 128 << 20;

    private static final long MIB = 1 << 20;

    interface Operation {
        void run() throws RocksDBException;
    }

    private final LRUCache cache = new LRUCache(32 * MIB, 2);
    private final BloomFilter filter = new BloomFilter(10);
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(new BlockBasedTableConfig()
                    .setBlockSize(8 << 10)
                    .setBlockCache(cache)
                    .setFilterPolicy(filter))
            .setOptimizeFiltersForHits(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(32 * MIB)
            .setLevel0FileNumCompactionTrigger(8)
            .setLevel0SlowdownWritesTrigger(48)
            .setLevel0StopWritesTrigger(64)
            .setMaxBackgroundJobs(2)
            .setAllowFAllocate(false)
            .setBytesPerSync(MIB)
            .setAvoidUnnecessaryBlockingIO(true)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(MIB)
            .setKeepLogFileNum(2);
    private final RocksDB db;

    IndexFiles(Path folder) {
        try {
            Manifest.check(folder);
            // The process has one pool for compactions, and the store's can take minutes.
            Env.getDefault().incBackgroundThreadsIfNeeded(2, Priority.LOW);
            db = RocksDB.open(options, folder.toString());
        } catch (RocksDBException | StoreDamagedException e) {
            closeOptions();
            throw new IndexFailure(e);
        }
    }

    static void delete(Path folder) {
        if (Files.exists(folder)) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            } catch (IOException e) {
                throw new IndexFailure(e);
            }
        }
    }

    static ByteWriter prefix(int part, long index) {
        return new ByteWriter(64).oneByte(part).fixedLong(index);
    }

    /** Sorts after every key that starts with these bytes, since neither a value nor an id starts with {@code ff}. */
    static byte[] endOf(byte[] start) {
        byte[] end = Arrays.copyOf(start, start.length + 1);
        end[start.length] = (byte) 0xff;
        return end;
    }

    static byte[] recordKey(Index index, Key key) {
        return prefix(RECORDS, index.id()).raw(Keys.of(key)).toBytes();
    }

    static void attempt(Operation operation) {
        try {
            operation.run();
        } catch (RocksDBException e) {
            throw new IndexFailure(e);
        }
    }

    byte @Nullable [] get(byte[] key) {
        try {
            return db.get(key);
        } catch (RocksDBException e) {
            throw new IndexFailure(e);
        }
    }

    /** It shows the indexes as they are now, whatever is written later. */
    IndexCursor cursor() {
        return new IndexCursor(db.newIterator());
    }

    static boolean hasRoom(Path folder) {
        return folder.toAbsolutePath().resolveSibling(".").toFile().getUsableSpace() >= LEAST_FREE_BYTES;
    }

    void write(WriteBatch batch) {
        if (!hasRoom(Path.of(db.getName()))) {
            throw new IndexFailure(new IOException("the disk is nearly full"));
        }
        attempt(() -> db.write(unlogged, batch));
    }

    /** Starts to make all that was written durable. */
    void startFlush() {
        try (FlushOptions later = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            attempt(() -> db.flush(later));
        }
    }

    /** Flushes first. */
    @Override
    public void close() {
        db.close();
        closeOptions();
    }

    private void closeOptions() {
        options.close();
        unlogged.close();
        filter.close();
        cache.close();
    }
}
