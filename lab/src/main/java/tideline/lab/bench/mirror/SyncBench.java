package tideline.lab.bench.mirror;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.mirror.SyncFollower.Tally;
import tideline.lab.bench.stub.FleetWriteStream;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Workload;

@Command(name = "sync", description = "Times a first sync, and then many tablets' live syncs of two lines each.")
public final class SyncBench extends BusyDepotBench {
    private static final int PROBES_PER_SECOND = 23;
    private static final int CHECKED_TABLETS = 10;
    private static final int FIRST_SYNCS_AT_ONCE = 4;

    @Option(names = "--tablets", description = "How many live syncs there are.")
    private int tabletCount = 1_000;

    @Override
    void measure(Testbed testbed, DepotHistory past, ReplicaProcess depot, BenchReport report)
            throws IOException, InterruptedException {
        timeFirstSync(depot, report.section("first_sync"));
        List<SyncFollower> tablets = syncedTablets(depot.api());
        var tally = new Tally();
        var untilMillis = new AtomicLong(Long.MAX_VALUE);
        Future<?> following;
        try (var writes = new FleetWriteStream(testbed, past, depot, 0)) {
            Thread.sleep(warmUp().dividedBy(2));
            var alone = new ProcessMeter(depot);
            Thread.sleep(warmUp());
            report.put("depot_cores_without_tablets", alone.cores());
            Progress.say("the tablets return");
            var watch = new Stopwatch();
            long returnedMillis = System.currentTimeMillis();
            following = Parallel.startJob(
                    () -> Parallel.forEach(tablets, tablet -> tablet.sync(true, tally, untilMillis::get)));
            while (!following.isDone()
                    && tablets.stream().anyMatch(tablet -> tablet.reachedMillis() < returnedMillis)) {
                Thread.sleep(100);
            }
            report.put("tablets", tablets.size()).put("all_resumed_seconds", watch.seconds());
            Thread.sleep(warmUp());
            timeLiveSyncs(depot, writes, tally, report);
        }
        untilMillis.set(System.currentTimeMillis() + 2_000);
        Parallel.await(following);
        List<Long> checked =
                Parallel.map(tablets.stream().limit(CHECKED_TABLETS).toList(), SyncFollower::check);
        report.put(
                "tablet_records_checked",
                checked.stream().mapToLong(Long::longValue).sum());
    }

    private static void timeFirstSync(ReplicaProcess depot, BenchReport report)
            throws IOException, InterruptedException {
        Progress.say("a first sync of everything");
        var tally = new Tally();
        var meter = new ProcessMeter(depot);
        var watch = new Stopwatch();
        new SyncFollower(depot.api(), List.of("*"), false).syncOnce(tally);
        long records = tally.records().sum();
        report.put("records", records)
                .put("records_per_second", records / watch.seconds())
                .put("depot_cores", meter.cores());
        long held = depot.api().digest().path("records").asLong();
        WrongResult.unless(records == held, "a first sync sent %d of %d records", records, held);
    }

    private List<SyncFollower> syncedTablets(Api depot) throws IOException, InterruptedException {
        Progress.say("a first sync of each pair of lines");
        List<SyncFollower> pairs = IntStream.range(0, Math.min(tabletCount, Workload.LINES / 2))
                .mapToObj(pair -> new SyncFollower(depot, scopeOf(2 * pair), pair < CHECKED_TABLETS))
                .toList();
        for (List<SyncFollower> some : pairs.stream()
                .gather(Gatherers.windowFixed(FIRST_SYNCS_AT_ONCE))
                .toList()) {
            Parallel.forEach(some, tablet -> tablet.syncOnce(new Tally()));
        }
        return IntStream.range(0, tabletCount)
                .mapToObj(i -> i < pairs.size()
                        ? pairs.get(i)
                        : pairs.get(i % pairs.size()).twin())
                .toList();
    }

    private static List<String> scopeOf(int line) {
        return List.of(
                "assets/A%03d..A%03d".formatted(line, line + 1),
                "defects/D%03d..D%03d".formatted(line, line + 1),
                "alerts");
    }

    private void timeLiveSyncs(ReplicaProcess depot, FleetWriteStream writes, Tally tally, BenchReport report)
            throws IOException, InterruptedException {
        Progress.say("measuring");
        tally.reset();
        var probed = new AtomicInteger();
        var meter = new ProcessMeter(depot);
        var watch = new Stopwatch();
        long writesBefore = writes.writesSent();
        try (var probes = new FixedRateCalls(
                PROBES_PER_SECOND,
                () -> () -> SyncFollower.probe(
                        depot.api(), "A%03d".formatted(probed.getAndIncrement() % Workload.LINES)))) {
            watch.sleepUntil(seconds);
            probes.latencies().reportTo(report, "write");
        }
        report.put("writes_per_second", (writes.writesSent() - writesBefore) / watch.seconds());
        report.put("depot_cores", meter.cores()).put("depot_peak_mb", meter.peakMegabytes());
        tally.lag().reportWithMedianTo(report.put("lag_samples", tally.lag().count()), "lag");
        double perTabletKbits = 8e-3 / tabletCount / watch.seconds();
        report.put("record_kbit_per_tablet", tally.recordBytes().sum() * perTabletKbits);
        report.put("checkpoint_kbit_per_tablet", tally.checkpointBytes().sum() * perTabletKbits);
    }
}
