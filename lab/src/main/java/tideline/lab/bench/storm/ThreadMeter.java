package tideline.lab.bench.storm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tideline.lab.measure.Stopwatch;

/**
 * The CPU time that a replica has spent since the meter was made, by kind of thread, as Linux counts it. A thread's figure ends with
 * the thread, so {@link #sample} must be called about once a second. For one thread at a time.
 */
final class ThreadMeter {
    /** The protocol's one thread, the sockets with their TLS, the readers of the log, and the scans that make snapshots. */
    static final Set<String> SHIPPING = Set.of("loop", "links", "bulk", "live", "snapshot");

    private static final double TICKS_PER_SECOND = 100;

    /** In a {@code stat} file, counted from the first field after the name. */
    private static final int USER_TICKS_FIELD = 11;

    /**
     * @param secondsByThreads by the threads' name without its number, in lower case
     * @param peakLoopShare the most of one core that the protocol's thread used between two samples
     */
    record Usage(double seconds, Map<String, Double> secondsByThreads, double peakCores, double peakLoopShare) {
        double shippingSeconds() {
            return SHIPPING.stream()
                    .mapToDouble(name -> secondsByThreads.getOrDefault(name, 0.0))
                    .sum();
        }
    }

    private record Stat(String name, double seconds) {}

    private final Path process;
    private final Map<Path, Double> secondsAtLastSample = new HashMap<>();
    private final Map<String, Double> secondsByThreads = new TreeMap<>();
    private Stopwatch sinceLastSample = new Stopwatch();
    private double seconds;
    private double peakCores;
    private double peakLoopShare;

    ThreadMeter(ProcessHandle handle) {
        process = Path.of("/proc", Long.toString(handle.pid()));
        sample();
        secondsByThreads.clear();
        seconds = 0;
        peakCores = 0;
        peakLoopShare = 0;
    }

    /** Does nothing once the process has ended. */
    void sample() {
        double elapsed = sinceLastSample.seconds();
        sinceLastSample = new Stopwatch();
        double loopBefore = secondsByThreads.getOrDefault("loop", 0.0);
        for (Path thread : threads()) {
            Stat used = sinceLastSample(thread);
            secondsByThreads.merge(used.name(), used.seconds(), Double::sum);
        }
        double used = sinceLastSample(process).seconds();
        seconds += used;
        peakCores = Math.max(peakCores, used / elapsed);
        peakLoopShare = Math.max(peakLoopShare, (secondsByThreads.getOrDefault("loop", 0.0) - loopBefore) / elapsed);
    }

    Usage usage() {
        return new Usage(seconds, new TreeMap<>(secondsByThreads), peakCores, peakLoopShare);
    }

    private List<Path> threads() {
        try (Stream<Path> threads = Files.list(process.resolve("task"))) {
            return threads.toList();
        } catch (IOException | UncheckedIOException _) {
            return List.of();
        }
    }

    private Stat sinceLastSample(Path task) {
        String stat;
        try {
            stat = Files.readString(task.resolve("stat"));
        } catch (IOException _) {
            return new Stat("ended", 0);
        }
        String name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        double total = (Long.parseLong(fields[USER_TICKS_FIELD]) + Long.parseLong(fields[USER_TICKS_FIELD + 1]))
                / TICKS_PER_SECOND;
        Double before = secondsAtLastSample.put(task, total);
        return new Stat(
                name.replaceFirst("[-#\\d]+$", "").toLowerCase(Locale.ROOT), total - (before == null ? 0 : before));
    }
}
