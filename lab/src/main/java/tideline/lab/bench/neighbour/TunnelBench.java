package tideline.lab.bench.neighbour;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.LagProbe;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.bench.stub.FleetWriteStream;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Workload;

@Command(
        name = "tunnel",
        description = "Takes two neighbours from their depot for longer than the retention, and returns only one.")
public final class TunnelBench extends Benchmark {
    @Option(names = "--retention", description = "Every log's, in seconds. The trains are away for 2.5 times as long.")
    private int retentionSeconds = 60;

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("retention_seconds", retentionSeconds);
        DepotHistory past = new DepotHistory(testbed, Workload.WRITES_PER_SECOND);
        try (past) {
            past.logged(Workload.WRITES_PER_SECOND);
            past.leaveWith(CatchUpRun.names(2));
        }
        String[] flags = {"--log-retention", retentionSeconds + "s"};
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT, flags);
        List<Train> pair = List.of(testbed.train(depot, flags), testbed.train(depot, flags));
        NeighbourLinks lan = new NeighbourLinks(testbed, pair);
        pair.forEach(train -> train.link().heal());
        testbed.startAll();
        try (FleetWriteStream _ = new FleetWriteStream(testbed, past, depot, 0)) {
            Parallel.forEach(pair, train -> AgreementCheck.awaitReadable(train.api(), "current"));
            Thread.sleep(5_000);
            pair.forEach(train -> train.link().cut());
            stayAway(pair, report);
            deliver(testbed, depot, pair, lan, report);
        }
        pair.forEach(train -> train.link().heal());
        lan.heal();
        AgreementCheck.check(testbed, report);
        long snapshots = depot.api().status().at("/received/snapshots").asLong();
        report.put("snapshots_taken_by_depot", snapshots);
        WrongResult.unless(snapshots == 0, "the depot took a snapshot");
    }

    /** The probes are the trains' writes, and they begin at the moment that the depot is lost. */
    private void stayAway(List<Train> pair, BenchReport report) throws IOException, InterruptedException {
        Progress.say("away from the depot");
        try (FixedRateCalls there =
                        LagProbe.start(pair.getFirst().api(), pair.getLast().api());
                FixedRateCalls back =
                        LagProbe.start(pair.getLast().api(), pair.getFirst().api())) {
            Thread.sleep(retentionSeconds * 2_500L);
            there.latencies().reportTo(report, "lag_there");
            back.latencies().reportTo(report, "lag_back");
        }
    }

    private static void deliver(
            Testbed testbed, ReplicaProcess depot, List<Train> pair, NeighbourLinks lan, BenchReport report)
            throws IOException, InterruptedException {
        Train absent = pair.getFirst();
        Train carrier = pair.getLast();
        BenchClients crew = new BenchClients(testbed, absent.api(), 1, 1);
        String lastTag = crew.send(crew.next(1));
        AgreementCheck.awaitReadable(carrier.api(), lastTag);
        JsonNode status = absent.api().status();
        report.put("writes_carried", status.path("unsent_writes").asLong());
        lan.cut();

        Stopwatch watch = new Stopwatch();
        carrier.link().heal();
        AgreementCheck.awaitReadable(depot.api(), lastTag);
        report.put("seconds_to_deliver", watch.seconds());
    }
}
