package tideline.lab.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a process costs, as Linux accounts for it.
 *
 * @param proportionalBytes resident memory, with each shared page split among the processes that share it
 */
public record ProcessUsage(
        long cpuMillis, long residentBytes, long peakResidentBytes, long proportionalBytes, int threads, int sockets) {

    /** Throws if the process has ended. */
    public static ProcessUsage of(ProcessHandle process) throws IOException {
        Path proc = Path.of("/proc", Long.toString(process.pid()));
        List<String> status = Files.readAllLines(proc.resolve("status"));
        return new ProcessUsage(
                cpuMillis(process),
                number(status, "VmRSS:") << 10,
                number(status, "VmHWM:") << 10,
                number(Files.readAllLines(proc.resolve("smaps_rollup")), "Pss:") << 10,
                (int) number(status, "Threads:"),
                countSockets(proc.resolve("fd")));
    }

    /** Far cheaper than {@link #of}, which walks the process's memory. */
    public static long cpuMillis(ProcessHandle process) throws IOException {
        return process.info().totalCpuDuration().map(Duration::toMillis).orElseThrow(ProcessUsage::ended);
    }

    /** How long the threads that it has now have been ready to run without a core, added up. */
    public static long coreWaitMillis(ProcessHandle process) throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(process.pid()), "task"))) {
            return threads.mapToLong(ProcessUsage::coreWaitNanos).sum() / 1_000_000;
        } catch (UncheckedIOException _) {
            throw ended();
        }
    }

    private static long coreWaitNanos(Path thread) {
        try {
            return Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]);
        } catch (IOException _) {
            return 0; // It has ended since the listing.
        }
    }

    private static long number(List<String> lines, String label) throws IOException {
        String line = lines.stream()
                .filter(each -> each.startsWith(label))
                .findFirst()
                .orElseThrow(ProcessUsage::ended);
        return Long.parseLong(line.replaceAll("\\D", ""));
    }

    private static int countSockets(Path descriptors) throws IOException {
        try (Stream<Path> open = Files.list(descriptors)) {
            return (int) open.filter(ProcessUsage::isSocket).count();
        }
    }

    private static boolean isSocket(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
        } catch (IOException _) {
            return false; // It was closed since the listing.
        }
    }

    private static IOException ended() {
        return new IOException("the process has ended");
    }
}
