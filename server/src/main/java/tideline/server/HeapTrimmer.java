package tideline.server;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Gives the heap a soft limit, which G1 lacks. A few collections close together, as in every flush, make G1 triple the
 * heap, and it shrinks only at the end of a marking cycle, which a mostly empty heap never needs. So a replica with
 * 100 MB in use came to hold gigabytes. This starts such a cycle, which stops no thread, whenever the heap has outgrown
 * the limit and there is no catch-up to spend it on.
 */
final class HeapTrimmer {
    /** Set by the launcher, and only together with the options that make {@link System#gc} concurrent. */
    private static final String LIMIT_PROPERTY = "tideline.softMaxHeapMegabytes";

    private static final long CHECK_MILLIS = 500;

    /** If a cycle leaves the heap above the limit then it is needed, and is left alone for so long unless it grows. */
    private static final int CHECKS_AFTER_FAILING = 20;

    private final long limitBytes;
    private final LongSupplier heapBytes;
    private final Runnable collect;
    private long neededBytes;
    private int checksToWait;

    HeapTrimmer(long limitBytes, LongSupplier heapBytes, Runnable collect) {
        this.limitBytes = limitBytes;
        this.heapBytes = heapBytes;
        this.collect = collect;
    }

    /** Does nothing unless the launcher has set a limit. */
    static AutoCloseable start(BooleanSupplier isCatchingUp) {
        Long megabytes = Long.getLong(LIMIT_PROPERTY);
        if (megabytes == null) {
            return () -> {};
        }
        var trimmer = new HeapTrimmer(megabytes << 20, Runtime.getRuntime()::totalMemory, System::gc);
        Thread thread = Thread.ofPlatform().name("heap-trimmer").daemon().start(() -> trimmer.run(isCatchingUp));
        return thread::interrupt;
    }

    void check() {
        long bytes = heapBytes.getAsLong();
        checksToWait = Math.max(0, checksToWait - 1);
        if (bytes > limitBytes && (checksToWait == 0 || bytes > neededBytes + neededBytes / 4)) {
            collect.run();
            neededBytes = heapBytes.getAsLong();
            checksToWait = neededBytes > limitBytes ? CHECKS_AFTER_FAILING : 0;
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
