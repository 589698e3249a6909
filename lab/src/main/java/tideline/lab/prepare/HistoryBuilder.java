package tideline.lab.prepare;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import tideline.clock.Lineage;
import tideline.lab.measure.Job;
import tideline.lab.measure.Parallel;
import tideline.lab.oracle.RecordOracle;
import tideline.lab.workload.Preload;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/**
 * Makes up a fleet's history as encoded blocks, for a depot's folder or for an archive. Stretches of it are made and
 * encoded on every core, and reach their sinks in order, on the caller's thread, during some later call.
 */
public final class HistoryBuilder {
    private static final int STRETCHES_AHEAD = 2 * Runtime.getRuntime().availableProcessors();

    public interface Sink {
        /** @param arrivalMillis when the last of them would have reached a depot */
        void accept(List<Block> blocks, long arrivalMillis);
    }

    private final Workload workload;
    private final RecordOracle oracle;
    private final Lineage lineage = new Lineage();
    private final WriteHistory history;
    private final int stretchWrites;
    private final Queue<Future<Job>> deliveries = new ArrayDeque<>();

    /** @param oracle is told of the writes that it samples */
    public HistoryBuilder(Workload workload, RecordOracle oracle, long startMillis, int writesPerSecond) {
        this.workload = workload;
        this.oracle = oracle;
        this.history = new WriteHistory(workload, Workload.WRITERS, lineage, startMillis, writesPerSecond);
        // About as many as repacking leaves in a block.
        this.stretchWrites = workload.shape() == RecordShape.LARGE_BODIES ? 200 : 60_000;
    }

    public Lineage lineage() {
        return lineage;
    }

    /** The fleet's writes, from where the history has got to. */
    public WriteHistory history() {
        return history;
    }

    /** The loading of every asset, which ends a second ago by the history's time. */
    public Preload preloadOfAssets() {
        return new Preload(workload, lineage, history.nowMillis() - 1000);
    }

    /** The same for every defect, whose values the fleet's writes will then replace. */
    public Preload preloadOfDefects() {
        Preload preload = Preload.ofDefects(workload, lineage, history.nowMillis() - 1000);
        history.followPreloadOfDefects(preload);
        return preload;
    }

    public int stretchWrites() {
        return stretchWrites;
    }

    /** Adds so many writes from a source, which is asked for a stretch at a time. */
    public void add(long writes, IntFunction<Supplier<List<Write>>> source, Sink sink)
            throws IOException, InterruptedException {
        for (long done = 0; done < writes; done += stretchWrites) {
            add(source.apply((int) Math.min(stretchWrites, writes - done)), sink);
        }
    }

    public void add(Supplier<List<Write>> stretch, Sink sink) throws IOException, InterruptedException {
        long arrivalMillis = history.nowMillis();
        deliveries.add(CompletableFuture.supplyAsync(() -> encode(stretch.get(), sink, arrivalMillis)));
        deliverDownTo(STRETCHES_AHEAD);
    }

    /** Runs a job once all that was added so far is delivered, without holding up the making of more. */
    void afterDelivery(Job job) {
        deliveries.add(CompletableFuture.completedFuture(job));
    }

    public void deliverAll() throws IOException, InterruptedException {
        deliverDownTo(0);
    }

    private Job encode(List<Write> writes, Sink sink, long arrivalMillis) {
        List<Write> sampled =
                writes.stream().filter(write -> oracle.samples(write.key())).toList();
        List<Block> blocks = Blocks.encode(writes, lineage);
        return () -> {
            sampled.forEach(oracle::prepared);
            sink.accept(blocks, arrivalMillis);
        };
    }

    private void deliverDownTo(int most) throws IOException, InterruptedException {
        while (deliveries.size() > most) {
            Parallel.await(deliveries.remove()).run();
        }
    }
}
