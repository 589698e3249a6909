package tideline.lab.bench.catchup;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.CatchUpResult;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.lab.prepare.HistoryArchive;
import tideline.lab.prepare.HistoryReplay;
import tideline.lab.workload.Ndjson;
import tideline.testkit.link.LinkShape;

/** Returns of one train, after one gap, over one kind of link. Each starts from fresh copies of the same folders. */
final class GapTrial {
    enum Kind {
        /** Nothing goes wrong. The others' bytes are set against this one's, if it comes first. */
        PLAIN,
        /** The train insists on every write. */
        EXACT,
        KILL_TRAIN,
        KILL_DEPOT,
        CHANGE_DEPOT
    }

    private final HistoryArchive archive;
    private final GapFolders folders;
    private final int gapMinutes;
    private final LinkShape link;
    private final int depotCores;
    private final boolean earlyFaults;
    private final long trimmedBytes;
    private long undisturbedBytes;

    GapTrial(
            HistoryArchive archive,
            GapFolders folders,
            int gapMinutes,
            LinkShape link,
            int depotCores,
            boolean earlyFaults)
            throws IOException, InterruptedException {
        folders.prepare(gapMinutes);
        this.archive = archive;
        this.folders = folders;
        this.gapMinutes = gapMinutes;
        this.link = link;
        this.depotCores = depotCores;
        this.earlyFaults = earlyFaults;
        this.trimmedBytes = folders.trimmedSnapshotBytes(gapMinutes);
        this.undisturbedBytes = trimmedBytes;
    }

    void run(Kind kind, Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("gap_minutes", gapMinutes).put("mbit", link.megabitsPerSecond());
        report.put("trial", Ndjson.word(kind));
        report.put("trimmed_snapshot_mb", trimmedBytes / 1e6);
        testbed.oracle().load(archive.sample());
        folders.prepare(gapMinutes);
        folders.copyTrainTo(gapMinutes, testbed.folderOf(Train.nameOf(0)));
        ReplicaProcess depot = depot(testbed, DepotHistory.DEPOT);
        switch (kind) {
            case PLAIN -> undisturbedBytes = undisturbed(testbed, depot, report).linkBytes();
            case EXACT -> exact(testbed, depot, report);
            case KILL_TRAIN ->
                reportTo(report, interrupted(testbed, List.of(depot)).killTrain());
            case KILL_DEPOT ->
                reportTo(report, interrupted(testbed, List.of(depot)).killDepot());
            case CHANGE_DEPOT -> {
                ReplicaProcess other = depot(
                        testbed,
                        "depot-1",
                        "--peer",
                        ReplicaSpec.text(depot.spec().link()));
                reportTo(report, interrupted(testbed, List.of(depot, other)).changeDepot());
            }
        }
        AgreementCheck.check(testbed, report);
        Progress.say("%s", report);
    }

    private CatchUpRun undisturbed(Testbed testbed, ReplicaProcess depot, BenchReport report, String... trainFlags)
            throws IOException, InterruptedException {
        CatchUpRun catchUp = new CatchUpRun(testbed, depot, 1, link, trainFlags);
        catchUp.writeOffline(archive.plan().writesIn(gapMinutes), report);
        catchUp.run(report, () -> {});
        CatchUpResult result = catchUp.firstArrival();
        report.put("came", CatchUpResult.wayOf(result.received())).put("writes_logged", result.count("writes"));
        result.timing().reportTo(report);
        reportBytes(report, result.seconds(), result.linkBytes());
        return catchUp;
    }

    private void exact(Testbed testbed, ReplicaProcess depot, BenchReport report)
            throws IOException, InterruptedException {
        folders.releaseTrain(gapMinutes);
        CatchUpRun catchUp = undisturbed(testbed, depot, report, "--catch-up", "exact");
        long missed = archive.plan().writesIn(gapMinutes);
        if (gapMinutes < HistoryReplay.LOG_RETENTION.toMinutes()) {
            WrongResult.unless(catchUp.total("snapshots") + catchUp.total("compacted") == 0, "it was not exact");
            WrongResult.unless(catchUp.total("writes") >= missed, "current without every write");
            WrongResult.unless(catchUp.total("duplicates") == 0, "some writes came twice");
        }
        report.put("writes_truncated_meanwhile", catchUp.writesTruncated());
    }

    private void reportTo(BenchReport report, InterruptedCatchUp.Outcome outcome) throws IOException {
        report.put("faults", outcome.faults()).put("seconds", outcome.seconds());
        report.put("came", CatchUpResult.wayOf(outcome.received()));
        reportBytes(report, outcome.seconds(), outcome.linkBytes());
        report.put("percent_sent_again", 100.0 * (outcome.linkBytes() - undisturbedBytes) / undisturbedBytes);
    }

    private void reportBytes(BenchReport report, double seconds, long linkBytes) throws IOException {
        report.put("link_mb", linkBytes / 1e6).put("times_trimmed_bytes", (double) linkBytes / trimmedBytes);
        if (link.megabitsPerSecond() > 0) {
            report.put("times_trimmed_seconds", seconds / (trimmedBytes * 8 / (link.megabitsPerSecond() * 1e6)));
        }
    }

    private InterruptedCatchUp interrupted(Testbed testbed, List<ReplicaProcess> depots)
            throws IOException, InterruptedException {
        return new InterruptedCatchUp(
                testbed, depots, link, new InterruptedCatchUp.Spacing(undisturbedBytes, earlyFaults));
    }

    private ReplicaProcess depot(Testbed testbed, String name, String... flags) throws IOException {
        Duration retention = folders.copyDepotTo(testbed.folderOf(name));
        List<String> all = new ArrayList<>(List.of(flags));
        all.addAll(List.of("--log-retention", retention.toSeconds() + "s"));
        return testbed.depotOn(depotCores, name, all.toArray(String[]::new));
    }
}
