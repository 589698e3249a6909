package tideline.lab.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.Ports;

/** The files for Prometheus and Grafana in {@code deploy}, as they are shipped, against a real Prometheus. */
class MonitoringIT {
    private static final Path HOME = Path.of(System.getProperty("tideline.home"));
    private static final Path DEPLOY = HOME.resolve("deploy");

    /** These have a series only for a replica that needs attention. */
    private static final Pattern ONLY_IN_TROUBLE =
            Pattern.compile("replica:tideline_silent_seconds|tideline_fleet_(missing|unsent)_writes");

    @BeforeAll
    static void requirePrometheus() {
        assumeTrue(
                System.getenv("CI") != null
                        || Stream.of(System.getenv("PATH").split(":"))
                                .anyMatch(folder -> Files.isExecutable(Path.of(folder, "prometheus"))),
                "Prometheus is not installed, so the alerts and the dashboard were not tested.");
    }

    @Test
    void theAlertsFireAsTheirExamplesSay() throws Exception {
        Process check = new ProcessBuilder("promtool", "test", "rules", "alerts.test.yml")
                .directory(DEPLOY.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(check.getInputStream().readAllBytes(), UTF_8);

        assertEquals(0, check.waitFor(), output);
    }

    @Test
    @Timeout(600)
    void everyQueryOfTheDashboardAnswersFromADepotWithTlsAndTokens(@TempDir Path folder) throws Exception {
        try (var depot = GuardedDepot.start(folder, "https")) {
            var address = new InetSocketAddress("127.0.0.1", Ports.freeBlock(1));
            Process prometheus = startPrometheus(folder, depot, address.getPort());
            try {
                var api = new Api(address);
                while (!hasScrapedTwice(api)) {
                    assertTrue(prometheus.isAlive(), Files.readString(folder.resolve("prometheus.log")));
                    Thread.sleep(500);
                }
                for (String query : dashboardQueries()) {
                    JsonNode series = ask(api, query);
                    assertTrue(!series.isEmpty() || namesDocumentedTrouble(query), query);
                }
                assertEquals(
                        "1",
                        ask(api, "tideline_state{role='depot', state='current'}")
                                .at("/0/value/1")
                                .asText());
            } finally {
                prometheus.destroyForcibly().waitFor();
            }
        }
    }

    private static Process startPrometheus(Path folder, GuardedDepot depot, int port) throws IOException {
        Files.copy(DEPLOY.resolve("prometheus.yml"), folder.resolve("prometheus.yml"));
        Files.copy(DEPLOY.resolve("alerts.yml"), folder.resolve("alerts.yml"));
        Files.copy(depot.authority(), folder.resolve("ca.pem"));
        Files.writeString(folder.resolve("read-token"), GuardedDepot.READ_TOKEN + "\n");
        Files.writeString(
                folder.resolve("depots.yml"),
                "- targets: ['%s']".formatted(URI.create(depot.url()).getAuthority()));
        return new ProcessBuilder(
                        "prometheus",
                        "--config.file=" + folder.resolve("prometheus.yml"),
                        "--storage.tsdb.path=" + folder.resolve("series"),
                        "--web.listen-address=127.0.0.1:" + port)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("prometheus.log").toFile())
                .start();
    }

    /** A rate needs two samples. */
    private static boolean hasScrapedTwice(Api prometheus) throws InterruptedException {
        try {
            return !ask(prometheus, "count_over_time(tideline_cpu_seconds_total[10m]) >= 2")
                    .isEmpty();
        } catch (IOException _) {
            return false;
        }
    }

    private static List<String> dashboardQueries() throws IOException {
        List<String> queries = new ObjectMapper()
                .readTree(DEPLOY.resolve("grafana-dashboard.json").toFile())
                .findValuesAsText("expr");
        assertFalse(queries.isEmpty());
        return queries.stream()
                .map(query -> query.replace("$__rate_interval", "10m"))
                .toList();
    }

    private static boolean namesDocumentedTrouble(String query) throws IOException {
        String known =
                Files.readString(HOME.resolve("docs/fleet-view.md")) + Files.readString(DEPLOY.resolve("alerts.yml"));
        return ONLY_IN_TROUBLE.matcher(query).results().map(MatchResult::group).anyMatch(known::contains);
    }

    private static JsonNode ask(Api prometheus, String query) throws IOException, InterruptedException {
        return prometheus
                .get("/api/v1/query?query=" + URLEncoder.encode(query, UTF_8))
                .json()
                .at("/data/result");
    }
}
