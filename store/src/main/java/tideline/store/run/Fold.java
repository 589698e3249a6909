package tideline.store.run;

import java.util.List;
import tideline.budget.HeapShare;
import tideline.record.Write;
import tideline.record.block.Batch;
import tideline.record.block.Block;
import tideline.record.merge.BatchEntries;
import tideline.record.merge.Entries;

/** Turns writes into runs. It reads nothing else, so blocks can be folded in any order and on any thread. */
public final class Fold {
    private static final long MAX_KEPT_PILE_BYTES = Math.min(16 << 20, HeapShare.RUNS.bytes() / 51);
    private static final ThreadLocal<Pile> SPARE_PILE = ThreadLocal.withInitial(Pile::new);

    private Fold() {}

    public static Run writes(List<Write> writes) {
        Pile pile = new Pile();
        for (Write write : writes) {
            pile.startRow();
            pile.keys().raw(Keys.of(write.key()));
            Entries.append(write, pile.states());
        }
        return pile.fold();
    }

    public static Run blocks(List<Block> blocks) {
        Pile pile = SPARE_PILE.get();
        // It is put back only once it is empty again.
        SPARE_PILE.remove();
        blocks.forEach(block -> add(block.batch(), pile));
        Run run = pile.fold();
        if (pile.capacityBytes() <= MAX_KEPT_PILE_BYTES) {
            SPARE_PILE.set(pile);
        }
        return run;
    }

    private static void add(Batch batch, Pile pile) {
        BatchEntries entries = new BatchEntries(batch);
        byte[][] prefixes = batch.shapes().stream()
                .map(shape -> Keys.of(shape.collection(), ""))
                .toArray(byte[][]::new);
        for (int row = 0; row < batch.size(); row++) {
            pile.startRow();
            pile.keys()
                    .raw(prefixes[batch.shapeIndex(row)])
                    .raw(batch.text(), batch.idOffset(row), batch.idLength(row));
            entries.append(row, pile.states());
        }
    }
}
