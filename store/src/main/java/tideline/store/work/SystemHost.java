package tideline.store.work;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.FileTrees;

/** The machine that the store really runs on. */
public class SystemHost implements StoreHost {
    private static final Logger LOG = LoggerFactory.getLogger(SystemHost.class);
    private static final MachineLoad LOAD = MachineLoad.ofSystem();

    @Override
    public WorkerPool workers(String name, int count) {
        return new WorkerPool(name, count);
    }

    @Override
    public Runner start(String name, long firstMillis, LongSupplier work) {
        return new ThreadRunner(name, firstMillis, work);
    }

    @Override
    public Lock newLock() {
        return new ReentrantLock(true);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public boolean isBusy() {
        return LOAD.isBusy(nanoTime());
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public RocksDB open(Options options, Path folder) throws RocksDBException {
        int most = mostOpenTables();
        // Only with no bound does it open every table now, and so find a lost one while the log may still make up for
        // it.
        boolean allFit = FileTrees.children(folder).size() <= most;
        RocksDB db = RocksDB.open(options.setMaxOpenFiles(allFit ? -1 : most), folder.toString());
        try {
            db.setDBOptions(MutableDBOptions.builder().setMaxOpenFiles(most).build());
        } catch (RocksDBException _) {
            // The bound is in force before it is written to a file, which a full disk refuses.
        }
        return db;
    }

    @Override
    public long freeBytes(Path folder) {
        return folder.toFile().getUsableSpace();
    }

    @Override
    public void beforeNewFile() {
        // A real disk fails by itself.
    }

    @Override
    public void report(String task, RuntimeException failure) {
        LOG.warn("{} failed, and will be tried again", task, failure);
    }

    /** The other descriptors are for links, clients, the log and the indexes. A table beyond these is opened again. */
    private static int mostOpenTables() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? (int) Math.min(system.getMaxFileDescriptorCount() / 4, Integer.MAX_VALUE)
                : 1_000;
    }

    private static final class ThreadRunner implements Runner {
        private final Semaphore wakings = new Semaphore(0);
        private final Thread thread;
        private volatile boolean closed;

        ThreadRunner(String name, long firstMillis, LongSupplier work) {
            thread = Thread.ofPlatform().name(name).daemon().start(() -> run(firstMillis, work));
        }

        @Override
        public void wake() {
            wakings.release();
        }

        @Override
        public void close() {
            closed = true;
            wake();
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }

        private void run(long firstMillis, LongSupplier work) {
            try {
                for (long millis = firstMillis; sleep(millis); ) {
                    millis = work.getAsLong();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }

        /** False once it is closed. */
        private boolean sleep(long millis) throws InterruptedException {
            if (!closed && wakings.tryAcquire(millis, TimeUnit.MILLISECONDS)) {
                wakings.drainPermits();
            }
            return !closed;
        }
    }
}
