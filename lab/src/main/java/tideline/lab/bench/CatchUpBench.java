package tideline.lab.bench;

import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.fleet.ReplicaProcess;

@Command(name = "catch-up", description = "Times trains that return to a backlog of 2,400 writers' writes.")
final class CatchUpBench extends Benchmark {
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
            names = "--depot-cores",
            description = "Confines the depot, which takes --rate, to so many cores; 0 for all.")
    private int depotCores;

    @Mixin
    private final LinkOptions link = new LinkOptions();

    @Override
    void measure(Site site, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes).put("trains", trains);
        ReplicaProcess depot = prepare(site);
        Homecoming homecoming = new Homecoming(site, depot, trains, link.shape());
        homecoming.writeOffline(writes, report);
        homecoming.run(report, () -> {});
        long shipped = homecoming.total("writes");
        WrongResult.unless(homecoming.total("snapshots") == 0, "a gap that the log covers got a snapshot");
        // On a link that is too slow for the delta, the rest comes compacted, and is not counted in writes.
        long compacted = homecoming.total("compacted");
        report.put("compacted", compacted);
        WrongResult.unless(
                compacted == 0 || link.shape().megabitsPerSecond() > 0, "a gap came compacted on a link with no cap");
        WrongResult.unless(shipped >= writes * (trains - compacted), "current after only %d writes", shipped);
        report.put("writes_per_second", writes * trains / homecoming.seconds());
        report.put("first_write_seconds", homecoming.worst(Arrival::firstWriteSeconds));
        report.put("link_bytes_per_write", (double) homecoming.linkBytes() / shipped);
        link.reportTo(report, homecoming.seconds(), homecoming.linkBytes() / trains);
        if (fullLog) {
            report.put("writes_truncated_meanwhile", homecoming.writesTruncated());
        }
        if (aftermath) {
            reportAftermath(site, homecoming.trains().getFirst(), report);
        }
        Agreement.check(site, report);
    }

    /** A train that is current may have put off some compaction, and that is part of the price. */
    private static void reportAftermath(Site site, Train train, BenchReport report)
            throws IOException, InterruptedException {
        Meter meter = new Meter(train.replica());
        Thread.sleep(UNTIL_NEXT_FLUSH);
        site.awaitIdle();
        report.put("train_cpu_seconds_afterwards", meter.cpuSeconds());
    }

    private ReplicaProcess prepare(Site site) throws IOException, InterruptedException {
        long before = held < 0 ? Math.clamp(writes / 10, 1, 9_000_000) : held;
        long leftMillis;
        try (Past past = new Past(site, before + writes)) {
            if (preload) {
                past.preload();
            }
            past.logged(before);
            past.leaveWith(Homecoming.names(trains));
            leftMillis = past.nowMillis();
            past.logged(writes);
        }
        // The outage has grown by however long it took to prepare.
        long outageSeconds = (System.currentTimeMillis() - leftMillis) / 1000;
        long retentionSeconds = outageSeconds + (fullLog ? MARGIN_SECONDS : 6 * 3600);
        String[] flags = {"--log-retention", retentionSeconds + "s"};
        return depotCores == 0 ? site.depot(Past.DEPOT, flags) : site.depotOn(depotCores, Past.DEPOT, flags);
    }
}
