package tideline.store.memtable;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.base.budget.HeapShare;
import tideline.base.budget.Thresholds;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.record.Field;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.origin.ReplacedBudget;
import tideline.store.rocks.StagedFiles;
import tideline.store.row.KeyRange;
import tideline.store.row.WriteSorter;

/**
 * Local writes that are too large for the heap, and must still be shown at one instant. Like a snapshot, they go a slice
 * at a time into files that no reader sees, which are ingested together. Only their blocks are kept, which pack well.
 */
final class StagedWrites {
    private static final long SLICE_BYTES = Math.min(Thresholds.of(64 << 20, 200), HeapShare.REPLACED.bytes() / 4);

    private final Lineage lineage;
    private final MemtableSet memtables;
    private final StagedFiles staging;
    private final List<Write> slice = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final Set<String> collections = new HashSet<>();
    private final ReplacedBudget packed = new ReplacedBudget(HeapShare.REPLACED.bytes());
    private long sliceBytes;

    StagedWrites(Lineage lineage, MemtableSet memtables, StagedFiles staging) {
        this.lineage = lineage;
        this.memtables = memtables;
        this.staging = staging;
    }

    void add(Write write) {
        slice.add(write);
        collections.add(write.key().collection());
        sliceBytes += ReplacedBudget.heapBytesOf(write.replaces());
        // Each copy of an edit has all its fields again.
        sliceBytes += write.fields().stream().mapToLong(Field::heapBytes).sum();
        if (sliceBytes >= SLICE_BYTES) {
            stageSlice();
        }
    }

    /** All that the writes follow goes to the disk first, and now, while a full disk can still refuse them. */
    List<Block> finish() {
        stageSlice();
        memtables.flush();
        return blocks;
    }

    void show() {
        List<TickRanges> spans = blocks.stream().map(Block::ranges).toList();
        long highestStamp = blocks.stream().mapToLong(Block::highestStamp).max().orElse(0);
        memtables.addStaged(
                staging,
                collections.stream().map(KeyRange::ofCollection).toList(),
                applied -> applied.advance(spans, highestStamp));
        memtables.listener().afterInstall();
    }

    private void stageSlice() {
        if (!slice.isEmpty()) {
            List<Block> encoded = Blocks.encode(slice, lineage);
            packed.spend(Blocks.sizeBytes(encoded));
            blocks.addAll(encoded);
            staging.write(WriteSorter.writes(slice)
                    .within(memtables.contents().applied().scope())
                    .cursor());
            slice.clear();
            sliceBytes = 0;
        }
    }
}
