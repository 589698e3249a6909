package tideline.store.row;

import java.util.ArrayList;
import java.util.List;
import tideline.base.budget.HeapShare;
import tideline.base.budget.Thresholds;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.entry.TombstoneListener;
import tideline.record.entry.TombstoneWatch;
import tideline.record.merge.BlockEntries;
import tideline.record.merge.Entries;

/** Turns writes into runs. It reads nothing else, so blocks can be folded in any order and on any thread. */
public final class WriteSorter {
    /** To grow a buffer anew for each full block costs a fifth of the sort. */
    private static final long MAX_KEPT_PILE_BYTES = Math.min(16 << 20, HeapShare.RUNS.bytes() / 16);

    private static final ThreadLocal<SortBuffer> SPARE_PILE = ThreadLocal.withInitial(SortBuffer::new);
    private static final ThreadLocal<PackingBuffer> SPARE_PACKING = ThreadLocal.withInitial(PackingBuffer::new);

    /** Packed runs are never merged in memory, so smaller ones would leave a read too many to search. */
    private static final int LEAST_PACKED_WRITES = Thresholds.of(3_000, 4);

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

    /**
     * As {@link #blocks}, but packs the writes if there are enough of them. Any that are too large for that make a second
     * run. It holds all the blocks decoded at once.
     */
    public static List<SortedRun> packed(List<Block> blocks, TombstoneListener watch) {
        if (blocks.stream().mapToLong(Block::rowCount).sum() < LEAST_PACKED_WRITES) {
            return List.of(blocks(blocks, watch));
        }
        List<DecodedBlock> decoded = blocks.stream().map(Block::decoded).toList();
        decoded.forEach(block -> report(block, watch));
        long highestStamp = blocks.stream().mapToLong(Block::highestStamp).max().orElseThrow();
        List<Write> tooLarge = new ArrayList<>();
        PackingBuffer buffer = SPARE_PACKING.get();
        PackedRun run = buffer.pack(decoded, highestStamp, tooLarge);
        if (buffer.capacityBytes() > MAX_KEPT_PILE_BYTES) {
            SPARE_PACKING.remove();
        }
        return tooLarge.isEmpty() ? List.of(run) : List.of(run, writes(tooLarge));
    }

    private static void report(DecodedBlock decoded, TombstoneListener watch) {
        watch.note(decoded.allReplaced());
        decoded.shapes().forEach(shape -> shape.names().forEach(name -> watch.noteName(shape.collection(), name)));
    }

    private static void add(DecodedBlock decoded, SortBuffer sortBuffer, TombstoneListener watch) {
        BlockEntries entries = new BlockEntries(decoded);
        report(decoded, watch);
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
