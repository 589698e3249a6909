package tideline.lab.prepare;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import tideline.clock.Lineage;
import tideline.lab.measure.Parallel;
import tideline.lab.oracle.RecordOracle;
import tideline.lab.workload.RecordShape;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/** Makes and encodes stretches of a history on every core, and delivers them in order on the caller's thread. */
public final class BlockEncoder {
    private static final int STRETCHES_AHEAD = 2 * Runtime.getRuntime().availableProcessors();

    public interface Sink {
        void accept(List<Block> blocks) throws IOException;
    }

    private record Encoded(List<Block> blocks, List<Write> sampled, Sink sink) {}

    private final Lineage lineage;
    private final RecordOracle oracle;
    private final Queue<Future<Encoded>> encoding = new ArrayDeque<>();

    /** @param oracle is told of the writes that it samples */
    public BlockEncoder(Lineage lineage, RecordOracle oracle) {
        this.lineage = lineage;
        this.oracle = oracle;
    }

    /** About as many as repacking leaves in a block. */
    public static int stretchWrites(RecordShape shape) {
        return shape == RecordShape.LARGE_BODIES ? 200 : 60_000;
    }

    /** The sink gets these writes during some later call. */
    public void submit(Supplier<List<Write>> stretch, Sink sink) throws IOException, InterruptedException {
        encoding.add(CompletableFuture.supplyAsync(() -> encode(stretch.get(), sink)));
        deliverDownTo(STRETCHES_AHEAD);
    }

    public void deliverAll() throws IOException, InterruptedException {
        deliverDownTo(0);
    }

    private Encoded encode(List<Write> writes, Sink sink) {
        List<Write> sampled =
                writes.stream().filter(write -> oracle.samples(write.key())).toList();
        return new Encoded(Blocks.encode(writes, lineage), sampled, sink);
    }

    private void deliverDownTo(int stretches) throws IOException, InterruptedException {
        while (encoding.size() > stretches) {
            Encoded next = Parallel.await(encoding.remove());
            next.sampled().forEach(oracle::prepared);
            next.sink().accept(next.blocks());
        }
    }
}
