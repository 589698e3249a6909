package tideline.lab.bench.writes;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LagProbe;
import tideline.lab.bench.harness.LinkOptions;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.bench.stub.FleetWriteStream;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;

@Command(
        name = "steady",
        description = "Streams 2,400 writers' writes through a depot to a train, then kills the train.")
public final class SteadyBench extends Benchmark {
    private static final int WARM_UP_SECONDS = 15;
    private static final int SAMPLES = 10;

    @Option(names = "--seconds", description = "How long to measure. A soak takes 1200.")
    private int seconds = 60;

    @Option(names = "--trains", description = "The depot's trains. All but the first are stubs, which store nothing.")
    private int trains = 1;

    @Option(names = "--bursts", description = "The other depots' writes come all at once, every so many seconds.")
    private int burstSeconds;

    @Option(names = "--own-rate", description = "Writes a second by the train's own client. The fleet's mean is 12.")
    private int ownRate;

    @Option(names = "--held", description = "Writes that both replicas hold from the start.")
    private long held = 18_000_000;

    @Option(names = "--preload", description = "Every asset exists from the start.")
    private boolean preload;

    @Option(names = "--log-retention", description = "As for serve.")
    private String retention = "6h";

    @Mixin
    private final LinkOptions link = new LinkOptions();

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        DepotHistory past = new DepotHistory(testbed, held);
        try (past) {
            if (preload) {
                past.preload();
            }
            past.logged(held);
            past.leaveWith(CatchUpRun.names(1));
        }
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT, "--log-retention", retention);
        Train train = testbed.train(depot, "--log-retention", retention);
        train.link().shape(link.shape());
        train.link().heal();
        testbed.startAll();
        testbed.awaitPrepared();
        try (FleetWriteStream feed = new FleetWriteStream(testbed, past, depot, trains - 1)) {
            feed.sendInBursts(burstSeconds);
            try (FixedRateCalls _ = new BenchClients(testbed, train.api(), 1, 1).writeAt(ownRate)) {
                Progress.say("warming up");
                Thread.sleep(WARM_UP_SECONDS * 1000L);
                stream(depot, train, feed, report);
            }
            restart(train, report);
        }
        AgreementCheck.check(testbed, report);
    }

    private void stream(ReplicaProcess depot, Train train, FleetWriteStream feed, BenchReport report)
            throws IOException, InterruptedException {
        ProcessMeter depotMeter = new ProcessMeter(depot);
        ProcessMeter trainMeter = new ProcessMeter(train.replica());
        long repackedBefore = repackedWrites(depot);
        long bytesBefore = train.linkBytes();
        long writesBefore = feed.writesSent();
        Stopwatch watch = new Stopwatch();
        try (FixedRateCalls lag = LagProbe.start(depot.api(), train.api())) {
            for (int sample = 1; sample <= SAMPLES; sample++) {
                watch.sleepUntil((double) seconds * sample / SAMPLES);
                long memory = train.replica().usage().residentBytes() / 1_000_000;
                long log = train.api().status().path("log").path("bytes").asLong() / 1_000_000;
                Progress.say("the train has %,d MB of memory and %,d MB of log", memory, log);
                report.append("train_mb", memory).append("train_log_mb", log);
            }
            lag.latencies().reportTo(report, "lag");
        }
        long writes = feed.writesSent() - writesBefore;
        report.put("trains", trains).put("seconds", seconds).put("writes_per_second", writes / watch.seconds());
        report.put("link_bytes_per_write", (double) (train.linkBytes() - bytesBefore) / writes);
        report.put("depot_cores", depotMeter.cores()).put("train_cores", trainMeter.cores());
        report.put("repacked_per_write", (double) (repackedWrites(depot) - repackedBefore) / writes);
        report.put("depot_peak_mb", depotMeter.peakMegabytes()).put("train_peak_mb", trainMeter.peakMegabytes());
    }

    /** 0 for a release that does not count them. */
    private static long repackedWrites(ReplicaProcess depot) throws IOException, InterruptedException {
        return depot.api().status().at("/sent/repacked_writes").asLong();
    }

    private static void restart(Train train, BenchReport report) throws IOException, InterruptedException {
        Progress.say("killing the train");
        train.replica().kill();
        Stopwatch watch = new Stopwatch();
        train.replica().start();
        report.put("restart_seconds", watch.seconds());
        AgreementCheck.awaitReadable(train.api(), "current");
        report.put("restart_to_current_seconds", watch.seconds());
    }
}
