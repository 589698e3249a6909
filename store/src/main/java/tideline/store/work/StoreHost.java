package tideline.store.work;

import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Where a store gets its threads, its time, its chance and its RocksDB. The simulator hands it others, and so decides
 * from a seed when each piece of background work runs, where it is overtaken, and which write finds the disk full.
 */
public interface StoreHost {

    /** Runs one piece of work over and over, never twice at once. */
    interface Runner extends AutoCloseable {
        /** Has it run again soon. From any thread. */
        void wake();

        /** Returns once it has run for the last time. */
        @Override
        void close();
    }

    WorkerPool workers(String name, int count);

    /**
     * For {@link BackgroundTask}, which is what a feature uses.
     *
     * @param work returns how many milliseconds later it is to run again, unless it is woken sooner
     */
    Runner start(String name, long firstMillis, LongSupplier work);

    /** A reentrant lock, for which threads take turns. */
    Lock newLock();

    long nanoTime();

    long wallMillis();

    /** What the calling thread has used. */
    long cpuNanos();

    /** Whether the machine has lately had few cores to spare. Quick. */
    boolean isBusy();

    /** For the calling thread. */
    RandomGenerator random();

    RocksDB open(Options options, Path folder) throws RocksDBException;

    /** Of the disk that holds a folder. */
    long freeBytes(Path folder);

    /** Comes before each new file, and may fail as writing it could. */
    void beforeNewFile();

    /** Background work has failed, for some other reason than a full disk. */
    void report(String task, RuntimeException failure);
}
