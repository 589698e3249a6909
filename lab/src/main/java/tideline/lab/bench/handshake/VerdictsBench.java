package tideline.lab.bench.handshake;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.clock.ClockMap;
import tideline.clock.Verdict;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.bench.harness.BenchClients;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.stub.StubTrain;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Latencies;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Workload;
import tideline.record.block.Block;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Message.Cancel;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;

@Command(
        name = "verdicts",
        description = "Times verdicts over a link, for maps from all along a log and from before it.")
public final class VerdictsBench extends Benchmark {
    private static final int MAPS = 60;
    private static final int DROPPED_MAPS = 10;

    @Option(names = "--writes", description = "The length of the log. Six hours are 648 million.")
    private long writes = 6_480_000;

    @Option(names = "--asks", description = "How many verdicts are timed, after two fifths as many to warm up.")
    private int asks = 5_000;

    private record Case(ClockMap held, Verdict.Kind due) {}

    private final List<Case> cases = new ArrayList<>();

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        report.put("writes", writes);
        ClockMap allButOne = prepare(testbed);
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT, "--log-retention", "12h");
        Progress.say("starting a depot");
        depot.start();
        testbed.awaitPrepared();
        fetchOneOldWrite(testbed, depot, allButOne, report);
        System.gc();
        try (FixedRateCalls _ = BenchClients.writeAsFleet(testbed, depot, 0);
                StubTrain train = new StubTrain(testbed, "asker")) {
            train.link(depot, cases.getFirst().held());
            Progress.say("asking for verdicts");
            ask(testbed, train, asks * 2 / 5);
            ask(testbed, train, asks).reportWithMedianTo(report, "verdict");
        }
        AgreementCheck.check(testbed, report);
    }

    /** Returns a map that lacks only one write, which is a sixth of the way along the log. */
    private ClockMap prepare(Testbed testbed) throws IOException, InterruptedException {
        long dropped = 10L * Workload.WRITES_PER_SECOND;
        try (DepotHistory past = new DepotHistory(testbed, DROPPED_MAPS * dropped + writes)) {
            for (int i = 0; i < DROPPED_MAPS; i++) {
                cases.add(new Case(past.map(), Verdict.Kind.BELOW_CUTOFF));
                past.truncated(dropped);
            }
            cases.removeFirst();
            for (int i = 0; i < MAPS; i++) {
                cases.add(new Case(past.map(), Verdict.Kind.DELTA));
                if (i == MAPS / 6) {
                    past.oneWriteBy("loner");
                }
                past.logged(writes / MAPS);
            }
            return ClockMap.of(past.map().heads().stream()
                    .filter(head -> !"loner".equals(past.lineage().writerOf(head.clock())))
                    .toList());
        }
    }

    private Latencies ask(Testbed testbed, StubTrain train, int times) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(testbed.workload().seed() + times);
        Latencies latencies = new Latencies();
        for (int i = 0; i < times; i++) {
            Case next = cases.get(random.nextInt(cases.size()));
            Stopwatch watch = new Stopwatch();
            VerdictReply reply = train.ask(next.held());
            latencies.record(watch.seconds());
            WrongResult.unless(reply.verdict().kind() == next.due(), "%s where %s was due", reply, next.due());
            train.send(new Cancel(reply.stream()));
            Thread.sleep(1);
        }
        return latencies;
    }

    private static void fetchOneOldWrite(Testbed testbed, ReplicaProcess depot, ClockMap allButOne, BenchReport report)
            throws IOException, InterruptedException {
        try (StubTrain train = new StubTrain(testbed, "one-behind")) {
            train.link(depot, allButOne);
            long readBefore = ProcessMeter.ioCounter(depot.handle(), "rchar");
            VerdictReply reply = train.ask(allButOne);
            train.send(new Ack(reply.stream(), 0));
            long received = 0;
            for (long through = -1, messages = 1; through < reply.logEnd(); messages++) {
                Writes next = train.await(Writes.class);
                received += next.blocks().stream()
                        .map(Block::parse)
                        .mapToLong(Block::writeCount)
                        .sum();
                through = next.through();
                train.send(new Ack(reply.stream(), messages));
            }
            WrongResult.unless(received == 1, "%d writes were sent where one was missing", received);
            report.put("one_old_write_read_mb", (ProcessMeter.ioCounter(depot.handle(), "rchar") - readBefore) / 1e6);
        }
    }
}
