package tideline.store.snapshot.prepared;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tideline.store.work.StoreHost;

/** A token bucket of CPU time, which may be overdrawn. Thread-safe. */
final class CpuAllowance {
    private static final long MAX_SAVED_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final StoreHost host;
    private final double cores;
    private long balanceNanos = MAX_SAVED_NANOS;
    private long updatedNanos;

    CpuAllowance(double cores, StoreHost host) {
        this.host = host;
        this.updatedNanos = host.nanoTime();
        this.cores = cores;
    }

    boolean isOverdrawn() {
        return spend(0) < 0;
    }

    /** Does some work on this thread, and takes what it cost. */
    <T> T pay(Supplier<T> work) {
        long startNanos = host.cpuNanos();
        try {
            return work.get();
        } finally {
            spend(host.cpuNanos() - startNanos);
        }
    }

    private synchronized long spend(long nanos) {
        long nowNanos = host.nanoTime();
        balanceNanos = Math.min(MAX_SAVED_NANOS, balanceNanos + Math.round(cores * (nowNanos - updatedNanos)) - nanos);
        updatedNanos = nowNanos;
        return balanceNanos;
    }
}
