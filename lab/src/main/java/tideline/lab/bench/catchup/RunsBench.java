package tideline.lab.bench.catchup;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Dictionary;
import tideline.record.block.Row;
import tideline.record.range.RangeSet;
import tideline.record.run.Run;
import tideline.record.run.RunHead;
import tideline.record.run.Runs;

/** Measures the format of runs in this process, with no replica. CPU time is one thread's, and leaves out the collector's. */
@Command(
        name = "runs",
        description = "Sorts a stretch of log into runs, and reports their bytes and CPU time beside those of blocks.")
public final class RunsBench extends Benchmark {
    private static final int SHORT_RUNS = 6;
    private static final int BLOCK_WRITES = 60_000;

    @Option(
            names = "--writes",
            description = "In each of six short runs, which are then joined. Ten seconds are 300,000.")
    private int writes = 300_000;

    @Option(
            names = "--scope",
            description = "A range for the slices. The default is twenty lines of the shape with lines.")
    private List<String> scope = List.of("assets/A020..A039", "defects/D020..D039", "alerts");

    private final Map<String, Long> cpuNanos = new TreeMap<>();
    private long blockBytes;

    @Override
    protected void measure(Testbed testbed, BenchReport report) {
        RangeSet ranges = RangeSet.parse(scope);
        var lineage = new Lineage();
        var history = new WriteHistory(testbed.workload(), Workload.WRITERS, lineage, System.currentTimeMillis());
        List<DecodedBlock> earlier = decoded(history.restartEveryWriter().get(), lineage);
        earlier.addAll(decoded(history.next(Math.max(writes, 5 * BLOCK_WRITES)).get(), lineage));
        Dictionary dictionary = Dictionary.EMPTY.renewedFor(earlier);
        ClockMap map =
                Runs.sort(ClockMap.EMPTY, earlier, dictionary).head().stretch().end();
        blockBytes = 0;

        List<Run> runs = new ArrayList<>();
        long checksum = 0;
        long scopesChecksum = 0;
        for (int i = 0; i < SHORT_RUNS; i++) {
            List<Write> made = history.next(writes).get();
            checksum += checksumOf(made.stream());
            scopesChecksum += checksumOf(made.stream().filter(write -> ranges.contains(write.key())));
            List<DecodedBlock> blocks = decoded(made, lineage);
            ClockMap start = map;
            runs.add(timed("sort", () -> Runs.sort(start, blocks, dictionary)));
            map = runs.getLast().head().stretch().end();
        }
        Run joined = timed("join", () -> Runs.join(runs, dictionary));
        CausalContext mask = CausalContext.ofTicks(joined.head().stretch().start());
        long applied = timed(
                "decode",
                () -> IntStream.range(0, joined.head().sections().size())
                        .mapToObj(section -> joined.toApply(section, mask))
                        .flatMap(List::stream)
                        .mapToLong(DecodedBlock::size)
                        .sum());
        List<Run> slices = timed(
                "slice",
                () -> runs.stream().map(run -> run.slice(ranges, dictionary)).toList());

        double total = (double) SHORT_RUNS * writes;
        report.put("dictionary_bytes", dictionary.bytes().length).put("block_bytes_a_write", blockBytes / total);
        report.put("applied_share", applied / total);
        cpuNanos.forEach((step, nanos) -> report.put(step + "_ns_a_write", Math.round(nanos / total)));
        check(runs, checksum, report.section("short"));
        check(List.of(joined), checksum, report.section("joined"));
        check(slices, scopesChecksum, report.section("short_slices"));
        check(List.of(joined.slice(ranges, dictionary)), scopesChecksum, report.section("joined_slice"));
    }

    private List<DecodedBlock> decoded(List<Write> made, Lineage lineage) {
        List<DecodedBlock> decoded = new ArrayList<>();
        for (int from = 0; from < made.size(); from += BLOCK_WRITES) {
            for (Block block : Blocks.encode(made.subList(from, Math.min(made.size(), from + BLOCK_WRITES)), lineage)) {
                blockBytes += block.bytes().length;
                decoded.add(block.decoded());
            }
        }
        return decoded;
    }

    private <T> T timed(String step, Supplier<T> work) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        T result = work.get();
        cpuNanos.merge(step, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before, Long::sum);
        return result;
    }

    /** Counts their bytes as they would cross a link, heads included. */
    private static void check(List<Run> runs, long checksum, BenchReport report) {
        long found = 0;
        long bytes = 0;
        long count = 0;
        for (Run run : runs) {
            RunHead head = run.head();
            bytes += head.toBytes(head.stretch().start()).length + head.sectionBytes();
            count += head.writeCount();
            for (int section = 0; section < head.sections().size(); section++) {
                found += checksumOf(run.rows(section).stream().map(Row::write));
            }
        }
        WrongResult.unless(found == checksum, "runs do not decode to the writes that were made");
        report.put("writes", count).put("bytes", bytes).put("bytes_a_write", (double) bytes / Math.max(1, count));
    }

    private static long checksumOf(Stream<Write> writes) {
        return writes.mapToLong(write -> new SplittableRandom(write.hashCode()).nextLong())
                .sum();
    }
}
