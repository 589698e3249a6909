package tideline.store.work;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Whether the machine's cores, or the container's, are nearly all in use, by this process or any other. Thread-safe.
 *
 * <p>If other processes filled them, they count as busy for a while longer. Replicas that share a machine would otherwise
 * all start their flushes in its first lull, and fill it again. See journal/flushes-in-a-storm.md.
 */
final class MachineLoad {
    /** Shares of all the cores, since the last sample. They are negative if unknown. */
    record Sample(double all, double own) {}

    private static final double BUSY_SHARE = 0.75;
    private static final double CROWDED_SHARE = 0.5;
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long LEAST_LINGER_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long MOST_LINGER_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Supplier<Sample> sampler;
    private final long lingerNanos;
    private long sampledNanos;
    private long crowdedUntilNanos;
    private boolean isBusy;

    MachineLoad(Supplier<Sample> sampler, long lingerNanos, long nowNanos) {
        this.sampler = sampler;
        this.lingerNanos = lingerNanos;
        this.sampledNanos = nowNanos - SAMPLE_NANOS;
        this.crowdedUntilNanos = nowNanos;
    }

    static MachineLoad ofSystem() {
        return new MachineLoad(
                () -> ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
                        ? new Sample(system.getCpuLoad(), system.getProcessCpuLoad())
                        : new Sample(-1, -1),
                ThreadLocalRandom.current().nextLong(LEAST_LINGER_NANOS, MOST_LINGER_NANOS),
                System.nanoTime());
    }

    synchronized boolean isBusy(long nowNanos) {
        if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
            sampledNanos = nowNanos;
            Sample load = sampler.get();
            isBusy = load.all() >= BUSY_SHARE;
            if (isBusy && load.all() - load.own() >= CROWDED_SHARE) {
                crowdedUntilNanos = nowNanos + lingerNanos;
            }
        }
        return isBusy || crowdedUntilNanos - nowNanos > 0;
    }
}
