package tideline.lab.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * One run of YCSB's own client, in a process of its own, as it summed itself up.
 *
 * @param succeeded operations that returned OK, counting each read and its check of the value separately
 * @param failed those that returned anything else, such as a record not found or a wrong value
 */
record YcsbRun(String workload, long operationsPerSecond, Map<String, Latency> latency, long succeeded, long failed) {
    record Latency(long medianMicros, long p99Micros) {}

    private static final Pattern FIGURE = Pattern.compile("^\\[([A-Z-]+)], ([^,]+), ([0-9.E]+)$", Pattern.MULTILINE);
    private static final List<String> OPERATIONS = List.of("READ", "UPDATE", "INSERT", "SCAN", "READ-MODIFY-WRITE");

    /** @param phase {@code -load} or {@code -t} */
    static YcsbRun of(String workload, String phase, Map<String, Object> properties)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                "site.ycsb.Client",
                phase));
        properties.forEach((name, value) -> command.addAll(List.of("-p", name + "=" + value)));
        Process client = new ProcessBuilder(command).redirectErrorStream(true).start();
        String report = new String(client.getInputStream().readAllBytes(), UTF_8);
        YcsbRun run = parse(workload, report);
        if (client.waitFor() != 0 || run.succeeded() == 0) {
            throw new IOException("YCSB failed:\n" + report);
        }
        return run;
    }

    private static YcsbRun parse(String workload, String report) {
        Map<String, Long> figures = new HashMap<>();
        FIGURE.matcher(report)
                .results()
                .forEach(line ->
                        figures.put(line.group(1) + " " + line.group(2), (long) Double.parseDouble(line.group(3))));
        Map<String, Latency> latency = new TreeMap<>();
        for (String operation : OPERATIONS) {
            Long median = figures.get(operation + " 50thPercentileLatency(us)");
            Long p99 = figures.get(operation + " 99thPercentileLatency(us)");
            if (median != null && p99 != null) {
                latency.put(operation, new Latency(median, p99));
            }
        }
        long succeeded = sum(figures, "Return=OK");
        long perSecond = figures.getOrDefault("OVERALL Throughput(ops/sec)", 0L);
        return new YcsbRun(workload, perSecond, latency, succeeded, sum(figures, "Return=") - succeeded);
    }

    private static long sum(Map<String, Long> figures, String part) {
        return figures.entrySet().stream()
                .filter(figure -> figure.getKey().contains(part))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
