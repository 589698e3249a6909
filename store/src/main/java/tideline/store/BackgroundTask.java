package tideline.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tideline.record.DiskFullException;

/** A thread that does one task when asked to, and once a minute anyway so that a quiet replica stays small. */
final class BackgroundTask implements AutoCloseable {
    private static final long IDLE_SECONDS = 60;
    private static final long FULL_DISK_SECONDS = 1;

    private final Runnable task;
    private final Semaphore requests = new Semaphore(0);
    private final Thread thread;
    private volatile boolean closed;
    private volatile @Nullable RuntimeException failure;

    BackgroundTask(String name, Runnable task) {
        this.task = task;
        thread = Thread.ofPlatform().name(name).daemon().start(this::run);
    }

    void request() {
        requests.release();
    }

    /** Throws what stopped the thread, if anything has. A full disk does not stop it. */
    void requireHealthy() {
        if (failure instanceof RuntimeException stopped) {
            throw stopped;
        }
    }

    @Override
    public void close() {
        closed = true;
        requests.release();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try {
            while (awaitRequest()) {
                try {
                    task.run();
                } catch (DiskFullException _) {
                    TimeUnit.SECONDS.sleep(FULL_DISK_SECONDS);
                }
            }
        } catch (StoreDamagedException e) {
            failure = e;
        } catch (RuntimeException e) {
            // Whatever the cause, to a caller it is the store that has failed, and not its own call.
            failure = new UncheckedIOException(
                    new IOException(Thread.currentThread().getName() + " has stopped", e));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean awaitRequest() throws InterruptedException {
        if (!closed && requests.tryAcquire(IDLE_SECONDS, TimeUnit.SECONDS)) {
            requests.drainPermits();
        }
        return !closed;
    }
}
