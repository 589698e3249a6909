package tideline.lab.bench.peers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import tideline.clock.Lineage;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Edit;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkProxy;

/**
 * Times another database's replica on a train's cores. Its job is the easier one: there is one writer, with no conflicts, no
 * TLS and no writes going on, and it is told to reconnect rather than left to find out.
 */
abstract class PeerBench extends Benchmark {
    static final long POLL_MILLIS = 20;

    private static final int STRETCH = 100_000;

    @Option(names = "--writes", description = "The backlog.")
    private long writes = 18_000_000;

    interface Loader {
        void load(List<Edit> edits) throws Exception;
    }

    /** Links the replica, and returns once it shows the whole backlog. */
    interface CatchUp {
        void run() throws Exception;
    }

    /** What goes before the replica's command. */
    static List<String> asATrain(Testbed testbed) throws IOException {
        return List.of("taskset", "-c", testbed.coresOfTrain(0));
    }

    static LinkProxy linkTo(int port) throws IOException {
        return LinkProxy.to(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    /** @param checksums the source's and the replica's, each a count of records, a space and a checksum of them */
    static void compare(List<String> checksums, BenchReport report) {
        WrongResult.unless(checksums.getFirst().equals(checksums.getLast()), "the checksums differ: %s", checksums);
        report.put("records", Long.parseLong(checksums.getFirst().split(" ", -1)[0]));
    }

    void forEachStretch(Testbed testbed, Loader loader) throws Exception {
        if (testbed.workload().shape() != RecordShape.RAILWAY) {
            throw new IllegalArgumentException("the other databases are set up for the railway shape only");
        }
        var history = new WriteHistory(testbed.workload(), Workload.WRITERS, new Lineage(), System.currentTimeMillis());
        for (long done = 0; done < writes; done += STRETCH) {
            Progress.update("loaded %,d of %,d writes", done, writes);
            loader.load(history.next((int) Math.min(STRETCH, writes - done)).get().stream()
                    .map(write -> new Edit(write.op(), write.merge(), write.key(), write.fields(), List.of()))
                    .toList());
        }
    }

    void time(ProcessHandle source, ProcessHandle replica, LinkProxy link, BenchReport report, CatchUp catchUp)
            throws Exception {
        Progress.say("catching up");
        double sourceCpu = cpuSecondsOf(source);
        double replicaCpu = cpuSecondsOf(replica);
        long bytes = bytesOver(link);
        Stopwatch watch = new Stopwatch();
        catchUp.run();
        double seconds = watch.seconds();
        report.put("writes", writes).put("seconds", seconds).put("writes_per_second", writes / seconds);
        report.put("link_bytes_per_write", (double) (bytesOver(link) - bytes) / writes);
        report.put("source_cpu_seconds", cpuSecondsOf(source) - sourceCpu)
                .put("replica_cpu_seconds", cpuSecondsOf(replica) - replicaCpu);
    }

    /** With its workers, apart from any that have ended. */
    private static double cpuSecondsOf(ProcessHandle server) {
        return Stream.concat(Stream.of(server), server.descendants())
                        .flatMap(process -> process.info().totalCpuDuration().stream())
                        .mapToLong(Duration::toMillis)
                        .sum()
                / 1e3;
    }

    private static long bytesOver(LinkProxy link) {
        return Arrays.stream(Direction.values()).mapToLong(link::bytes).sum();
    }
}
