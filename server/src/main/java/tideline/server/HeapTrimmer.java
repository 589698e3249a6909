package tideline.server;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Gives the heap a soft limit, which G1 lacks. A few collections close together, as in every flush, make G1 triple the
 * heap, and it shrinks only at the end of a marking cycle, which a mostly empty heap never needs. So a replica with
 * 100 MB in use came to hold gigabytes. This starts such a cycle, which runs beside the other threads, when the heap has
 * outgrown the limit and there is no catch-up to spend it on.
 */
final class HeapTrimmer {
    /** Set by the launcher, and only together with the options that make {@link System#gc} concurrent. */
    private static final String LIMIT_PROPERTY = "tideline.softMaxHeapMegabytes";

    private static final long CHECK_MILLIS = 500;

    /** Under load G1 grows the heap again at once. That costs memory only once it is used, so it is not fought. */
    private static final int CHECKS_BETWEEN_CYCLES = 10;

    record Heap(long sizeBytes, long usedBytes) {
        static Heap now() {
            Runtime runtime = Runtime.getRuntime();
            return new Heap(runtime.totalMemory(), runtime.totalMemory() - runtime.freeMemory());
        }
    }

    private final long limitBytes;
    private final Supplier<Heap> heap;
    private final Runnable collect;
    private long usedAfterCycleBytes;
    private int checksToWait;

    HeapTrimmer(long limitBytes, Supplier<Heap> heap, Runnable collect) {
        this.limitBytes = limitBytes;
        this.heap = heap;
        this.collect = collect;
    }

    /** Does nothing unless the launcher has set a limit. */
    static AutoCloseable start(BooleanSupplier isCatchingUp) {
        Long megabytes = Long.getLong(LIMIT_PROPERTY);
        if (megabytes == null) {
            return () -> {};
        }
        var trimmer = new HeapTrimmer(megabytes << 20, Heap::now, System::gc);
        Thread thread = Thread.ofPlatform().name("heap-trimmer").daemon().start(() -> trimmer.run(isCatchingUp));
        return thread::interrupt;
    }

    void check() {
        Heap now = heap.get();
        checksToWait = Math.max(0, checksToWait - 1);
        boolean isFilling = now.usedBytes() > usedAfterCycleBytes + limitBytes / 3;
        if (now.sizeBytes() > limitBytes && (checksToWait == 0 || isFilling)) {
            collect.run();
            usedAfterCycleBytes = heap.get().usedBytes();
            checksToWait = CHECKS_BETWEEN_CYCLES;
        }
    }

    private void run(BooleanSupplier isCatchingUp) {
        try {
            while (true) {
                Thread.sleep(CHECK_MILLIS);
                if (!isCatchingUp.getAsBoolean()) {
                    check();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
