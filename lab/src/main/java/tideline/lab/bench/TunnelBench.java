package tideline.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.workload.Workload;

@Command(
        name = "tunnel",
        description = "Takes two neighbours from their depot for longer than the retention, and returns only one.")
final class TunnelBench extends Benchmark {
    @Option(names = "--retention", description = "Every log's, in seconds. The trains are away for 2.5 times as long.")
    private int retentionSeconds = 60;

    @Override
    void measure(Site site, BenchReport report) throws IOException, InterruptedException {
        report.put("retention_seconds", retentionSeconds);
        Past past = new Past(site, Workload.WRITES_PER_SECOND);
        try (past) {
            past.logged(Workload.WRITES_PER_SECOND);
            past.leaveWith(Homecoming.names(2));
        }
        String[] flags = {"--log-retention", retentionSeconds + "s"};
        ReplicaProcess depot = site.depot(Past.DEPOT, flags);
        List<Train> pair = List.of(site.train(depot, flags), site.train(depot, flags));
        LocalNetwork lan = new LocalNetwork(site, pair);
        pair.forEach(train -> train.link().heal());
        site.startAll();
        try (FleetFeed _ = new FleetFeed(site, past, depot, 0)) {
            Parallel.forEach(pair, train -> Agreement.awaitReadable(train.api(), "current"));
            Thread.sleep(5_000);
            pair.forEach(train -> train.link().cut());
            stayAway(pair, report);
            deliver(site, depot, pair, lan, report);
        }
        pair.forEach(train -> train.link().heal());
        lan.heal();
        Agreement.check(site, report);
        long snapshots = depot.api().status().at("/received/snapshots").asLong();
        report.put("snapshots_taken_by_depot", snapshots);
        WrongResult.unless(snapshots == 0, "the depot took a snapshot");
    }

    /** The probes are the trains' writes, and they begin at the moment that the depot is lost. */
    private void stayAway(List<Train> pair, BenchReport report) throws IOException, InterruptedException {
        Progress.say("away from the depot");
        try (Paced there = LagProbe.start(pair.getFirst().api(), pair.getLast().api());
                Paced back =
                        LagProbe.start(pair.getLast().api(), pair.getFirst().api())) {
            Thread.sleep(retentionSeconds * 2_500L);
            there.latencies().reportTo(report, "lag_there");
            back.latencies().reportTo(report, "lag_back");
        }
    }

    private static void deliver(Site site, ReplicaProcess depot, List<Train> pair, LocalNetwork lan, BenchReport report)
            throws IOException, InterruptedException {
        Train absent = pair.getFirst();
        Train carrier = pair.getLast();
        BenchClients crew = new BenchClients(site, absent.api(), 1, 1);
        String lastTag = crew.send(crew.next(1));
        Agreement.awaitReadable(carrier.api(), lastTag);
        JsonNode status = absent.api().status();
        report.put("writes_carried", status.path("unsent_writes").asLong());
        lan.cut();

        Stopwatch watch = new Stopwatch();
        carrier.link().heal();
        Agreement.awaitReadable(depot.api(), lastTag);
        report.put("seconds_to_deliver", watch.seconds());
    }
}
