package tideline.server.api.call;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Subscribers that wait for the store to change. They are woken in rounds, and each round earns a rest in proportion to
 * how many it woke. So a few hear of a write at once, and a crowd takes a bounded share of the cores however fast
 * writes come. Thread-safe.
 */
public final class Sleepers {
    /** A subscriber has other things to notice, such as that its client has gone or its token was withdrawn. */
    private static final Duration LONGEST_SLEEP = Duration.ofMillis(500);

    private static final Duration LONGEST_REST = Duration.ofMillis(200);

    /** For asking one sleeper's condition. */
    private static final long REST_FOR_A_LOOK_NANOS = 500;

    private record Sleeper(BooleanSupplier isDue, CountDownLatch alarm) {}

    private final Set<Sleeper> sleepers = ConcurrentHashMap.newKeySet();
    private final AtomicInteger roundsAsked = new AtomicInteger();
    private final Duration restForEach;

    /** @param restForEach about what a woken subscriber's work takes of one core */
    Sleepers(Duration restForEach) {
        this.restForEach = restForEach;
    }

    /**
     * Returns in the first round that finds the condition true, or after a short while anyway.
     *
     * @param isDue must be quick, and safe on any thread
     */
    public void sleep(BooleanSupplier isDue) throws InterruptedIOException {
        var sleeper = new Sleeper(isDue, new CountDownLatch(1));
        sleepers.add(sleeper);
        try {
            if (isDue.getAsBoolean()) {
                review();
            }
            boolean _ = sleeper.alarm().await(LONGEST_SLEEP.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        } finally {
            sleepers.remove(sleeper);
        }
    }

    /** Some conditions may have become true. It returns at once. */
    void review() {
        if (!sleepers.isEmpty() && roundsAsked.getAndIncrement() == 0) {
            Thread.ofVirtual().name("wake").start(this::runRounds);
        }
    }

    private void runRounds() {
        for (int asked = roundsAsked.get(); asked > 0; asked = roundsAsked.addAndGet(-asked)) {
            long restNanos = 0;
            for (Sleeper sleeper : List.copyOf(sleepers)) {
                restNanos += REST_FOR_A_LOOK_NANOS;
                if (sleeper.isDue().getAsBoolean() && sleepers.remove(sleeper)) {
                    sleeper.alarm().countDown();
                    restNanos += restForEach.toNanos();
                }
            }
            LockSupport.parkNanos(Math.min(restNanos, LONGEST_REST.toNanos()));
        }
    }
}
