package tideline.lab.bench.handshake;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.clock.ClockMap;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.bench.stub.StubTrain;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Latencies;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.workload.Workload;
import tideline.testkit.link.Direction;

@Command(
        name = "restarts",
        description = "Measures the handshake after every one of 2,400 writers has restarted often.")
public final class RestartsBench extends Benchmark {
    /** In every run, so that ticks are as long to write down whatever the number of restarts. */
    private static final int WRITES_SINCE = 1_800_000;

    private static final int WARM_UP_HANDSHAKES = 300;
    private static final int TIMED_HANDSHAKES = 1_000;

    @Option(names = "--restarts", description = "How often each writer has restarted.")
    private int restarts = 1_000;

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("restarts", restarts);
        ClockMap held;
        try (DepotHistory past = new DepotHistory(testbed, (restarts + 1L) * Workload.WRITERS + WRITES_SINCE)) {
            past.restartEveryWriter(restarts + 1);
            past.logged(WRITES_SINCE);
            past.leaveWith(CatchUpRun.names(1));
            held = past.map();
            report.put("clocks", past.lineage().size());
        }
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        Train train = testbed.train(depot);
        Stopwatch watch = new Stopwatch();
        testbed.startAll();
        report.put("start_seconds", watch.seconds());
        testbed.awaitPrepared();
        countBytes(train, report);
        System.gc();
        try (FixedRateCalls _ = BenchClients.writeAsFleet(testbed, depot, 0)) {
            shakeHands(testbed, depot, held, WARM_UP_HANDSHAKES);
            shakeHands(testbed, depot, held, TIMED_HANDSHAKES).reportWithMedianTo(report, "dial_to_verdict");
        }
        report.put("depot_peak_mb", new ProcessMeter(depot).peakMegabytes());
        AgreementCheck.check(testbed, report);
    }

    /** Nothing is missing, so all that crosses a real train's link is TLS, handshake and verdicts. */
    private static void countBytes(Train train, BenchReport report) throws IOException, InterruptedException {
        train.link().heal();
        AgreementCheck.awaitReadable(train.api(), "current");
        Thread.sleep(500); // The verdicts may follow the moment at which it knows that it is current.
        JsonNode status = train.api().status();
        report.put("map_entries", status.path("clock_map_entries").asLong());
        report.put("bytes_to_depot", train.link().bytes(Direction.OUT));
        report.put("bytes_to_train", train.link().bytes(Direction.BACK));
    }

    private static Latencies shakeHands(Testbed testbed, ReplicaProcess depot, ClockMap held, int times)
            throws IOException, InterruptedException {
        Latencies latencies = new Latencies();
        for (int i = 0; i < times; i++) {
            try (StubTrain train = new StubTrain(testbed, "stand-in-" + i)) {
                Stopwatch watch = new Stopwatch();
                train.link(depot, held);
                train.ask(held);
                latencies.record(watch.seconds());
            }
            Progress.update("%d handshakes", i);
        }
        return latencies;
    }
}
