package tideline.record.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import tideline.clock.Clock;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.record.Write;

/** Makes blocks, from writes or from other blocks. The order of the writes is always kept. */
public final class Blocks {
    /** A link can send nothing else, heartbeats included, until a block is through. */
    private static final int MAX_PACKED_BYTES = 3 << 20;

    private Blocks() {}

    public static long writeCount(List<Block> blocks) {
        return blocks.stream().mapToLong(Block::writeCount).sum();
    }

    /**
     * Packs writes into as few blocks as hold them.
     *
     * @throws MalformedException if a write is one that peers would refuse, or a clock's ticks are not consecutive
     */
    public static List<Block> encode(List<Write> writes, Lineage lineage) {
        List<Block> blocks = new ArrayList<>();
        for (int next = 0; next < writes.size(); ) {
            BatchBuilder builder = new BatchBuilder(writes.size() - next);
            while (next < writes.size() && builder.offer(writes.get(next))) {
                next++;
            }
            Batch batch = builder.build(lineage::require);
            batch.shapes().forEach(Shape::check);
            pack(batch, blocks);
            if (batch.size() == 1 && batch.rawBytes() > Names.MAX_LISTED * Batch.FIELD_BYTES) {
                // The builder takes a first write however large, so only a reader can say whether this one is too much.
                blocks.getLast().verify();
            }
        }
        return blocks;
    }

    /** Makes a few large blocks from many small consecutive ones, which were encoded here or have been verified. */
    public static List<Block> join(List<Block> blocks) {
        return repack(blocks, writeCount(blocks), _ -> 0);
    }

    /** As {@link #join}, leaving out the writes that are held. */
    public static List<Block> without(List<Block> blocks, Coverage held) {
        List<Block> needed = new ArrayList<>();
        long missing = 0;
        for (Block block : blocks) {
            long missingHere = block.writeCount() - held.overlap(block.spans());
            if (missingHere > 0) {
                needed.add(block);
                missing += missingHere;
            }
        }
        return repack(needed, missing, held::tickOf);
    }

    /** Keeps the {@code wanted} writes that lie above their clock's held tick, decoding one block at a time. */
    private static List<Block> repack(List<Block> blocks, long wanted, LongUnaryOperator heldTickOf) {
        if (blocks.isEmpty() || (blocks.size() == 1 && blocks.getFirst().writeCount() == wanted)) {
            return List.copyOf(blocks);
        }
        Map<Long, Clock> openings = new HashMap<>();
        LongFunction<Clock> openingOf = clock -> Objects.requireNonNull(openings.get(clock));
        List<Block> packed = new ArrayList<>();
        long left = wanted;
        BatchBuilder builder = new BatchBuilder(left);
        for (Block block : blocks) {
            block.spans().openings().forEach(opening -> openings.put(opening.id(), opening));
            Batch batch = block.batch();
            for (int row = 0; row < batch.size(); row++) {
                if (batch.tick(row) > heldTickOf.applyAsLong(batch.clock(row))) {
                    while (!builder.offer(batch, row)) {
                        pack(builder.build(openingOf), packed);
                        builder = new BatchBuilder(left);
                    }
                    left--;
                }
            }
        }
        pack(builder.build(openingOf), packed);
        return packed;
    }

    /** Only packing tells how well text packs. If it packs badly, the batch is cut into smaller ones. */
    private static void pack(Batch batch, List<Block> into) {
        Block whole = Block.encode(batch);
        if (whole.bytes().length <= MAX_PACKED_BYTES || batch.size() == 1) {
            into.add(whole);
            return;
        }
        Map<Long, Clock> openings = new HashMap<>();
        whole.spans().openings().forEach(opening -> openings.put(opening.id(), opening));
        int partSize = Math.ceilDiv(batch.size(), 2 + whole.bytes().length / MAX_PACKED_BYTES);
        for (int row = 0; row < batch.size(); ) {
            BatchBuilder part = new BatchBuilder(partSize);
            while (row < batch.size() && part.offer(batch, row)) {
                row++;
            }
            pack(part.build(clock -> Objects.requireNonNull(openings.get(clock))), into);
        }
    }
}
