package tideline.store.work;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.record.DiskFullException;

/**
 * Work that nobody waits for. It is done when asked for, and once a minute anyway so that a quiet replica stays small.
 *
 * <p>Its failure never ends the process, and there is no way to ask that it should: the failure is logged, and the work
 * is tried again after a pause that grows. If the store itself is at fault, then a write that needs it fails by itself,
 * and the scrubber finds whatever is damaged.
 */
public final class BackgroundTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTask.class);
    private static final long IDLE_MILLIS = 60_000;
    private static final long FIRST_PAUSE_MILLIS = 1_000;

    private final String name;
    private final Runnable work;
    private final Semaphore requests = new Semaphore(0);
    private final CountDownLatch closing = new CountDownLatch(1);
    private final Thread thread;
    private long pauseMillis = FIRST_PAUSE_MILLIS;
    private volatile boolean isUnfinished;

    public BackgroundTask(String name, Runnable work) {
        this.name = name;
        this.work = work;
        thread = Thread.ofPlatform().name(name).daemon().start(this::run);
    }

    public void request() {
        requests.release();
    }

    /** For the work itself, when it has left something that must wait a little. */
    public void requestAfterPause() {
        isUnfinished = true;
    }

    @Override
    public void close() {
        closing.countDown();
        requests.release();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try {
            for (long restMillis = 0; awaitTurn(restMillis); ) {
                restMillis = attempt();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean awaitTurn(long restMillis) throws InterruptedException {
        if (restMillis > 0) {
            return !closing.await(restMillis, TimeUnit.MILLISECONDS);
        }
        if (closing.getCount() > 0 && requests.tryAcquire(IDLE_MILLIS, TimeUnit.MILLISECONDS)) {
            requests.drainPermits();
        }
        return closing.getCount() > 0;
    }

    /** Returns how long to rest before the next attempt, or 0 if none is needed. */
    private long attempt() {
        isUnfinished = false;
        try {
            work.run();
        } catch (DiskFullException _) {
            isUnfinished = true;
        } catch (RuntimeException e) {
            LOG.warn("{} failed, and will be tried again", name, e);
            isUnfinished = true;
        }
        long restMillis = isUnfinished ? pauseMillis : 0;
        pauseMillis = Math.clamp(2 * restMillis, FIRST_PAUSE_MILLIS, IDLE_MILLIS);
        return restMillis;
    }
}
