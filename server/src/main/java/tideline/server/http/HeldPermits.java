package tideline.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * The shares of scarce things that one connection holds. A client that stalls is waited for at length while that
 * costs nobody else anything, and only briefly while somebody is queueing for one of these.
 */
final class HeldPermits {
    private final Map<Semaphore, Integer> held = new HashMap<>();
    private final BooleanSupplier isConnectionWanted;

    /** @param isConnectionWanted whether newcomers are waiting for the connection itself */
    HeldPermits(BooleanSupplier isConnectionWanted) {
        this.isConnectionWanted = isConnectionWanted;
    }

    void acquire(Semaphore pool, int count) {
        pool.acquireUninterruptibly(count);
        held.merge(pool, count, Integer::sum);
    }

    boolean tryAcquire(Semaphore pool) {
        boolean acquired = pool.tryAcquire();
        if (acquired) {
            held.merge(pool, 1, Integer::sum);
        }
        return acquired;
    }

    /** Gives back all that is held of this pool, if anything. */
    void release(Semaphore pool) {
        if (held.remove(pool) instanceof Integer count) {
            pool.release(count);
        }
    }

    void releaseAll() {
        held.forEach(Semaphore::release);
        held.clear();
    }

    boolean areWanted() {
        return isConnectionWanted()
                || (!held.isEmpty() && held.keySet().stream().anyMatch(Semaphore::hasQueuedThreads));
    }

    boolean isConnectionWanted() {
        return isConnectionWanted.getAsBoolean();
    }
}
