package tideline.store.run;

import java.util.ArrayList;
import java.util.List;
import tideline.record.Write;
import tideline.record.block.Batch;
import tideline.record.block.Block;
import tideline.record.merge.BatchEntries;
import tideline.record.merge.Entries;

/** Turns writes into runs. It reads nothing else, so blocks can be folded in any order and on any thread. */
public final class Fold {
    /** About what a core's cache can sort. Small blocks are folded together up to this size. */
    private static final int SHARE_BYTES = 2 << 20;

    private Fold() {}

    public static Run writes(List<Write> writes) {
        Rows rows = new Rows(128 * writes.size());
        for (Write write : writes) {
            rows.startKey().raw(Keys.of(write.key()));
            Entries.append(write, rows.startState());
        }
        return rows.fold();
    }

    /** Uses every core if there is enough to do. */
    public static List<Run> blocks(List<Block> blocks) {
        return shares(blocks).parallelStream().map(Fold::share).toList();
    }

    private static Run share(List<Block> blocks) {
        Rows rows = new Rows(blocks.stream().mapToInt(Block::rawBytes).sum());
        blocks.forEach(block -> add(block.batch(), rows));
        return rows.fold();
    }

    private static void add(Batch batch, Rows rows) {
        BatchEntries entries = new BatchEntries(batch);
        byte[][] prefixes = batch.shapes().stream().map(shape -> Keys.of(shape.collection(), "")).toArray(byte[][]::new);
        for (int row = 0; row < batch.size(); row++) {
            rows.startKey().raw(prefixes[batch.shapeIndex(row)]).raw(batch.text(), batch.idOffset(row), batch.idLength(row));
            entries.append(row, rows.startState());
        }
    }

    private static List<List<Block>> shares(List<Block> blocks) {
        List<List<Block>> shares = new ArrayList<>();
        long bytes = SHARE_BYTES;
        for (Block block : blocks) {
            bytes += block.rawBytes();
            if (bytes > SHARE_BYTES) {
                shares.add(new ArrayList<>());
                bytes = block.rawBytes();
            }
            shares.getLast().add(block);
        }
        return shares;
    }
}
