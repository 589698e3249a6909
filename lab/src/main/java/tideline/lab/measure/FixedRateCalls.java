package tideline.lab.measure;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls at a fixed rate, whether or not earlier ones have been answered. Each is timed from when it was due, so
 * a stall counts against every call that it held up.
 */
public final class FixedRateCalls implements AutoCloseable {
    private static final int MOST_UNANSWERED = 64;

    private final Latencies latencies = new Latencies();
    private final Semaphore room = new Semaphore(MOST_UNANSWERED);
    private final ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread pacer;
    private volatile @Nullable Exception failure;

    /** @param calls is asked on one thread */
    public FixedRateCalls(double perSecond, Supplier<Job> calls) {
        pacer = Thread.ofPlatform().daemon().name("pacer").start(() -> pace(perSecond, calls));
    }

    public Latencies latencies() {
        return latencies;
    }

    /** Waits for the calls under way, and throws if any call failed. */
    @Override
    public void close() throws IOException {
        pacer.interrupt();
        try {
            pacer.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        callers.close();
        if (failure != null) {
            throw new IOException("a client's call failed: " + failure, failure);
        }
    }

    private void pace(double perSecond, Supplier<Job> calls) {
        Stopwatch watch = new Stopwatch();
        try {
            for (long count = 0; perSecond > 0 && failure == null; count++) {
                double dueSeconds = count / perSecond;
                watch.sleepUntil(dueSeconds);
                room.acquire();
                Job call = calls.get();
                callers.execute(() -> make(call, watch, dueSeconds));
            }
        } catch (InterruptedException _) {
            // Closed.
        }
    }

    private void make(Job call, Stopwatch watch, double dueSeconds) {
        try {
            call.run();
            latencies.record(watch.seconds() - dueSeconds);
        } catch (IOException | InterruptedException | RuntimeException e) {
            failure = e;
        } finally {
            room.release();
        }
    }
}
