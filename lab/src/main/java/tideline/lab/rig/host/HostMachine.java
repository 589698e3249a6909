package tideline.lab.rig.host;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import tideline.lab.rig.history.Entry.Loaded;

/** The machine under a host, so that a report can say what it was and whether it was the bottleneck. */
final class HostMachine {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private HostMachine() {}

    static String describe() throws IOException {
        String processor = Files.readAllLines(Path.of("/proc/cpuinfo")).stream()
                .filter(line -> line.startsWith("model name"))
                .map(line -> line.replaceFirst(".*?:\\s*", ""))
                .findFirst()
                .orElse(SYSTEM.getArch());
        long gibibytes = Math.round(SYSTEM.getTotalMemorySize() / (double) (1 << 30));
        return SYSTEM.getAvailableProcessors() + " cores of " + processor + ", " + gibibytes + " GiB";
    }

    /** Runs until interrupted. */
    static void keepSampling(RunContext context, String host) throws InterruptedException {
        int cores = SYSTEM.getAvailableProcessors();
        while (true) {
            double busy = Math.max(0, SYSTEM.getCpuLoad());
            double own = Math.max(0, SYSTEM.getProcessCpuLoad());
            context.record().add(new Loaded(host, context.now(), cores, inCores(busy, cores), inCores(own, cores)));
            Thread.sleep(context.scenario().watch().sampleEveryMillis());
        }
    }

    private static double inCores(double share, int cores) {
        return Math.round(share * cores * 100) / 100.0;
    }
}
