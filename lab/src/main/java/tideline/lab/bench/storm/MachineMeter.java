package tideline.lab.bench.storm;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** How near the one machine came to its limits. If it was full, a run timed the machine and not the replicas. */
final class MachineMeter {
    private static final double FULL = 0.9;

    /** @param fullSeconds for how long more than nine tenths of the cores were busy */
    record Load(double meanBusyShare, long fullSeconds, double leastFreeDiskGigabytes) {}

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final List<Double> busyShares = new ArrayList<>();
    private final Path folder;
    private long leastFreeBytes = Long.MAX_VALUE;

    MachineMeter(Path folder) {
        this.folder = folder;
        system.getCpuLoad(); // Each call covers the time since the one before.
    }

    /** To be called once a second. */
    void sample() {
        busyShares.add(system.getCpuLoad());
        leastFreeBytes = Math.min(leastFreeBytes, folder.toFile().getUsableSpace());
    }

    Load load() {
        return new Load(
                busyShares.stream().mapToDouble(share -> share).average().orElse(0),
                busyShares.stream().filter(share -> share > FULL).count(),
                leastFreeBytes / 1e9);
    }
}
