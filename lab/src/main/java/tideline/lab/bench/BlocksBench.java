package tideline.lab.bench;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.clock.Lineage;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

@Command(name = "blocks", description = "Measures the block format alone: bytes and CPU time for each write.")
final class BlocksBench extends Benchmark {
    /** Ten minutes of the fleet's writes go by first, so that records have values to replace and ticks are long. */
    private static final int WARM_UP_SECONDS = 600;

    private static final long ROUND_NANOS = 1_500_000_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Option(names = "--writes", description = "How many writes to pack. They are all held in memory.")
    private int count = 4 * Block.MAX_WRITES;

    @Option(names = "--block-writes", description = "How many go in a block, at most.")
    private int blockWrites = Block.MAX_WRITES;

    @Override
    void measure(Site site, BenchReport report) {
        Lineage lineage = new Lineage();
        WriteHistory history = new WriteHistory(site.workload(), Workload.WRITERS, lineage, System.currentTimeMillis());
        for (int second = 0; second < WARM_UP_SECONDS; second++) {
            history.next(Workload.WRITES_PER_SECOND);
        }
        List<Write> writes = history.next(count).get();
        List<List<Write>> groups =
                writes.stream().gather(Gatherers.windowFixed(blockWrites)).toList();
        List<Block> blocks = groups.stream()
                .flatMap(group -> Blocks.encode(group, lineage).stream())
                .toList();
        report.put("writes", count).put("blocks", blocks.size());
        report.put("bytes_per_write", checkedBytesEach(blocks, writes));
        report.put("joined_bytes_per_write", checkedBytesEach(Blocks.join(blocks), writes));
        time("encode", () -> groups.forEach(group -> Blocks.encode(group, lineage)), report);
        time("parse", () -> blocks.forEach(block -> Block.parse(block.bytes())), report);
        time("decode", () -> blocks.forEach(Block::decoded), report);
        time("join", () -> Blocks.join(blocks), report);
        time("verify", () -> blocks.forEach(Block::verify), report);
    }

    private double checkedBytesEach(List<Block> blocks, List<Write> expected) {
        List<Write> found = blocks.stream()
                .flatMap(block -> Block.parse(block.bytes()).writes().stream())
                .toList();
        WrongResult.unless(found.equals(expected), "the blocks do not hold the writes that went in");
        return blocks.stream().mapToLong(block -> block.bytes().length).sum() / (double) count;
    }

    private void time(String name, Runnable pass, BenchReport report) {
        Progress.say("timing %s", name);
        nanosEach(pass); // for the compiler's sake
        report.put(name + "_cpu_nanos_per_write", nanosEach(pass));
        long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
        pass.run();
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore;
        report.put(name + "_allocated_bytes_per_write", (double) allocated / count);
    }

    private double nanosEach(Runnable pass) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long writes = 0;
        for (; THREADS.getCurrentThreadCpuTime() - startNanos < ROUND_NANOS; writes += count) {
            pass.run();
        }
        return (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / writes;
    }
}
