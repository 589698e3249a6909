package tideline.store.work;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Whether the machine's cores, or the container's, are nearly all in use, by this process or any other. Thread-safe. */
final class MachineLoad {
    private static final double BUSY_SHARE = 0.75;
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long sampledNanos = System.nanoTime() - SAMPLE_NANOS;
    private boolean isBusy;

    synchronized boolean isBusy() {
        if (System.nanoTime() - sampledNanos >= SAMPLE_NANOS) {
            sampledNanos = System.nanoTime();
            // The mean since it was last asked, or negative if it is unknown.
            isBusy = ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
                    && system.getCpuLoad() >= BUSY_SHARE;
        }
        return isBusy;
    }
}
