package tideline.simulator.store;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionOptions;
import org.rocksdb.Env;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileMetaData;
import tideline.base.disk.DiskFullException;
import tideline.simulator.model.Violation;
import tideline.simulator.time.SameThreadExecutor;
import tideline.simulator.time.VirtualBackground;
import tideline.simulator.time.VirtualLoop;
import tideline.store.work.StoreHost;
import tideline.store.work.WorkerPool;
import tideline.testkit.MemoryDisk;

/**
 * Gives the shipped store the simulator's time and chance. Its files are real, but it shares the simulated disk's lack
 * of room and its power cuts, and RocksDB compacts only when the seed says so.
 */
public final class VirtualStoreHost implements StoreHost {
    private static final int LARGEST_FILE_BYTES = 800;
    private static final int MOST_UNMERGED_FILES = 12;
    private static final int LAST_LEVEL = 6;
    private static final long VAST_BYTES = 1L << 40;

    private final VirtualLoop loop;
    private final MemoryDisk disk;
    private final RandomGenerator random;
    private final VirtualBackground background;
    private final SstFileManager space = newSpaceManager();
    private final long nanosPerLook;
    private long cpuNanos;
    private @Nullable RocksDB db;

    public VirtualStoreHost(
            VirtualLoop loop, MemoryDisk disk, RandomGenerator random, VirtualBackground background, boolean isSlow) {
        this.loop = loop;
        this.disk = disk;
        this.random = random;
        this.background = background;
        this.nanosPerLook = TimeUnit.SECONDS.toNanos(isSlow ? 1_000 : 0);
    }

    @Override
    public WorkerPool workers(String name, int count) {
        return new WorkerPool(new SameThreadExecutor(), 1 + random.nextInt(3));
    }

    @Override
    public Runner start(String name, long firstMillis, LongSupplier work) {
        return background.start(name, firstMillis, work);
    }

    @Override
    public Lock newLock() {
        return background.newLock();
    }

    @Override
    public long nanoTime() {
        return TimeUnit.MILLISECONDS.toNanos(loop.nowMillis());
    }

    @Override
    public long wallMillis() {
        return loop.wallMillis();
    }

    /** Some hosts are so slow that a depot cannot afford to read its shards again, and their bands pile up. */
    @Override
    public long cpuNanos() {
        return cpuNanos += nanosPerLook;
    }

    /** For five seconds in every ten. */
    @Override
    public boolean isBusy() {
        return Math.floorMod(nanoTime(), 10_000_000_000L) < 5_000_000_000L;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public RocksDB open(Options options, Path folder) throws RocksDBException {
        var tables = (BlockBasedTableConfig) options.tableFormatConfig();
        options.setTableFormatConfig(tables.setBlockSize(256))
                .setDisableAutoCompactions(true)
                .setAvoidUnnecessaryBlockingIO(false)
                .setMaxFileOpeningThreads(1)
                .setMaxSubcompactions(1)
                .setMaxBackgroundJobs(2 * WorkerPool.CORES)
                .setSstFileManager(space);
        db = RocksDB.open(options, folder.toString());
        return db;
    }

    /** It only says when RocksDB should compact, which here is the seed's to say. */
    @Override
    public long freeBytes(Path folder) {
        return VAST_BYTES;
    }

    @Override
    public void beforeNewFile() {
        background.mayPause();
        disk.drawPower();
        // On a limited disk, RocksDB itself now refuses every compaction as too large.
        space.setMaxAllowedSpaceUsage(disk.usableBytes() == Long.MAX_VALUE ? 0 : VAST_BYTES);
        if (disk.usableBytes() <= random.nextInt(LARGEST_FILE_BYTES)) {
            throw new DiskFullException("the simulated store has no room");
        }
    }

    /** A replica would carry on, but no fault here gives such work a reason to fail. */
    @Override
    public void report(String task, RuntimeException failure) {
        throw new Violation(task + " failed: " + failure, failure);
    }

    /** Takes one file down a level or more, with those that it overlaps, which merges only some of a row's operands. */
    public boolean compactSomeFile() {
        RocksDB open = Objects.requireNonNull(db);
        List<LevelMetaData> levels = open.getColumnFamilyMetaData().levels().stream()
                .filter(level -> !level.files().isEmpty())
                .toList();
        if (levels.isEmpty() || disk.usableBytes() != Long.MAX_VALUE) {
            return false;
        }
        LevelMetaData level = levels.get(random.nextInt(levels.size()));
        SstFileMetaData file = level.files().get(random.nextInt(level.files().size()));
        space.setMaxAllowedSpaceUsage(0);
        try (CompactionOptions options = new CompactionOptions()) {
            int target = random.nextInt(Math.max(1, level.level()), LAST_LEVEL + 1);
            open.compactFiles(options, List.of(file.fileName()), target, 0, null);
            return true;
        } catch (RocksDBException e) {
            throw new Violation("a compaction failed", e);
        }
    }

    /** Stands for the compaction that RocksDB would start by itself. */
    public void compactIfCrowded() {
        try {
            RocksDB open = Objects.requireNonNull(db);
            if (Integer.parseInt(open.getProperty("rocksdb.num-files-at-level0")) > MOST_UNMERGED_FILES
                    && disk.usableBytes() == Long.MAX_VALUE) {
                space.setMaxAllowedSpaceUsage(0);
                open.compactRange();
            }
        } catch (RocksDBException e) {
            throw new Violation("a compaction failed", e);
        }
    }

    /** Moves with every ingest that could change what a read finds. */
    public long sequence() {
        return Objects.requireNonNull(db).getLatestSequenceNumber();
    }

    /** Once the store is closed. */
    public void close() {
        Violation.unless(db == null || !db.isOwningHandle(), "something keeps RocksDB open");
        space.close();
    }

    private static SstFileManager newSpaceManager() {
        try {
            RocksDB.loadLibrary();
            SstFileManager space = new SstFileManager(Env.getDefault());
            space.setCompactionBufferSize(2 * VAST_BYTES);
            return space;
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }
}
