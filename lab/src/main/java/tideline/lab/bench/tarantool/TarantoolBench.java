package tideline.lab.bench.tarantool;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.clock.Lineage;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.Ports;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Ndjson;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Edit;

/**
 * Tarantool's job is the easier one wherever the two differ: one writer, no conflicts, no TLS, no writes going on, all
 * in memory, no proxy on the link, and it is told to reconnect rather than left to find out.
 */
@Command(
        name = "tarantool",
        description = "Times Tarantool memtx on catch-up's backlog. Needs `tarantool` on the path.")
public final class TarantoolBench extends Benchmark {
    private static final int STRETCH = 100_000;

    @Option(names = "--writes", description = "The backlog.")
    private long writes = 18_000_000;

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        if (testbed.workload().shape() != RecordShape.RAILWAY) {
            throw new IllegalArgumentException("Tarantool's schema fits the railway shape only");
        }
        report.put("writes", writes);
        int port = Ports.freeBlock(2);
        List<String> asATrain = List.of("taskset", "-c", testbed.coresOfTrain(0));
        try (TarantoolNode source = new TarantoolNode(testbed.folderOf("source"), List.of(), port);
                TarantoolNode replica = new TarantoolNode(testbed.folderOf("replica"), asATrain, port + 1, port)) {
            replica.ask("unlink");
            long end = load(testbed, source);
            time(source, replica, end, report);
            List<String> sums = Parallel.map(List.of(source, replica), node -> node.ask("checksum"));
            WrongResult.unless(sums.getFirst().equals(sums.getLast()), "the checksums differ: %s", sums);
            report.put("records", Long.parseLong(sums.getFirst().split(" ", -1)[0]));
        }
    }

    /** Returns the source's position after the last write. */
    private long load(Testbed testbed, TarantoolNode source) throws IOException {
        WriteHistory history =
                new WriteHistory(testbed.workload(), Workload.WRITERS, new Lineage(), System.currentTimeMillis());
        Path file = testbed.folderOf("backlog.ndjson");
        try (OutputStream out = Files.newOutputStream(file)) {
            for (long done = 0; done < writes; done += STRETCH) {
                out.write(Ndjson.batch(history.next((int) Math.min(STRETCH, writes - done)).get().stream()
                        .map(write -> new Edit(write.op(), write.merge(), write.key(), write.fields(), List.of()))
                        .toList()));
                Progress.update("prepared %,d of %,d writes", done, writes);
            }
        }
        Progress.say("loading the source");
        long end = Long.parseLong(source.ask("load " + file));
        Files.delete(file);
        return end;
    }

    private void time(TarantoolNode source, TarantoolNode replica, long end, BenchReport report)
            throws IOException, InterruptedException {
        ProcessMeter sourceMeter = new ProcessMeter(source.handle());
        ProcessMeter replicaMeter = new ProcessMeter(replica.handle());
        long bytesBefore = source.bytesWritten();
        Stopwatch watch = new Stopwatch();
        replica.ask("link");
        for (long position; (position = Long.parseLong(replica.ask("position"))) < end; ) {
            Progress.update("the replica is at %,d of %,d", position, end);
            Thread.sleep(20);
        }
        double seconds = watch.seconds();
        report.put("seconds", seconds).put("writes_per_second", writes / seconds);
        report.put("link_bytes_per_write", (double) (source.bytesWritten() - bytesBefore) / writes);
        report.put("source_cpu_seconds", sourceMeter.cpuSeconds())
                .put("replica_cpu_seconds", replicaMeter.cpuSeconds());
        report.put("replica_peak_mb", replicaMeter.peakMegabytes());
    }
}
