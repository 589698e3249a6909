package tideline.store.snapshot.write;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.store.snapshot.write.RowPager.Packed;
import tideline.store.work.WorkerPool;

/** Carries a range's pages from the worker that packs them. One record may be gigabytes, so the worker waits for room. */
final class PageQueue {
    private static final int MAX_BYTES = 6 << 20;

    private final Queue<Packed> pages = new ArrayDeque<>();
    private final CompletableFuture<?> packing;
    private long sizeBytes;
    private boolean ended;

    /** @param pack is given what to do with each page */
    PageQueue(WorkerPool workers, Consumer<Consumer<Packed>> pack) {
        packing = workers.run(() -> {
            try {
                pack.accept(this::add);
            } finally {
                end();
            }
        });
    }

    /** Null after the last. If the worker failed, this call and every later one throws what it did. */
    @Nullable
    Packed take() {
        Packed page = poll();
        if (page == null) {
            WorkerPool.await(packing);
        }
        return page;
    }

    /** Stops the worker at its next page. */
    synchronized void end() {
        ended = true;
        notifyAll();
    }

    private synchronized @Nullable Packed poll() {
        while (pages.isEmpty() && !ended) {
            awaitChange();
        }
        Packed page = pages.poll();
        sizeBytes -= page == null ? 0 : page.payload().length;
        notifyAll();
        return page;
    }

    private synchronized void add(Packed page) {
        while (sizeBytes >= MAX_BYTES && !ended) {
            awaitChange();
        }
        if (ended) {
            throw new CancellationException("the snapshot is closed");
        }
        pages.add(page);
        sizeBytes += page.payload().length;
        notifyAll();
    }

    @SuppressWarnings("WaitNotInLoop") // both callers loop
    private synchronized void awaitChange() {
        try {
            wait();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted");
        }
    }
}
