package tideline.lab.bench.catchup;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LinkOptions;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Workload;

@Command(name = "snapshot", description = "Times trains that return after the log has dropped what they missed.")
public final class SnapshotBench extends Benchmark {
    /** A snapshot reads none of the log, so only its last moments are prepared. */
    private static final int LOGGED_WRITES = 60_000;

    @Option(names = "--writes", description = "The writes missed. Nine hours are 972 million.")
    private long writes = 97_200_000;

    @Option(names = "--restarts", description = "How often every writer restarted meanwhile. A year is 365.")
    private int restarts;

    @Option(names = "--trains", description = "How many return together.")
    private int trains = 1;

    @Option(names = "--then-empty", description = "Afterwards, times the full snapshot that a train with no data gets.")
    private boolean thenEmpty;

    @Option(names = "--cuts", description = "How often to break the first train's connection on the way.")
    private int cuts;

    @Option(names = "--cut-every", description = "Megabytes between those cuts.")
    private int cutEveryMegabytes = 20;

    @Mixin
    private final LinkOptions link = new LinkOptions();

    private int cutsMade;

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes).put("trains", trains);
        prepare(testbed);
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        CatchUpRun catchUp = new CatchUpRun(testbed, depot, trains, link.shape());
        catchUp.writeOffline(writes, report);
        catchUp.run(report, () -> keepCutting(catchUp));
        conclude(testbed, catchUp, report.put("cuts", cutsMade));
        if (thenEmpty) {
            for (Train train : catchUp.trains()) {
                testbed.retire(train);
            }
            BenchReport full = report.section("full");
            CatchUpRun newcomer = new CatchUpRun(testbed, depot, 1, link.shape());
            newcomer.run(full, () -> {});
            conclude(testbed, newcomer, full);
        }
    }

    private void conclude(Testbed testbed, CatchUpRun catchUp, BenchReport report)
            throws IOException, InterruptedException {
        int count = catchUp.trains().size();
        WrongResult.unless(catchUp.total("snapshots") >= count, "a train is current without a snapshot");
        report.put("link_mb", catchUp.linkBytes() / 1e6 / count);
        report.put("live_writes", catchUp.total("writes") / count);
        link.reportTo(report, catchUp.seconds(), catchUp.linkBytes() / count);
        Progress.say("so far: %s", report);
        AgreementCheck.check(testbed, report);
    }

    private void prepare(Testbed testbed) throws IOException, InterruptedException {
        long openings = (long) restarts * Workload.WRITERS;
        try (DepotHistory past = new DepotHistory(testbed, LOGGED_WRITES + openings + writes + LOGGED_WRITES)) {
            past.preload();
            past.truncated(LOGGED_WRITES);
            past.leaveWith(CatchUpRun.names(trains));
            past.restartEveryWriter(restarts);
            past.truncated(writes);
            past.logged(LOGGED_WRITES);
        }
    }

    private void keepCutting(CatchUpRun catchUp) throws InterruptedException {
        Train train = catchUp.trains().getFirst();
        while (cutsMade < cuts && !catchUp.allAreCurrent()) {
            if (train.linkBytes() >= (cutsMade + 1) * (cutEveryMegabytes * 1_000_000L)) {
                train.link().reset();
                cutsMade++;
            }
            Thread.sleep(5);
        }
    }
}
