package tideline.store.row;

import java.util.List;
import tideline.base.budget.HeapShare;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.entry.TombstoneListener;
import tideline.record.entry.TombstoneWatch;
import tideline.record.merge.BlockEntries;
import tideline.record.merge.Entries;

/** Turns writes into runs. It reads nothing else, so blocks can be folded in any order and on any thread. */
public final class WriteSorter {
    private static final long MAX_KEPT_PILE_BYTES = Math.min(16 << 20, HeapShare.RUNS.bytes() / 35);
    private static final ThreadLocal<SortBuffer> SPARE_PILE = ThreadLocal.withInitial(SortBuffer::new);

    private WriteSorter() {}

    public static SortedRun writes(List<Write> writes) {
        SortBuffer sortBuffer = new SortBuffer();
        for (Write write : writes) {
            sortBuffer.startRow();
            sortBuffer.keys().raw(RowKeys.of(write.key()));
            Entries.append(write, sortBuffer.states());
        }
        return sortBuffer.fold();
    }

    public static SortedRun blocks(List<Block> blocks) {
        return blocks(blocks, new TombstoneWatch());
    }

    public static SortedRun blocks(List<Block> blocks, TombstoneListener watch) {
        SortBuffer sortBuffer = SPARE_PILE.get();
        // It is put back only once it is empty again.
        SPARE_PILE.remove();
        blocks.forEach(block -> add(block.decoded(), sortBuffer, watch));
        SortedRun run = sortBuffer.fold();
        if (sortBuffer.capacityBytes() <= MAX_KEPT_PILE_BYTES) {
            SPARE_PILE.set(sortBuffer);
        }
        return run;
    }

    private static void add(DecodedBlock decoded, SortBuffer sortBuffer, TombstoneListener watch) {
        BlockEntries entries = new BlockEntries(decoded);
        watch.note(decoded.allReplaced());
        byte[][] prefixes = decoded.shapes().stream()
                .map(shape -> RowKeys.of(shape.collection(), ""))
                .toArray(byte[][]::new);
        for (int row = 0; row < decoded.size(); row++) {
            sortBuffer.startRow();
            sortBuffer
                    .keys()
                    .raw(prefixes[decoded.shapeIndex(row)])
                    .raw(decoded.text(), decoded.idOffset(row), decoded.idLength(row));
            entries.append(row, sortBuffer.states());
        }
    }
}
