package tideline.sync.delta;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.record.block.HeaderCoder;

/**
 * Abridges the broadcast's blocks, once for all trains. Each names most of the fleet's writers, whose ids would be a fifth of
 * its bytes. A train that joins is first told the map that the next block is coded against, and one that is late gets whole blocks.
 */
final class LiveHeaders {
    /** Of abridged blocks. */
    private static final int MOST_KEPT = 8;

    /** The map costs more than one block saves, so a stream that keeps falling out of step gets it only so often. */
    private static final int BLOCKS_BETWEEN_JOINS = 25;

    /** The map then starts afresh, or it would keep writers that have gone. */
    private static final int BLOCKS_IN_A_CHAIN = 3_000;

    /** @param number one more than that of the block whose spans {@code base} ends with */
    record Abridged(Block block, long number, ClockMap base, byte[] bytes) {}

    private final Deque<Abridged> kept = new ArrayDeque<>();

    // On the lane that makes the batches.
    private HeaderCoder coder = new HeaderCoder();
    private long lastNumber;
    private long chainStart;

    /** For one batch at a time, in order. Returns only those that gain by it. */
    List<Abridged> abridge(List<Block> blocks) {
        List<Abridged> abridged = new ArrayList<>();
        if (lastNumber - chainStart >= BLOCKS_IN_A_CHAIN) {
            coder = new HeaderCoder();
            // No block has this number, so every stream is out of step.
            chainStart = ++lastNumber;
        }
        for (Block block : blocks) {
            if (coder.isWorthAbridging(block)) {
                abridged.add(new Abridged(block, ++lastNumber, coder.base(), coder.abridge(block)));
            }
        }
        return abridged;
    }

    /** On the loop, as is the rest. */
    void keep(List<Abridged> abridged) {
        kept.addAll(abridged);
        while (kept.size() > MOST_KEPT) {
            kept.remove();
        }
    }

    /** What one train's decoder has seen. */
    final class Stream {
        private long nextNumber = -1;
        private long nextJoinNumber;

        List<byte[]> forWire(List<Block> blocks) {
            List<byte[]> wire = new ArrayList<>();
            for (Block block : blocks) {
                Abridged abridged = find(block);
                if (abridged == null || (abridged.number() != nextNumber && abridged.number() < nextJoinNumber)) {
                    wire.add(block.bytes());
                    continue;
                }
                if (abridged.number() != nextNumber) {
                    wire.add(HeaderCoder.restartFrom(abridged.base()));
                    nextJoinNumber = abridged.number() + BLOCKS_BETWEEN_JOINS;
                }
                wire.add(abridged.bytes());
                nextNumber = abridged.number() + 1;
            }
            return wire;
        }
    }

    @SuppressWarnings("ReferenceEquality") // Equality would compare their bytes.
    private @Nullable Abridged find(Block block) {
        return kept.stream().filter(each -> each.block() == block).findFirst().orElse(null);
    }
}
