package tideline.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.fleet.Shape;
import tideline.lab.workload.Ndjson;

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
    private final Departures departures;
    private final int gapMinutes;
    private final Shape link;
    private final int depotCores;
    private final boolean earlyFaults;
    private final long trimmedBytes;
    private long undisturbedBytes;

    GapTrial(
            HistoryArchive archive,
            Departures departures,
            int gapMinutes,
            Shape link,
            int depotCores,
            boolean earlyFaults)
            throws IOException, InterruptedException {
        departures.prepare(gapMinutes);
        this.archive = archive;
        this.departures = departures;
        this.gapMinutes = gapMinutes;
        this.link = link;
        this.depotCores = depotCores;
        this.earlyFaults = earlyFaults;
        this.trimmedBytes = departures.trimmedSnapshotBytes(gapMinutes);
        this.undisturbedBytes = trimmedBytes;
    }

    void run(Kind kind, Site site, BenchReport report) throws IOException, InterruptedException {
        report.put("gap_minutes", gapMinutes).put("mbit", link.megabitsPerSecond());
        report.put("trial", Ndjson.word(kind));
        report.put("trimmed_snapshot_mb", trimmedBytes / 1e6);
        site.expected().load(archive.sample());
        departures.prepare(gapMinutes);
        departures.copyTrainTo(gapMinutes, site.folderOf(Train.nameOf(0)));
        ReplicaProcess depot = depot(site, Past.DEPOT);
        switch (kind) {
            case PLAIN -> undisturbedBytes = undisturbed(site, depot, report).linkBytes();
            case EXACT -> exact(site, depot, report);
            case KILL_TRAIN ->
                reportTo(report, interrupted(site, List.of(depot)).killTrain());
            case KILL_DEPOT ->
                reportTo(report, interrupted(site, List.of(depot)).killDepot());
            case CHANGE_DEPOT -> {
                ReplicaProcess other = depot(
                        site, "depot-1", "--peer", ReplicaSpec.text(depot.spec().link()));
                reportTo(report, interrupted(site, List.of(depot, other)).changeDepot());
            }
        }
        Agreement.check(site, report);
        Progress.say("%s", report);
    }

    private Homecoming undisturbed(Site site, ReplicaProcess depot, BenchReport report, String... trainFlags)
            throws IOException, InterruptedException {
        Homecoming homecoming = new Homecoming(site, depot, 1, link, trainFlags);
        homecoming.writeOffline(archive.plan().writesIn(gapMinutes), report);
        homecoming.run(report, () -> {});
        Arrival arrival = homecoming.firstArrival();
        report.put("came", Arrival.wayOf(arrival.received())).put("writes_logged", arrival.count("writes"));
        arrival.inflow().reportTo(report);
        reportBytes(report, arrival.seconds(), arrival.linkBytes());
        return homecoming;
    }

    private void exact(Site site, ReplicaProcess depot, BenchReport report) throws IOException, InterruptedException {
        departures.releaseTrain(gapMinutes);
        Homecoming homecoming = undisturbed(site, depot, report, "--catch-up", "exact");
        long missed = archive.plan().writesIn(gapMinutes);
        if (gapMinutes < HistoryReplay.LOG_RETENTION.toMinutes()) {
            WrongResult.unless(homecoming.total("snapshots") + homecoming.total("compacted") == 0, "it was not exact");
            WrongResult.unless(homecoming.total("writes") >= missed, "current without every write");
            WrongResult.unless(homecoming.total("duplicates") == 0, "some writes came twice");
        }
        report.put("writes_truncated_meanwhile", homecoming.writesTruncated());
    }

    private void reportTo(BenchReport report, Interruptions.Outcome outcome) throws IOException {
        report.put("faults", outcome.faults()).put("seconds", outcome.seconds());
        report.put("came", Arrival.wayOf(outcome.received()));
        reportBytes(report, outcome.seconds(), outcome.linkBytes());
        report.put("percent_sent_again", 100.0 * (outcome.linkBytes() - undisturbedBytes) / undisturbedBytes);
    }

    private void reportBytes(BenchReport report, double seconds, long linkBytes) throws IOException {
        report.put("link_mb", linkBytes / 1e6).put("times_trimmed_bytes", (double) linkBytes / trimmedBytes);
        if (link.megabitsPerSecond() > 0) {
            report.put("times_trimmed_seconds", seconds / (trimmedBytes * 8 / (link.megabitsPerSecond() * 1e6)));
        }
    }

    private Interruptions interrupted(Site site, List<ReplicaProcess> depots) throws IOException, InterruptedException {
        return new Interruptions(site, depots, link, new Interruptions.Spacing(undisturbedBytes, earlyFaults));
    }

    private ReplicaProcess depot(Site site, String name, String... flags) throws IOException {
        Duration retention = departures.copyDepotTo(site.folderOf(name));
        List<String> all = new ArrayList<>(List.of(flags));
        all.addAll(List.of("--log-retention", retention.toSeconds() + "s"));
        return site.depotOn(depotCores, name, all.toArray(String[]::new));
    }
}
