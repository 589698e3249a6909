package tideline.lab.bench;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.workload.Workload;

@Command(name = "snapshot", description = "Times trains that return after the log has dropped what they missed.")
final class SnapshotBench extends Benchmark {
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
    void measure(Site site, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes).put("trains", trains);
        prepare(site);
        ReplicaProcess depot = site.depot(Past.DEPOT);
        Homecoming homecoming = new Homecoming(site, depot, trains, link.shape());
        homecoming.writeOffline(writes, report);
        homecoming.run(report, () -> keepCutting(homecoming));
        conclude(site, homecoming, report.put("cuts", cutsMade));
        if (thenEmpty) {
            for (Train train : homecoming.trains()) {
                site.retire(train);
            }
            BenchReport full = report.section("full");
            Homecoming newcomer = new Homecoming(site, depot, 1, link.shape());
            newcomer.run(full, () -> {});
            conclude(site, newcomer, full);
        }
    }

    private void conclude(Site site, Homecoming homecoming, BenchReport report)
            throws IOException, InterruptedException {
        int count = homecoming.trains().size();
        WrongResult.unless(homecoming.total("snapshots") >= count, "a train is current without a snapshot");
        report.put("link_mb", homecoming.linkBytes() / 1e6 / count);
        report.put("live_writes", homecoming.total("writes") / count);
        link.reportTo(report, homecoming.seconds(), homecoming.linkBytes() / count);
        Progress.say("so far: %s", report);
        Agreement.check(site, report);
    }

    private void prepare(Site site) throws IOException, InterruptedException {
        long openings = (long) restarts * Workload.WRITERS;
        try (Past past = new Past(site, LOGGED_WRITES + openings + writes + LOGGED_WRITES)) {
            past.preload();
            past.truncated(LOGGED_WRITES);
            past.leaveWith(Homecoming.names(trains));
            past.restartEveryWriter(restarts);
            past.truncated(writes);
            past.logged(LOGGED_WRITES);
        }
    }

    private void keepCutting(Homecoming homecoming) throws InterruptedException {
        Train train = homecoming.trains().getFirst();
        while (cutsMade < cuts && !homecoming.allAreCurrent()) {
            if (train.linkBytes() >= (cutsMade + 1) * (cutEveryMegabytes * 1_000_000L)) {
                train.link().reset();
                cutsMade++;
            }
            Thread.sleep(5);
        }
    }
}
