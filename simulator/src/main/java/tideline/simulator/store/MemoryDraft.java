package tideline.simulator.store;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.origin.WritePreparer;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.StoreContents;
import tideline.store.api.Draft;
import tideline.store.api.TooHeavyException;
import tideline.store.api.View;

/** A {@link MemoryStore}'s draft. There a {@code keep} edit is heavy if its record's id says so. */
public final class MemoryDraft implements Draft {
    public static final String HEAVY_ID = "heavy";

    private final MemoryStore store;
    private final CheckedWritePreparer preparer;
    private final Ledger ledger;
    private final Lineage lineage;
    private final List<Edit> edits;
    private final String writer;
    private final StoreContents seen;
    private List<Write> writes = List.of();
    private List<Block> blocks = List.of();

    MemoryDraft(
            MemoryStore store,
            CheckedWritePreparer preparer,
            Ledger ledger,
            Lineage lineage,
            List<Edit> edits,
            String writer) {
        this.store = store;
        this.preparer = preparer;
        this.ledger = ledger;
        this.lineage = lineage;
        this.edits = edits;
        this.writer = writer;
        seen = store.shown();
    }

    static void refuseHeavy(List<Edit> edits) {
        Map<Key, Long> weights = edits.stream()
                .filter(edit -> edit.merge() == Merge.KEEP && edit.key().id().equals(HEAVY_ID))
                .collect(Collectors.toMap(Edit::key, _ -> 100L, Long::sum));
        if (!weights.isEmpty()) {
            throw new TooHeavyException(weights);
        }
    }

    @Override
    public @Nullable Finished finish(Tag first, WallTime now, Predicate<View> isStillRight) {
        if (!isStillRight.test(store.shown())) {
            return null;
        }
        List<Edit> readingNothing = edits.stream()
                .map(edit -> new Edit(edit.op(), Merge.LATEST, edit.key(), edit.fields(), List.of()))
                .toList();
        long[] stamps = preparer.prepare(store.shown(), readingNothing, first, now).stream()
                .mapToLong(Write::stamp)
                .toArray();
        writes = new WritePreparer(seen::stateOf).prepare(edits, first, stamps);
        ledger.propose(writes, writer, store.shown().writes());
        blocks = Blocks.encode(writes, lineage);
        return new Finished(blocks, writes.stream().map(Write::tag).toList());
    }

    @Override
    public void show() {
        store.touchDisk();
        store.applyLocal(writes, blocks.stream().map(Block::ranges).toList());
    }

    @Override
    public void close() {}
}
