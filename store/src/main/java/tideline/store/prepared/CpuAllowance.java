package tideline.store.prepared;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A token bucket of CPU time, which may be overdrawn. Thread-safe. */
final class CpuAllowance {
    private static final long MAX_SAVED_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final double cores;
    private long balanceNanos = MAX_SAVED_NANOS;
    private long updatedNanos = System.nanoTime();

    CpuAllowance(double cores) {
        this.cores = cores;
    }

    boolean isOverdrawn() {
        return spend(0) < 0;
    }

    /** Does some work on this thread, and takes what it cost. */
    <T> T pay(Supplier<T> work) {
        long startNanos = threadCpuNanos();
        try {
            return work.get();
        } finally {
            spend(threadCpuNanos() - startNanos);
        }
    }

    private synchronized long spend(long nanos) {
        long nowNanos = System.nanoTime();
        balanceNanos = Math.min(MAX_SAVED_NANOS, balanceNanos + Math.round(cores * (nowNanos - updatedNanos)) - nanos);
        updatedNanos = nowNanos;
        return balanceNanos;
    }

    private static long threadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
