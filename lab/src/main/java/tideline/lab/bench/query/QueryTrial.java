package tideline.lab.bench.query;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.CatchUpResult;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LinkOptions;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;

/** One return of a train that has some indexes, and what its crew then waits for. */
final class QueryTrial {
    /** @param interruptMegabytes the train is killed and started again once so much has crossed its link; 0 for never */
    record Plan(int indexes, boolean queriesMeanwhile, long interruptMegabytes) {
        boolean isPlain() {
            return !queriesMeanwhile && interruptMegabytes == 0;
        }
    }

    private static final int QUERIES_PER_SECOND = 20;
    private static final int WARM_UP_SECONDS = 10;

    @Option(names = "--others", split = ";", description = "The fields of the second and third indexes, in JSON.")
    private List<String> others = List.of("[\"crew\",\"logged_at\"]", "[\"asset\"]");

    @Option(
            names = "--seconds",
            description = "How long to measure the steady state, with queries and without. 0 skips it.")
    private int seconds = 30;

    @Option(names = "--recovery", description = "Also times the first answer after a kill, and after damage.")
    private boolean recovery;

    @Mixin
    private final LinkOptions link = new LinkOptions();

    void run(Plan plan, Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        int indexes = plan.indexes();
        report.put("indexes", indexes);
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        CatchUpRun catchUp = new CatchUpRun(testbed, depot, 1, link.shape());
        Train train = catchUp.trains().getFirst();
        testbed.awaitPrepared();
        build(indexes, train.replica(), report);
        testbed.awaitIdle();
        if (plan.interruptMegabytes() > 0) {
            interrupt(train, plan.interruptMegabytes());
            report.put("interrupted", true);
        }
        catchUp.run(new BenchReport(), () -> {
            if (indexes > 0) {
                awaitFirstAnswer(catchUp, train.api(), plan.queriesMeanwhile() ? QUERIES_PER_SECOND : 0, report);
            }
        });
        CatchUpResult result = catchUp.firstArrival();
        report.put("came", CatchUpResult.wayOf(result.received())).put("link_mb", result.linkBytes() / 1e6);
        report.put("current_seconds", result.seconds()).put("train_cpu_seconds", result.cpuSeconds());
        try (FixedRateCalls _ = BenchClients.writeAsFleet(testbed, depot, 0)) {
            if (seconds > 0 && plan.isPlain()) {
                steadyState(indexes, train.replica(), report);
            }
            if (recovery && indexes > 0 && plan.isPlain()) {
                recover(train.replica(), report);
            }
        }
        AgreementCheck.check(testbed, new BenchReport());
        if (indexes > 0) {
            report.put("matches_compared", new DefectQueries(train.api()).compareWithScan(testbed.workload()));
        }
        Progress.say("%s", report);
    }

    private void build(int indexes, ReplicaProcess train, BenchReport report) throws IOException, InterruptedException {
        ProcessMeter meter = new ProcessMeter(train);
        Stopwatch watch = new Stopwatch();
        for (int i = 0; i < indexes; i++) {
            String fields = i == 0 ? DefectQueries.FIELDS : others.get(i - 1);
            train.api().call("PUT", "/v1/indexes/defects/index-" + i, "{\"fields\":" + fields + "}");
        }
        while (train.api().get("/v1/indexes").json().findValuesAsText("state").stream()
                .anyMatch(state -> !state.equals("ready"))) {
            Progress.update("waiting for the indexes");
            Thread.sleep(50);
        }
        if (indexes > 0) {
            report.put("build_seconds", watch.seconds()).put("build_cpu_seconds", meter.cpuSeconds());
            report.put("built_mb", indexMegabytes(train));
        }
    }

    private static void interrupt(Train train, long megabytes) throws IOException, InterruptedException {
        train.link().heal();
        while (train.linkBytes() < megabytes * 1_000_000) {
            Thread.sleep(10);
        }
        train.replica().kill();
        train.link().cut();
        train.replica().start();
    }

    /** Asks the moment that the train says that it is current, while all the writes go on. */
    private static void awaitFirstAnswer(CatchUpRun catchUp, Api train, int queriesDuring, BenchReport report)
            throws IOException, InterruptedException {
        Stopwatch sinceRestored = new Stopwatch();
        var queries = new DefectQueries(train);
        try (FixedRateCalls during = new FixedRateCalls(queriesDuring, () -> queries::askByIndex)) {
            catchUp.awaitAllCurrent();
            queries.askByIndex();
            report.put("first_answer_seconds", sinceRestored.seconds());
            report.put("after_current_seconds", sinceRestored.seconds() - catchUp.seconds());
            if (queriesDuring > 0) {
                during.latencies().reportTo(report, "during");
            }
        }
    }

    private void steadyState(int indexes, ReplicaProcess train, BenchReport report)
            throws IOException, InterruptedException {
        Thread.sleep(WARM_UP_SECONDS * 1000L);
        ProcessMeter withoutQueries = new ProcessMeter(train);
        Thread.sleep(seconds * 1000L);
        report.put("cores_without_queries", withoutQueries.cores()).put("index_mb", indexMegabytes(train));
        if (indexes == 0) {
            return;
        }
        var queries = new DefectQueries(train.api());
        try (FixedRateCalls paced = new FixedRateCalls(QUERIES_PER_SECOND, () -> queries::askByIndex)) {
            Thread.sleep(WARM_UP_SECONDS * 1000L);
            paced.latencies().reset();
            ProcessMeter withQueries = new ProcessMeter(train);
            Thread.sleep(seconds * 1000L);
            report.put("cores_with_queries", withQueries.cores());
            paced.latencies().reportWithMedianTo(report, "query");
        }
    }

    private static void recover(ReplicaProcess train, BenchReport report) throws IOException, InterruptedException {
        train.kill();
        report.put("after_kill_seconds", timeStartAndFirstAnswer(train));
        train.kill();
        for (Path file : indexFiles(train)) {
            Files.write(file, new byte[] {1}, StandardOpenOption.APPEND);
        }
        report.put("after_damage_seconds", timeStartAndFirstAnswer(train));
    }

    private static double timeStartAndFirstAnswer(ReplicaProcess train) throws IOException, InterruptedException {
        Stopwatch watch = new Stopwatch();
        train.start();
        new DefectQueries(train.api()).askByIndex();
        return watch.seconds();
    }

    private static long indexMegabytes(ReplicaProcess train) {
        return indexFiles(train).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum()
                / 1_000_000;
    }

    /** Files come and go while it looks. */
    private static List<Path> indexFiles(ReplicaProcess train) {
        return childrenOf(train.spec().data().resolve("indexes").toFile())
                .flatMap(QueryTrial::childrenOf)
                .map(File::toPath)
                .toList();
    }

    private static Stream<File> childrenOf(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }
}
