package tideline.lab.bench;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "evening-report",
        mixinStandardHelpOptions = true,
        description = "Sums up what the hosts of an 'evening' printed, and compares their digests.")
final class EveningReportCommand implements Callable<Integer> {
    private static final List<String> WORST_OF = List.of(
            "first_data_seconds", "own_backlog_safe_seconds", "train_write_p99_ms", "train_read_p99_ms", "link_mb");

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "Each holds one or more hosts' lines.")
    private List<Path> files = List.of();

    @Override
    public Integer call() throws IOException {
        List<JsonNode> hosts = new ArrayList<>();
        for (Path file : files) {
            hosts.addAll(new ObjectMapper()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(file.toFile())
                    .readAll());
        }
        BenchReport report = new BenchReport().put("bench", "evening");
        boolean verified = true;
        try {
            check(hosts, report);
        } catch (WrongResult e) {
            verified = false;
            report.put("wrong", String.valueOf(e.getMessage()));
        }
        sumUp(hosts, report);
        System.out.println(report.put("verified", verified));
        return verified ? 0 : 1;
    }

    private static void check(List<JsonNode> hosts, BenchReport report) {
        int expected = hosts.getFirst().path("hosts").asInt();
        WrongResult.unless(hosts.size() == expected, "only %d of %d hosts reported", hosts.size(), expected);
        hosts.forEach(host -> WrongResult.unless(!host.has("wrong"), "%s: %s", host.path("name"), host.path("wrong")));
        List<JsonNode> alive =
                hosts.stream().filter(host -> !host.has("killed_at_seconds")).toList();
        long digests =
                alive.stream().map(host -> host.required("digest")).distinct().count();
        WrongResult.unless(digests == 1, "there are %d different digests", digests);
        report.put("equal_digests", alive.size())
                .put("records", alive.getFirst().path("records").asLong());
    }

    private static void sumUp(List<JsonNode> hosts, BenchReport report) {
        List<JsonNode> trains = withDuty(hosts, "returning");
        double[] seconds = figures(trains, "seconds").sorted().toArray();
        report.put("trains", trains.size()).put("seconds_p50", percentile(seconds, 50));
        report.put("seconds_p90", percentile(seconds, 90)).put("seconds_p99", percentile(seconds, 99));
        BenchReport came = report.section("came");
        trains.stream()
                .collect(groupingBy(train -> train.path("came").asText(), TreeMap::new, counting()))
                .forEach((way, count) -> came.put(way, count.longValue()));
        BenchReport worst = report.section("worst_train");
        WORST_OF.forEach(name -> worst.put(name, most(trains, name)));
        List<JsonNode> depots = withDuty(hosts, "depot");
        for (String cpu : List.of("cpu_seconds", "cpu_seconds_above_quiet")) {
            report.put("depot_" + cpu + "_a_train", figures(depots, cpu).sum() / trains.size());
        }
        for (String duty : List.of("connected", "returning")) {
            BenchReport lag = report.section("worst_" + duty);
            List.of("lag_p99_ms", "lag_max_ms").forEach(name -> lag.put(name, most(withDuty(hosts, duty), name)));
        }
        report.put("all_had_everything_after_seconds", most(hosts, "had_everything_after_seconds"));
    }

    private static List<JsonNode> withDuty(List<JsonNode> hosts, String duty) {
        return hosts.stream()
                .filter(host -> host.path("duty").asText().equals(duty))
                .toList();
    }

    /** A figure that is null took too long to measure, and so is not passed over. */
    private static DoubleStream figures(List<JsonNode> hosts, String name) {
        return hosts.stream()
                .filter(host -> host.has(name))
                .mapToDouble(host ->
                        host.get(name).isNull() ? Double.NaN : host.get(name).asDouble());
    }

    private static double most(List<JsonNode> hosts, String name) {
        return figures(hosts, name).max().orElse(Double.NaN);
    }

    private static double percentile(double[] sorted, int percent) {
        return sorted.length == 0 ? Double.NaN : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
}
