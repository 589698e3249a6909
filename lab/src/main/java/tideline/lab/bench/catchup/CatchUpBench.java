package tideline.lab.bench.catchup;

import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpResult;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LinkOptions;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.TestbedOptions;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.WrongResult;
import tideline.lab.prepare.PreparedFolder;
import tideline.lab.workload.RecordShape;

@Command(name = "catch-up", description = "Times trains that return to a backlog of 2,400 writers' writes.")
public final class CatchUpBench extends Benchmark {
    /** How long a train that is about to fall off the log has left: 5 h 58 min against 6 h. */
    private static final int MARGIN_SECONDS = 120;

    /** A quiet store flushes once a minute, and only then goes back to compacting promptly. */
    private static final Duration UNTIL_NEXT_FLUSH = Duration.ofSeconds(65);

    @Option(names = "--writes", description = "The backlog. Ten minutes are 18 million.")
    private long writes = 18_000_000;

    @Option(names = "--trains", description = "How many return together.")
    private int trains = 1;

    @Option(
            names = "--held",
            description = "Writes from before the outage. Default: a tenth of the backlog, up to 9 million.",
            showDefaultValue = Visibility.NEVER)
    private long held = -1;

    @Option(names = "--preload", description = "Every asset exists from the start.")
    private boolean preload;

    @Option(names = "--full-log", description = "The log's retention is two minutes more than the outage.")
    private boolean fullLog;

    @Option(names = "--aftermath", description = "Waits for the compaction that the train put off, and counts its CPU.")
    private boolean aftermath;

    @Option(
            names = "--scoped",
            description = "Each train holds only the alerts and its own 20 lines of the 400. Implies --shape LINES.")
    private boolean scoped;

    @Mixin
    private final LinkOptions link = new LinkOptions();

    @Override
    protected void adjust(TestbedOptions testbed) {
        if (scoped) {
            testbed.shape = RecordShape.LINES;
        }
    }

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes).put("trains", trains);
        ReplicaProcess depot = prepare(testbed);
        CatchUpRun catchUp = new CatchUpRun(testbed, depot, trains, link.shape(), scoped);
        catchUp.writeOffline(writes, report);
        catchUp.run(report, () -> {});
        long shipped = catchUp.total("writes");
        WrongResult.unless(catchUp.total("snapshots") == 0, "a gap that the log covers got a snapshot");
        // On a link that is too slow for the delta, the rest comes compacted, and is not counted in writes.
        long compacted = catchUp.total("compacted");
        report.put("compacted", compacted);
        WrongResult.unless(
                compacted == 0 || link.shape().megabitsPerSecond() > 0, "a gap came compacted on a link with no cap");
        WrongResult.unless(shipped >= writes * (trains - compacted), "current after only %d writes", shipped);
        report.put("writes_per_second", writes * trains / catchUp.seconds());
        report.put("first_write_seconds", catchUp.worst(CatchUpResult::firstWriteSeconds));
        report.put("link_bytes_per_write", (double) catchUp.linkBytes() / shipped);
        link.reportTo(report, catchUp.seconds(), catchUp.linkBytes() / trains);
        if (fullLog) {
            report.put("writes_truncated_meanwhile", catchUp.writesTruncated());
        }
        if (aftermath) {
            reportAftermath(testbed, catchUp.trains().getFirst(), report);
        }
        AgreementCheck.check(testbed, report);
    }

    /** A train that is current may have put off some compaction, and that is part of the price. */
    private static void reportAftermath(Testbed testbed, Train train, BenchReport report)
            throws IOException, InterruptedException {
        ProcessMeter meter = new ProcessMeter(train.replica());
        Thread.sleep(UNTIL_NEXT_FLUSH);
        testbed.awaitIdle();
        report.put("train_cpu_seconds_afterwards", meter.cpuSeconds());
    }

    private ReplicaProcess prepare(Testbed testbed) throws IOException, InterruptedException {
        long before = held < 0 ? Math.clamp(writes / 10, 1, 9_000_000) : held;
        long leftMillis;
        try (DepotHistory past = new DepotHistory(testbed, before + writes)) {
            if (preload) {
                past.preload();
            }
            past.logged(before);
            past.leaveWith(CatchUpRun.names(trains));
            leftMillis = past.nowMillis();
            past.logged(writes);
        }
        if (scoped) {
            PreparedFolder.indexByKey(testbed.folderOf(DepotHistory.DEPOT));
        }
        // The outage has grown by however long it took to prepare.
        long outageSeconds = (System.currentTimeMillis() - leftMillis) / 1000;
        long retentionSeconds = outageSeconds + (fullLog ? MARGIN_SECONDS : 6 * 3600);
        return testbed.depot(DepotHistory.DEPOT, "--log-retention", retentionSeconds + "s");
    }
}
