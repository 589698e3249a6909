package tideline.lab.rig.host;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tideline.lab.rig.history.Entry.Loaded;

/** The machine under a host, so that a report can say what it was and whether it was the bottleneck. */
final class HostMachine {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** Of all cores since the machine started, in the kernel's own unit. */
    private record Times(long all, long diskWait, long stolen) {
        static Times now() throws IOException {
            long[] times = Stream.of(
                            Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +"))
                    .skip(1)
                    .limit(8)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return new Times(LongStream.of(times).sum(), times[4], times[7]);
        }
    }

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
    static void keepSampling(RunContext context, String host) throws IOException, InterruptedException {
        int cores = SYSTEM.getAvailableProcessors();
        Times before = Times.now();
        while (true) {
            double busy = Math.max(0, SYSTEM.getCpuLoad());
            double own = Math.max(0, SYSTEM.getProcessCpuLoad());
            Times now = Times.now();
            double elapsed = Math.max(1, now.all() - before.all());
            context.record()
                    .add(new Loaded(
                            host,
                            context.now(),
                            cores,
                            inCores(busy, cores),
                            inCores(own, cores),
                            inCores((now.stolen() - before.stolen()) / elapsed, cores),
                            inCores((now.diskWait() - before.diskWait()) / elapsed, cores)));
            before = now;
            Thread.sleep(context.scenario().watch().sampleEveryMillis());
        }
    }

    private static double inCores(double share, int cores) {
        return Math.round(share * cores * 100) / 100.0;
    }
}
