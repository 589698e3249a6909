package tideline.lab.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tideline.lab.measure.Stopwatch;

/** What a process has cost since the meter was made, as the operating system counts it. */
public final class ProcessMeter {
    private final ProcessHandle process;
    private final long startCpuMillis;
    private final Stopwatch watch = new Stopwatch();

    public ProcessMeter(ReplicaProcess replica) throws IOException {
        this(replica.handle());
    }

    public ProcessMeter(ProcessHandle process) throws IOException {
        this.process = process;
        this.startCpuMillis = ProcessUsage.cpuMillis(process);
    }

    /** One of Linux's counters of a process's IO: {@code rchar} for bytes read, {@code wchar} for bytes written. */
    public static long ioCounter(ProcessHandle process, String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.pid() + "/io")).stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    public double cpuSeconds() throws IOException {
        return (ProcessUsage.cpuMillis(process) - startCpuMillis) / 1e3;
    }

    public double cores() throws IOException {
        return cpuSeconds() / watch.seconds();
    }

    /** Since the process started. */
    public long peakMegabytes() throws IOException {
        return ProcessUsage.of(process).peakResidentBytes() / 1_000_000;
    }
}
