package tideline.lab.bench.neighbour;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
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
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.workload.Workload;
import tideline.testkit.link.Bottleneck;
import tideline.testkit.link.LinkShape;

@Command(name = "yard", description = "Returns neighbours together to a yard that has one link to their depot.")
public final class YardBench extends Benchmark {
    private static final int OWN_WRITES_PER_SECOND = 13;
    private static final int ROUND_TRIP_MILLIS = 20;

    /** What becomes of the fetcher in mid-transfer. */
    enum Mishap {
        NONE,
        /** All its links turn into black holes. */
        LEAVES,
        /** Its process is paused. */
        STALLS
    }

    @Option(names = "--writes", description = "The backlog. Ten minutes are 18 million.")
    private long writes = 18_000_000;

    @Option(names = "--trains", description = "With 1, it has no neighbours and takes every write, for comparison.")
    private int trainCount = 12;

    @Option(names = "--mbit", description = "The yard's link, in Mbit/s each way.")
    private double megabits = 50;

    @Option(names = "--together", description = "The trains could reach each other while they were away.")
    private boolean together;

    @Option(names = "--fetcher", description = "What it does a third of the way through: ${COMPLETION-CANDIDATES}.")
    private Mishap mishap = Mishap.NONE;

    @Option(names = "--stay", description = "For how many seconds to watch them once they are current.")
    private int staySeconds = 20;

    private final List<Train> trains = new ArrayList<>();

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes).put("trains", trainCount).put("mbit", megabits);
        report.put("together", together).put("fetcher", mishap.toString());
        DepotHistory past = new DepotHistory(testbed, writes + writes / 10);
        try (past) {
            past.logged(writes / 10);
            past.leaveWith(CatchUpRun.names(trainCount));
            past.logged(writes);
        }
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        NeighbourLinks lan = buildYard(testbed, depot);
        testbed.startAll();
        List<BenchClients> crews = trains.stream()
                .map(train -> new BenchClients(testbed, train.api(), 1 + train.number(), 1))
                .toList();
        Parallel.forEach(crews, crew -> crew.sendBacklog(writes * OWN_WRITES_PER_SECOND / Workload.WRITES_PER_SECOND));
        testbed.awaitPrepared();

        try (FleetWriteStream _ = new FleetWriteStream(testbed, past, depot, 0)) {
            // A client of a paused train would only time out.
            List<FixedRateCalls> writing = crews.stream()
                    .map(crew -> crew.writeAt(mishap == Mishap.STALLS ? 0 : OWN_WRITES_PER_SECOND))
                    .toList();
            comeBack(testbed, depot, lan, report);
            stay(depot, report);
            for (FixedRateCalls crew : writing) {
                crew.close();
            }
        }
        AgreementCheck.check(testbed, report);
    }

    private NeighbourLinks buildYard(Testbed testbed, ReplicaProcess depot) throws IOException {
        Bottleneck yardLink = new Bottleneck();
        yardLink.setRate(megabits);
        for (int i = 0; i < trainCount; i++) {
            Train train = testbed.train(depot, "--catch-up", trainCount == 1 ? "exact" : "auto");
            train.link().shape(new LinkShape(0, ROUND_TRIP_MILLIS));
            train.link().share(yardLink, true);
            trains.add(train);
        }
        NeighbourLinks lan = new NeighbourLinks(testbed, trains);
        if (!together) {
            lan.cut();
        }
        return lan;
    }

    private void comeBack(Testbed testbed, ReplicaProcess depot, NeighbourLinks lan, BenchReport report)
            throws IOException, InterruptedException {
        Progress.say("restoring the links");
        YardWatch watch = new YardWatch(testbed.oracle(), trains);
        lan.heal();
        trains.forEach(train -> train.link().heal());
        Train victim = null;
        while (!watch.allAreCurrent()) {
            if (mishap != Mishap.NONE && victim == null && watch.mostWritesReceived() > writes / 3) {
                victim = watch.dropFetcher();
                strike(victim, lan);
            }
        }
        watch.reportTo(report);
        JsonNode sent = depot.api().status().path("sent");
        report.put("link_megabytes", linkBytes() / 1e6);
        report.put("times_each_write_was_sent", sent.path("writes").asDouble() / watch.mostWritesReceived());
        report.put("snapshots_sent", sent.path("snapshots").asLong());
        if (victim != null) {
            victim.replica().resume();
            victim.link().heal();
            lan.heal();
            AgreementCheck.awaitReadable(victim.api(), "current");
        }
    }

    private void strike(Train fetcher, NeighbourLinks lan) throws IOException, InterruptedException {
        Progress.say("%s, the fetcher, %s", Train.nameOf(fetcher.number()), mishap);
        if (mishap == Mishap.STALLS) {
            fetcher.replica().pause();
        } else {
            fetcher.link().cut();
            lan.cutOff(fetcher);
        }
    }

    private void stay(ReplicaProcess depot, BenchReport report) throws IOException, InterruptedException {
        Train last = trains.getLast();
        ProcessMeter meter = new ProcessMeter(last.replica());
        long bytesBefore = linkBytes();
        try (FixedRateCalls lag = LagProbe.start(depot.api(), last.api())) {
            Thread.sleep(staySeconds * 1000L);
            lag.latencies().reportTo(report, "lag");
        }
        report.put("link_mbit_while_current", (linkBytes() - bytesBefore) * 8e-6 / staySeconds);
        report.put("train_cores_while_current", meter.cores());
    }

    /** Both ways, with TLS and handshakes. */
    private long linkBytes() {
        return trains.stream().mapToLong(Train::linkBytes).sum();
    }
}
