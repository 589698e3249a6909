package tideline.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.Usage;

/** What a process has cost since the meter was made, as the operating system counts it. */
final class Meter {
    private final ProcessHandle process;
    private final long startCpuMillis;
    private final Stopwatch watch = new Stopwatch();

    Meter(ReplicaProcess replica) throws IOException {
        this(replica.handle());
    }

    Meter(ProcessHandle process) throws IOException {
        this.process = process;
        this.startCpuMillis = Usage.cpuMillis(process);
    }

    /** One of Linux's counters of a process's IO: {@code rchar} for bytes read, {@code wchar} for bytes written. */
    static long ioCounter(ProcessHandle process, String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.pid() + "/io")).stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    double cpuSeconds() throws IOException {
        return (Usage.cpuMillis(process) - startCpuMillis) / 1e3;
    }

    double cores() throws IOException {
        return cpuSeconds() / watch.seconds();
    }

    /** Since the process started. */
    long peakMegabytes() throws IOException {
        return Usage.of(process).peakResidentBytes() / 1_000_000;
    }
}
