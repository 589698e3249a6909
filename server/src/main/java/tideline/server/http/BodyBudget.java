package tideline.server.http;

import java.util.concurrent.Semaphore;

/**
 * Bounds the memory that request bodies take. A body waits in a spool while it arrives, and counts against the heap
 * only from when it is whole until it is answered. So a slow sender holds nothing that another write needs.
 *
 * @param heap a permit to a byte. A body that is larger than the limit takes them all.
 */
public record BodyBudget(SpoolSpace arriving, Semaphore heap, int heapLimitBytes) {
    public BodyBudget(SpoolSpace arriving, long heapLimitBytes) {
        int limit = Math.clamp(heapLimitBytes, 1, Integer.MAX_VALUE);
        this(arriving, new Semaphore(limit, true), limit);
    }
}
