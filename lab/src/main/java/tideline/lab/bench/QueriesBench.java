package tideline.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;

@Command(
        name = "queries",
        description = "Builds indexes on a train, brings it back from an outage, and queries it while writes go on.")
final class QueriesBench extends Benchmark {
    private static final List<String> INDEXES =
            List.of("[\"line\",\"status\",\"logged_at\"]", "[\"crew\",\"logged_at\"]", "[\"asset\"]");
    private static final int QUERIES_PER_SECOND = 20;
    private static final int WARM_UP_SECONDS = 15;
    private static final int SMALL_LAG = 10_000;

    @Option(names = "--indexes", description = "How many of three. With none, only the catch-up is measured.")
    private int indexes = 3;

    @Option(names = "--writes", description = "The backlog. Ten minutes are 18 million.")
    private long writes = 18_000_000;

    @Option(names = "--snapshot", description = "The backlog has left the depot's log.")
    private boolean snapshot;

    @Option(names = "--seconds", description = "How long to query in the steady state.")
    private int seconds = 60;

    @Mixin
    private final LinkOptions link = new LinkOptions();

    @Override
    void adjust(SiteOptions options) {
        options.shape = RecordShape.LOCATED_DEFECTS;
    }

    @Override
    void measure(Site site, Report report) throws IOException, InterruptedException {
        report.put("defects", site.workload().defects()).put("indexes", indexes).put("writes", writes);
        try (Past past = new Past(site, writes)) {
            past.preloadDefects();
            past.leaveWith(Homecoming.names(1));
            if (snapshot) {
                past.truncated(writes);
            } else {
                past.logged(writes);
            }
        }
        ReplicaProcess depot = site.depot(Past.DEPOT);
        Homecoming homecoming = new Homecoming(site, depot, 1, link.shape());
        ReplicaProcess train = homecoming.trains().getFirst().replica();
        site.awaitPrepared();
        build(train, report.section("build"));
        homecoming.run(report.section("catch_up"), () -> {});
        if (indexes > 0) {
            try (Paced _ = new Clients(site, depot.api(), 0, Workload.WRITERS).writeAt(site.rate())) {
                recover(train.api(), report.section("after_catch_up"));
                query(train, report.section("steady"));
            }
        }
        Agreement.check(site, report);
        if (indexes > 0 && site.comparesDigests()) {
            compareWithScan(train.api(), report);
        }
    }

    private void build(ReplicaProcess train, Report report) throws IOException, InterruptedException {
        Meter meter = new Meter(train);
        Stopwatch watch = new Stopwatch();
        for (int i = 0; i < indexes; i++) {
            byte[] definition = ("{\"fields\":" + INDEXES.get(i) + "}").getBytes(UTF_8);
            train.api()
                    .send("PUT", "/v1/indexes/defects/index-" + i, definition)
                    .json();
        }
        awaitLevel(train.api());
        report.put("seconds", watch.seconds()).put("cpu_seconds", meter.cpuSeconds());
        report.put("index_mb", megabytes(train.spec().data().resolve("indexes")));
        report.put("store_mb", megabytes(train.spec().data().resolve("store")));
    }

    private static void recover(Api train, Report report) throws IOException, InterruptedException {
        Stopwatch watch = new Stopwatch();
        JsonNode first = ask(train, anyLine(), false);
        report.put("first_query_seconds", watch.seconds()).put("by_index", first.hasNonNull("index"));
        awaitLevel(train);
        report.put("indexes_level_seconds", watch.seconds());
    }

    private void query(ReplicaProcess train, Report report) throws IOException, InterruptedException {
        Paced.Call call =
                () -> WrongResult.unless(ask(train.api(), anyLine(), false).hasNonNull("index"), "a query had to scan");
        Meter withoutQueries = new Meter(train);
        Thread.sleep(WARM_UP_SECONDS * 1000L);
        report.put("train_cores_without_queries", withoutQueries.cores());
        try (Paced queries = new Paced(QUERIES_PER_SECOND, () -> call)) {
            Thread.sleep(WARM_UP_SECONDS * 1000L);
            queries.latencies().reset();
            Thread.sleep(seconds * 1000L);
            queries.latencies()
                    .reportTo(report.put("query_p50_ms", queries.latencies().millisAt(50)), "query");
        }
        report.put("train_peak_mb", withoutQueries.peakMegabytes());
    }

    private static void compareWithScan(Api train, Report report) throws IOException, InterruptedException {
        int line = anyLine();
        JsonNode byIndex = ask(train, line, false);
        Stopwatch watch = new Stopwatch();
        JsonNode byScan = ask(train, line, true);
        report.put("scan_seconds", watch.seconds());
        WrongResult.unless(byIndex.get("records").equals(byScan.get("records")), "the index and a scan differ");
    }

    /** No index serves an {@code $or}. */
    private static JsonNode ask(Api api, int line, boolean byScan) throws IOException, InterruptedException {
        String selector = "{\"line\":" + line + ",\"status\":\"open\",\"severity\":{\"$gte\":4}}";
        String query = """
                {"collection":"defects","selector":%s,"sort":[{"logged_at":"desc"}],"limit":50}
                """.formatted(byScan ? "{\"$or\":[" + selector + "]}" : selector);
        JsonNode answer = api.send("POST", "/v1/query", query.getBytes(UTF_8)).json();
        long newer = Long.MAX_VALUE;
        for (JsonNode record : answer.required("records")) {
            JsonNode body = record.required("body");
            boolean fits = body.path("line").asInt() == line
                    && body.path("status").asText().equals("open")
                    && body.path("severity").asInt() >= 4
                    && body.path("logged_at").asLong() <= newer;
            WrongResult.unless(fits, "line %d's query gave %s", line, record);
            newer = body.path("logged_at").asLong();
        }
        return answer;
    }

    private static void awaitLevel(Api api) throws IOException, InterruptedException {
        while (api.get("/v1/indexes")
                .json()
                .required("indexes")
                .valueStream()
                .anyMatch(index -> !index.path("state").asText().equals("ready")
                        || index.path("behind_writes").asLong() > SMALL_LAG)) {
            Progress.update("waiting for the indexes");
            Thread.sleep(200);
        }
    }

    private static int anyLine() {
        return ThreadLocalRandom.current().nextInt(Workload.LINES);
    }

    private static long megabytes(Path folder) throws IOException {
        try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
            return files.mapToLong(file -> file.toFile().length()).sum() / 1_000_000;
        }
    }
}
