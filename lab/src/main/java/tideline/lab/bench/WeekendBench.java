package tideline.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.workload.Workload;
import tideline.server.text.Units;
import tideline.sync.model.ReplicaEvent;

@Command(
        name = "weekend",
        description = "Counts a depot's scans when trains that were off for longer than --reclaim-after are switched"
                + " on one after another, and each needs a whole snapshot.")
final class WeekendBench extends Benchmark {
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
    void measure(Site site, BenchReport report) throws IOException, InterruptedException {
        prepare(site);
        ReplicaProcess depot = site.depot(Past.DEPOT);
        depot.start();
        site.awaitPrepared();
        Meter meter = new Meter(depot);
        Duration interval = Units.duration(within).dividedBy(trains);
        List<Future<Arrival>> returns = new ArrayList<>();
        try (Paced _ = new BenchClients(site, depot.api(), 1_000, Workload.WRITERS).writeAt(site.rate())) {
            for (int number = 0; number < trains; number++) {
                Train train = site.train(depot);
                returns.add(Parallel.start(() -> switchOn(site, train)));
                Thread.sleep(interval);
            }
            for (Future<Arrival> each : returns) {
                Arrival arrival = Parallel.await(each);
                report.append("seconds", Math.round(arrival.seconds()));
                report.append("link_mb", arrival.linkBytes() / 1_000_000);
            }
        }
        report.put("scans", timesLogged(depot, new ReplicaEvent.ScanBegun("")));
        report.put("depot_cpu_seconds", meter.cpuSeconds());
        Agreement.check(site, report);
    }

    private void prepare(Site site) throws IOException, InterruptedException {
        try (Past past = new Past(site, 2 * writes + LOGGED_WRITES)) {
            past.preload();
            past.settle();
            for (String train : Homecoming.names(trains)) {
                past.truncated(writes / trains);
                past.leaveWith(List.of(train));
            }
            past.truncated(writes);
            past.reclaim();
            past.logged(LOGGED_WRITES);
        }
    }

    private Arrival switchOn(Site site, Train train) throws IOException, InterruptedException {
        train.link().shape(link.shape());
        train.replica().start();
        Arrival arrival = Arrival.watch(site.expected(), train, Duration.ofMillis(100));
        Progress.say("%s is current after %.1f s", Train.nameOf(train.number()), arrival.seconds());
        WrongResult.unless(
                timesLogged(train.replica(), new ReplicaEvent.SnapshotJoined()) == 1, "a train had no whole snapshot");
        if (train.number() < trains - TRAINS_COMPARED) {
            site.retire(train);
        }
        return arrival;
    }

    private static long timesLogged(ReplicaProcess replica, ReplicaEvent event) throws IOException {
        return Files.readAllLines(replica.spec().logFile()).stream()
                .filter(line -> line.contains(event.describe()))
                .count();
    }
}
