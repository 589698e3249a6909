package tideline.lab.bench.catchup;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpResult;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LinkOptions;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.server.text.Units;
import tideline.sync.model.ReplicaEvent;

@Command(
        name = "weekend",
        description = "Counts a depot's scans when trains that were off for longer than --reclaim-after are switched"
                + " on one after another, and each needs a whole snapshot.")
public final class WeekendBench extends Benchmark {
    private static final int LOGGED_WRITES = 60_000;

    /** The others are wiped once they are current, since each takes as much disk as the depot. */
    private static final int TRAINS_COMPARED = 2;

    @Option(names = "--trains", description = "How many were off.")
    private int trains = 20;

    @Option(names = "--writes", description = "The writes that all missed. The first to leave missed twice as many.")
    private long writes = 2_000_000;

    @Option(names = "--within", description = "The time over which their returns are spread.")
    private String within = "10m";

    @Mixin
    private final LinkOptions link = new LinkOptions();

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        prepare(testbed);
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        depot.start();
        testbed.awaitPrepared();
        ProcessMeter meter = new ProcessMeter(depot);
        Duration interval = Units.duration(within).dividedBy(trains);
        List<Future<CatchUpResult>> returns = new ArrayList<>();
        try (FixedRateCalls _ = BenchClients.writeAsFleet(testbed, depot, 1_000)) {
            for (int number = 0; number < trains; number++) {
                Train train = testbed.train(depot);
                returns.add(Parallel.start(() -> switchOn(testbed, train)));
                Thread.sleep(interval);
            }
            for (Future<CatchUpResult> each : returns) {
                CatchUpResult result = Parallel.await(each);
                report.append("seconds", Math.round(result.seconds()));
                report.append("link_mb", result.linkBytes() / 1_000_000);
            }
        }
        report.put("scans", timesLogged(depot, new ReplicaEvent.ScanBegun("")));
        report.put("depot_cpu_seconds", meter.cpuSeconds());
        AgreementCheck.check(testbed, report);
    }

    private void prepare(Testbed testbed) throws IOException, InterruptedException {
        try (DepotHistory past = new DepotHistory(testbed, 2 * writes + LOGGED_WRITES)) {
            past.preload();
            past.settle();
            for (String train : CatchUpRun.names(trains)) {
                past.truncated(writes / trains);
                past.leaveWith(List.of(train));
            }
            past.truncated(writes);
            past.reclaim();
            past.logged(LOGGED_WRITES);
        }
    }

    private CatchUpResult switchOn(Testbed testbed, Train train) throws IOException, InterruptedException {
        train.link().shape(link.shape());
        train.replica().start();
        CatchUpResult result = CatchUpResult.watch(testbed.oracle(), train, Duration.ofMillis(100));
        Progress.say("%s is current after %.1f s", Train.nameOf(train.number()), result.seconds());
        WrongResult.unless(
                timesLogged(train.replica(), new ReplicaEvent.SnapshotJoined()) == 1, "a train had no whole snapshot");
        if (train.number() < trains - TRAINS_COMPARED) {
            testbed.retire(train);
        }
        return result;
    }

    private static long timesLogged(ReplicaProcess replica, ReplicaEvent event) throws IOException {
        return Files.readAllLines(replica.spec().logFile()).stream()
                .filter(line -> line.contains(event.describe()))
                .count();
    }
}
