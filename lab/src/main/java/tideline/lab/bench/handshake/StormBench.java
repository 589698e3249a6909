package tideline.lab.bench.handshake;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.clock.ClockMap;
import tideline.clock.Verdict;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LagProbe;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.bench.stub.StubTrain;
import tideline.lab.fleet.LinkShape;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Latencies;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;

@Command(
        name = "storm",
        description = "Returns many real trains to one depot at once, while hundreds more shake hands.")
public final class StormBench extends Benchmark {
    @Option(names = "--writes", description = "The backlog.")
    private long writes = 18_000_000;

    @Option(names = "--held", description = "Writes from before the outage.")
    private long held = 1_800_000;

    @Option(names = "--trains", description = "Real trains, which take the whole backlog.")
    private int trains = 32;

    @Option(names = "--handshakes", description = "Stubs, which each get a verdict and hang up.")
    private int handshakes = 700;

    @Option(names = "--seconds", description = "The time over which the stubs come.")
    private int seconds = 60;

    @Option(
            names = "--crowd-dir",
            description =
                    "Puts all trains but the first in this folder, on another disk, and off the first one's cores.")
    private @Nullable Path crowdDir;

    private final Latencies toVerdict = new Latencies();

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes).put("trains", trains);
        if (crowdDir != null && trains > 1) {
            testbed.setApart(CatchUpRun.names(trains).subList(1, trains), crowdDir);
        }
        report.put("crowd_apart", testbed.hasCrowdApart());
        ClockMap heldByTrains;
        try (DepotHistory past = new DepotHistory(testbed, held + writes)) {
            past.logged(held);
            past.leaveWith(CatchUpRun.names(trains));
            heldByTrains = past.map();
            past.logged(writes);
            past.leaveWith(List.of(Train.nameOf(trains)));
        }
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        CatchUpRun catchUp = new CatchUpRun(testbed, depot, trains, LinkShape.UNLIMITED);
        Train stayed = testbed.trainBesideDepot(depot);
        stayed.link().heal();
        stayed.replica().start();
        catchUp.writeOffline(writes, report);
        catchUp.run(report, () -> {
            try (FixedRateCalls lag = LagProbe.start(depot.api(), stayed.api())) {
                shakeHands(testbed, depot, heldByTrains);
                catchUp.awaitAllCurrent();
                lag.latencies().reportTo(report, "live_lag");
            }
        });
        WrongResult.unless(catchUp.total("snapshots") == 0, "a train was sent to a snapshot");
        toVerdict.reportTo(report.put("handshakes", toVerdict.count()), "dial_to_verdict");
        report.put("writes_per_depot_cpu_second", catchUp.total("writes") / catchUp.depotCpuSeconds());
        report.put("link_bytes_per_write", (double) catchUp.linkBytes() / catchUp.total("writes"));
        AgreementCheck.check(testbed, report);
    }

    private void shakeHands(Testbed testbed, ReplicaProcess depot, ClockMap map)
            throws IOException, InterruptedException {
        Stopwatch sinceStart = new Stopwatch();
        Parallel.forEach(IntStream.range(0, handshakes).boxed().toList(), number -> {
            sinceStart.sleepUntil((double) seconds * number / handshakes);
            try (StubTrain train = new StubTrain(testbed, "stand-in-" + number)) {
                Stopwatch watch = new Stopwatch();
                train.link(depot, map);
                Verdict verdict = train.ask(map).verdict();
                toVerdict.record(watch.seconds());
                WrongResult.unless(verdict.kind() == Verdict.Kind.DELTA, "a stub's verdict was %s", verdict);
            }
        });
    }
}
