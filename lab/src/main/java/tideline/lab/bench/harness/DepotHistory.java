package tideline.lab.bench.harness;

import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.lab.measure.Progress;
import tideline.lab.prepare.HistoryBuilder;
import tideline.lab.prepare.PreparedFolder;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;

/**
 * Builds hours of a depot's history in seconds, by handing a fleet's writes straight to its log and store.
 *
 * <p>It leaves what a running depot would have: arrival times at 30,000 writes a second up to the present, in blocks of
 * the size that repacking makes. The small blocks of a live log's end come from the writes that then go on.
 */
public final class DepotHistory implements AutoCloseable {
    public static final String DEPOT = "depot-0";

    private final Testbed testbed;
    private final HistoryBuilder builder;
    private final PreparedFolder folder;
    private long writesTaken;

    /** @param writes how many there will be, so that the last of them can arrive about now */
    public DepotHistory(Testbed testbed, long writes) throws IOException {
        this.testbed = testbed;
        long startMillis = System.currentTimeMillis() - writes * 1000 / Workload.WRITES_PER_SECOND;
        this.builder =
                new HistoryBuilder(testbed.workload(), testbed.oracle(), startMillis, Workload.WRITES_PER_SECOND);
        this.folder = new PreparedFolder(testbed.folderOf(DEPOT), DEPOT, builder.lineage());
    }

    public long nowMillis() {
        return history().nowMillis();
    }

    /** For carrying on where the past ends. */
    public WriteHistory history() {
        return builder.history();
    }

    public Lineage lineage() {
        return builder.lineage();
    }

    /** All that the depot holds so far. */
    public ClockMap map() {
        return folder.map();
    }

    /** Loads every asset, so long ago that the log no longer has it. */
    public void preload() throws IOException, InterruptedException {
        run(testbed.workload().assets(), false, builder.preloadOfAssets()::next);
    }

    /** As {@link #preload}, for every defect in place of every asset. */
    public void preloadDefects() throws IOException, InterruptedException {
        run(testbed.workload().defects(), false, builder.preloadOfDefects()::next);
    }

    /** Writes that are still in the log. */
    public void logged(long writes) throws IOException, InterruptedException {
        run(writes, true, history()::next);
    }

    /** Writes that the log has since dropped. */
    public void truncated(long writes) throws IOException, InterruptedException {
        run(writes, false, history()::next);
    }

    public void restartEveryWriter(int times) throws IOException, InterruptedException {
        for (int i = 0; i < times; i++) {
            builder.add(history().restartEveryWriter(), sink(true));
        }
        builder.deliverAll();
    }

    /** The only write of a writer that is never heard of again. */
    public void oneWriteBy(String writer) throws IOException, InterruptedException {
        Clock clock = new Clock(testbed.workload().seed(), writer, List.of());
        lineage().add(clock);
        long stamp = Stamps.next(0, history().nowMillis());
        Key key = new Key("probes", writer);
        Write write = new Write(new Tag(clock.id(), 1), stamp, Op.PUT, Merge.LATEST, key, List.of(), List.of());
        // Among other writes, since repacking would not have left it a block of its own.
        Supplier<List<Write>> others = history().next(builder.stretchWrites());
        builder.add(() -> Stream.concat(others.get().stream(), Stream.of(write)).toList(), sink(true));
        builder.deliverAll();
    }

    /** Does the compaction that a running depot would have done by now. */
    public void settle() {
        folder.settle();
    }

    /** Ages all the writes so far beyond {@code --reclaim-after}, so a train that lacks any needs a whole snapshot. */
    public void reclaim() {
        folder.reclaim();
    }

    /** Gives these trains all that the depot holds so far, as if they had been linked until this moment. */
    public void leaveWith(List<String> trains) throws IOException, InterruptedException {
        folder.copyTo(trains.stream().map(testbed::folderOf).toList());
    }

    @Override
    public void close() throws IOException {
        folder.close();
    }

    private void run(long writes, boolean logged, IntFunction<Supplier<List<Write>>> stretches)
            throws IOException, InterruptedException {
        builder.add(writes, stretches, sink(logged));
        builder.deliverAll();
        if (!logged) {
            folder.cutLog();
        }
    }

    private HistoryBuilder.Sink sink(boolean logged) {
        return (blocks, arrivalMillis) -> {
            if (logged) {
                folder.log(blocks, arrivalMillis);
            }
            folder.apply(blocks);
            writesTaken += blocks.stream().mapToLong(Block::writeCount).sum();
            Progress.update("prepared %,d writes", writesTaken);
        };
    }
}
