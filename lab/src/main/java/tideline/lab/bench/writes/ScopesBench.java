package tideline.lab.bench.writes;

import java.io.IOException;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.base.disk.FileTrees;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LagProbe;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.TestbedOptions;
import tideline.lab.bench.harness.Train;
import tideline.lab.bench.stub.FleetWriteStream;
import tideline.lab.bench.stub.ScopedStubs;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Distribution;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;

@Command(
        name = "scopes",
        description =
                "Streams 2,400 writers' writes through a depot, first alone, and then to trains that each hold a"
                        + " different twentieth of the records. One train is real, and the others are stubs, which store nothing.")
public final class ScopesBench extends Benchmark {
    private static final int WARM_UP_SECONDS = 15;
    private static final int SECONDS_TO_CATCH_UP = 300;

    /** A stream that lacks no more than this of the fleet's writing is live. */
    private static final int LIVE_SECONDS = 5;

    @Option(names = "--seconds", description = "How long to measure each part.")
    private int seconds = 60;

    @Option(names = "--trains", description = "At most 400, since there are no more different scopes.")
    private int trains = 200;

    @Option(names = "--held", description = "Writes that all replicas hold from the start.")
    private long held = 18_000_000;

    public ScopesBench() {
        super(100_000_000);
    }

    @Override
    protected void adjust(TestbedOptions options) {
        options.shape = RecordShape.LINES;
    }

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        DepotHistory past = new DepotHistory(testbed, held);
        try (past) {
            past.truncated(held);
            past.settle();
            past.leaveWith(CatchUpRun.names(1));
        }
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        Train train = testbed.train(depot);
        Workload.Scope scope = testbed.workload().scopeOf(BenchClients.firstWriterOf(1));
        train.narrowTo(scope.ranges());
        report.put("train_percent_of_writes", 100 * scope.shareOfWrites());
        report.put("train_percent_of_store", percentOfDisk(train.replica(), depot, "store"));
        testbed.startAll();
        testbed.awaitPrepared();
        try (var _ = new FleetWriteStream(testbed, past, depot, 0);
                var stubs = new ScopedStubs()) {
            Thread.sleep(WARM_UP_SECONDS * 1000L);
            Progress.say("measuring the depot alone");
            report.put("depot_cores_alone", coresOf(depot));

            train.link().heal();
            stubs.add(trains - 1, testbed, depot, past.map());
            Progress.say("waiting for the trains to catch up");
            for (var watch = new Stopwatch(); !areLive(depot, testbed); Thread.sleep(1_000)) {
                WrongResult.unless(watch.seconds() < SECONDS_TO_CATCH_UP, "the trains did not catch up");
            }
            Thread.sleep(WARM_UP_SECONDS * 1000L);
            Progress.say("measuring the depot with its trains");
            stream(depot, train, stubs, report);
            WrongResult.unless(areLive(depot, testbed), "some trains have fallen behind, or lost their links");
        }
        AgreementCheck.check(testbed, report);
    }

    private void stream(ReplicaProcess depot, Train train, ScopedStubs stubs, BenchReport report)
            throws IOException, InterruptedException {
        long[] before = stubs.bytesReceived();
        long trainBefore = train.linkBytes();
        var trainMeter = new ProcessMeter(train.replica());
        try (FixedRateCalls lag = LagProbe.start(depot.api(), train.api())) {
            report.put("trains", 1 + before.length).put("depot_cores", coresOf(depot));
            long[] after = stubs.bytesReceived();
            Distribution rates = Distribution.of(DoubleStream.concat(
                    IntStream.range(0, after.length).mapToDouble(stub -> megabits(after[stub] - before[stub])),
                    DoubleStream.of(megabits(train.linkBytes() - trainBefore))));
            report.put("median_mbit", rates.median()).put("highest_mbit", rates.max());
            report.put("train_mbit", megabits(train.linkBytes() - trainBefore)).put("train_cores", trainMeter.cores());
            lag.latencies().reportTo(report, "lag");
        }
        report.put("train_percent_of_log", 100.0 * logBytes(train.replica()) / logBytes(depot));
    }

    private boolean areLive(ReplicaProcess depot, Testbed testbed) throws IOException, InterruptedException {
        return depot.api()
                        .status()
                        .path("links")
                        .valueStream()
                        .filter(link -> link.hasNonNull("scope")
                                && link.path("streaming").asBoolean())
                        .filter(link ->
                                link.path("peer_missing_writes").asLong() <= (long) LIVE_SECONDS * testbed.rate())
                        .count()
                == trains;
    }

    private double coresOf(ReplicaProcess replica) throws IOException, InterruptedException {
        var meter = new ProcessMeter(replica);
        Thread.sleep(seconds * 1000L);
        return meter.cores();
    }

    private double megabits(long bytes) {
        return bytes * 8 / 1e6 / seconds;
    }

    private static long logBytes(ReplicaProcess replica) throws IOException, InterruptedException {
        return replica.api().status().at("/log/bytes").asLong();
    }

    private static double percentOfDisk(ReplicaProcess part, ReplicaProcess whole, String folder) {
        return 100.0
                * FileTrees.sizeBytes(part.spec().data().resolve(folder))
                / FileTrees.sizeBytes(whole.spec().data().resolve(folder));
    }
}
