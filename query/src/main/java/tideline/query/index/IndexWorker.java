package tideline.query.index;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.log.Log;

/** The one thread that keeps the indexes close behind the store. It stands aside while a backlog pours in. */
final class IndexWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IndexWorker.class);
    private static final long FOLLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long BACKLOG_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Per check. At such a rate it could not keep up anyway, and would only take a core from the catch-up. */
    private static final long BACKLOG_WRITES = 25_000;

    private final Indexes indexes;
    private final Log log;
    private final BooleanSupplier isCatchingUp;
    private final Thread thread;
    private volatile boolean closed;
    private volatile boolean standingAside;
    private long refreshedNanos = System.nanoTime() - REFRESH_NANOS;
    private long checkedLogEnd;
    private long checkedNanos = System.nanoTime();

    IndexWorker(Indexes indexes, Log log, BooleanSupplier isCatchingUp) {
        this.indexes = indexes;
        this.log = log;
        this.isCatchingUp = isCatchingUp;
        this.checkedLogEnd = log.extent().end();
        this.thread = Thread.ofPlatform().daemon().name("index").start(this::run);
    }

    boolean isStandingAside() {
        return standingAside;
    }

    void wake() {
        LockSupport.unpark(thread);
    }

    @Override
    public void close() {
        closed = true;
        wake();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        while (!closed) {
            try {
                LockSupport.parkNanos(work());
            } catch (RuntimeException e) {
                // It is the store or the log that failed, and the replica will meet that in its own work.
                LOG.warn("could not update the indexes: {}", e.toString());
                LockSupport.parkNanos(10 * REFRESH_NANOS);
            }
        }
    }

    /** Returns how long to rest. */
    private long work() {
        long nowNanos = System.nanoTime();
        if (nowNanos - checkedNanos >= BACKLOG_CHECK_NANOS) {
            long arrived = log.extent().end() - checkedLogEnd;
            standingAside = arrived * BACKLOG_CHECK_NANOS / (nowNanos - checkedNanos) > BACKLOG_WRITES
                    && isCatchingUp.getAsBoolean();
            checkedLogEnd += arrived;
            checkedNanos = nowNanos;
        }
        if (standingAside) {
            return BACKLOG_CHECK_NANOS;
        }
        if (nowNanos - refreshedNanos >= REFRESH_NANOS) {
            refreshedNanos = nowNanos;
            indexes.refresh();
        }
        if (!indexes.isOpen() || !indexes.hasRoom()) {
            return REFRESH_NANOS;
        }
        return indexes.step() ? 0 : FOLLOW_NANOS;
    }
}
