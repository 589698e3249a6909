package tideline.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.clock.ClockMap;
import tideline.clock.Verdict;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.Shape;

@Command(
        name = "storm",
        description = "Returns many real trains to one depot at once, while hundreds more shake hands.")
final class StormBench extends Benchmark {
    @Option(names = "--writes", description = "The backlog.")
    private long writes = 18_000_000;

    @Option(names = "--held", description = "Writes from before the outage.")
    private long held = 1_800_000;

    @Option(names = "--trains", description = "Real trains, which take the whole backlog.")
    private int trains = 32;

    @Option(names = "--handshakes", description = "Stand-ins, which each get a verdict and hang up.")
    private int handshakes = 700;

    @Option(names = "--seconds", description = "The time over which the stand-ins come.")
    private int seconds = 60;

    @Option(
            names = "--crowd-dir",
            description =
                    "Puts all trains but the first in this folder, on another disk, and off the first one's cores.")
    private @Nullable Path crowdDir;

    private final Latencies toVerdict = new Latencies();

    @Override
    void measure(Site site, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes).put("trains", trains);
        if (crowdDir != null && trains > 1) {
            site.setApart(Homecoming.names(trains).subList(1, trains), crowdDir);
        }
        report.put("crowd_apart", site.hasCrowdApart());
        ClockMap heldByTrains;
        try (Past past = new Past(site, held + writes)) {
            past.logged(held);
            past.leaveWith(Homecoming.names(trains));
            heldByTrains = past.map();
            past.logged(writes);
            past.leaveWith(List.of(Train.nameOf(trains)));
        }
        ReplicaProcess depot = site.depot(Past.DEPOT);
        Homecoming homecoming = new Homecoming(site, depot, trains, Shape.UNLIMITED);
        Train stayed = site.trainBesideDepot(depot);
        stayed.link().heal();
        stayed.replica().start();
        homecoming.writeOffline(writes, report);
        homecoming.run(report, () -> {
            try (Paced lag = LagProbe.start(depot.api(), stayed.api())) {
                shakeHands(site, depot, heldByTrains);
                homecoming.awaitAllCurrent();
                lag.latencies().reportTo(report, "live_lag");
            }
        });
        WrongResult.unless(homecoming.total("snapshots") == 0, "a train was sent to a snapshot");
        toVerdict.reportTo(report.put("handshakes", toVerdict.count()), "dial_to_verdict");
        report.put("writes_per_depot_cpu_second", homecoming.total("writes") / homecoming.depotCpuSeconds());
        report.put("link_bytes_per_write", (double) homecoming.linkBytes() / homecoming.total("writes"));
        Agreement.check(site, report);
    }

    private void shakeHands(Site site, ReplicaProcess depot, ClockMap map) throws IOException, InterruptedException {
        Stopwatch sinceStart = new Stopwatch();
        Parallel.forEach(IntStream.range(0, handshakes).boxed().toList(), number -> {
            sinceStart.sleepUntil((double) seconds * number / handshakes);
            try (StandIn train = new StandIn(site, "stand-in-" + number)) {
                Stopwatch watch = new Stopwatch();
                train.link(depot, map);
                Verdict verdict = train.ask(map).verdict();
                toVerdict.record(watch.seconds());
                WrongResult.unless(verdict.kind() == Verdict.Kind.DELTA, "a stand-in's verdict was %s", verdict);
            }
        });
    }
}
