package tideline.lab.bench.writes;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BareClient;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.CatchUpRun;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Latencies;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;

@Command(name = "local-writes", description = "Measures how fast one replica takes batches, and then single requests.")
public final class LocalWritesBench extends Benchmark {
    private static final int BATCH = 1_000;
    private static final int BATCH_CLIENTS = 8;
    private static final int WARM_UP_SECONDS = 3;

    @Option(names = "--seconds", description = "How long each kind is timed.")
    private int seconds = 10;

    @Option(names = "--clients", description = "How many send single requests, each waiting for its last answer.")
    private int clientCount = 64;

    @Option(names = "--held", description = "The fleet's writes that it holds from the start, conflicts and all.")
    private long held;

    private interface Call {
        void make(BenchClients client, BareClient socket) throws IOException, InterruptedException;
    }

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        if (held > 0) {
            try (DepotHistory past = new DepotHistory(testbed, held)) {
                past.logged(held);
                past.leaveWith(CatchUpRun.names(1));
            }
        }
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT);
        Train train = testbed.train(depot);
        train.link().heal();
        testbed.startAll();
        List<BenchClients> clients = IntStream.range(0, clientCount + BATCH_CLIENTS)
                .mapToObj(group -> new BenchClients(testbed, train.api(), group, 10))
                .toList();

        Progress.say("sending batches to a train");
        Latencies batches = flatOut(clients.subList(0, BATCH_CLIENTS), train, (each, _) -> each.send(each.next(BATCH)));
        report.put("batched_writes_per_second", batches.count() * BATCH / seconds);
        batches.reportTo(report, "batch");

        Progress.say("sending single requests");
        List<BenchClients> rest = clients.subList(BATCH_CLIENTS, clients.size());
        Latencies singles =
                flatOut(rest, train, (each, socket) -> each.send(each.next(1).getFirst(), "", socket));
        report.put("clients", clientCount).put("single_writes_per_second", singles.count() / seconds);
        singles.reportTo(report, "single");
        AgreementCheck.check(testbed, report);
    }

    private Latencies flatOut(List<BenchClients> clients, Train train, Call call)
            throws IOException, InterruptedException {
        Latencies latencies = new Latencies();
        Stopwatch watch = new Stopwatch();
        Parallel.forEach(clients, each -> {
            try (BareClient socket = new BareClient(train.replica().spec().http())) {
                for (double sent; (sent = watch.seconds()) < WARM_UP_SECONDS + seconds; ) {
                    call.make(each, socket);
                    if (sent >= WARM_UP_SECONDS) {
                        latencies.record(watch.seconds() - sent);
                    }
                }
            }
        });
        return latencies;
    }
}
