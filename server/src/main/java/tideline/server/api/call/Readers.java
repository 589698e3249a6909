package tideline.server.api.call;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs a few short reads at a time, in the order in which they came. A thread goes straight from one to the next. A permit
 * would stand idle between the two, while the first request's thread and then the second's were woken.
 */
final class Readers implements Executor {
    private final ThreadPoolExecutor threads;

    Readers(String name, int count) {
        threads = new ThreadPoolExecutor(
                count,
                count,
                60,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name, 1).factory());
        threads.allowCoreThreadTimeOut(true);
    }

    /** The queue holds at most one read for each connection. */
    @Override
    public void execute(Runnable read) {
        threads.execute(read);
    }

    /** Waits until the reads that are queued now have begun, but no longer than this. */
    void awaitQueued(Duration patience) {
        if (threads.getQueue().isEmpty()) {
            return;
        }
        var reached = new CountDownLatch(1);
        Runnable marker = reached::countDown;
        threads.execute(marker);
        try {
            if (!reached.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
                threads.remove(marker);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
