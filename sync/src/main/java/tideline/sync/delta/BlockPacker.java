package tideline.sync.delta;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.commit.Confirmations;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Chooses the form in which a stretch of log goes to one peer. Large blocks that are wholly missing go as they are,
 * with no work per write. Runs of small blocks are joined to save bytes, and boundary blocks lose what the peer has.
 *
 * @param allowsEcho whether a block may go whole although a hundredth of it is the peer's own. Nearly every live block
 *     holds a write or two of each train, and a depot cannot afford to rebuild it for each.
 * @param betweenDepots whether bytes matter less than work. Each write is relayed over several such links, and would
 *     otherwise be packed again for every one.
 */
public record BlockPacker(Lineage lineage, String peer, boolean allowsEcho, boolean betweenDepots) {
    private static final int LARGE_WRITES = 2_000;
    private static final int LARGE_WRITES_BETWEEN_DEPOTS = 200;
    private static final int LARGE_BYTES = 64 << 10;
    private static final int LARGE_RAW_BYTES = 1 << 20;

    /** The most that several blocks may come to in one message, however they pack. One alone always fits a frame. */
    private static final int MOST_MESSAGE_BYTES = Block.MAX_BYTES / 2;

    /**
     * @param wasTiny whether the blocks were all tiny as they were stored
     * @param isPartial whether some of what was read is left for the next message
     */
    record Batch(LogRead read, ClockMap ownWrites, Unsettled unsettled, boolean wasTiny, boolean isPartial) {}

    /**
     * Packs what a read found, and adds it to what the peer holds.
     *
     * @param mostBytes a first block that is far larger than this goes in parts of about this size
     */
    Batch pack(LogRead read, CausalContext held, Confirmations confirmations, int mostBytes) {
        if (!(read instanceof LogRead.Found(var stored, long next))) {
            return new Batch(read, ClockMap.EMPTY, Unsettled.NONE, false, false);
        }
        List<Block> part = partOfFirst(stored, held, mostBytes);
        int fitting = part.isEmpty() ? countFitting(stored, held) : 0;
        List<Block> blocks = part.isEmpty() ? pack(stored.subList(0, fitting), held) : part;
        blocks.forEach(block -> held.add(block.ranges()));
        return new Batch(
                new LogRead.Found(blocks, next),
                confirmations.ownPartOf(blocks),
                confirmations.unsettled().among(blocks),
                ReadSize.areTiny(stored),
                fitting < stored.size());
    }

    /** Empty unless the first block that the peer needs is to go in parts. */
    private static List<Block> partOfFirst(List<Block> stored, CausalContext held, int mostBytes) {
        if (stored.stream().allMatch(block -> block.bytes().length <= mostBytes)) {
            return List.of();
        }
        for (Block block : stored) {
            long missing = block.writeCount() - held.overlap(block.ranges());
            if (missing > 0) {
                long fitting = Math.max(1, (long) block.writeCount() * mostBytes / block.bytes().length);
                return missing > 2 * fitting ? Blocks.firstMissing(block, held, fitting) : List.of();
            }
        }
        return List.of();
    }

    /** A block that is cut must be packed again, and nothing but its decoded size bounds what comes of that. */
    static int countFitting(List<Block> blocks, CausalContext held) {
        long bytes = 0;
        long rawBytes = 0;
        boolean cutsAny = false;
        for (int i = 0; i < blocks.size(); i++) {
            Block block = blocks.get(i);
            long overlap = held.overlap(block.ranges());
            if (overlap < block.writeCount()) {
                boolean isFirst = bytes == 0;
                bytes += block.bytes().length;
                rawBytes += block.rawBytes();
                cutsAny |= overlap > 0;
                if (!isFirst && bytes + (cutsAny ? rawBytes : 0) > MOST_MESSAGE_BYTES) {
                    return i;
                }
            }
        }
        return blocks.size();
    }

    private List<Block> pack(List<Block> blocks, CausalContext held) {
        List<Block> packed = new ArrayList<>();
        List<Block> run = new ArrayList<>();
        boolean runIsWhole = true;
        for (Block block : blocks) {
            long overlap = held.overlap(block.ranges());
            if (overlap == block.writeCount()) {
                continue;
            }
            boolean whole = overlap == 0 || isEcho(block.ranges(), overlap, held);
            if (whole && isLarge(block, betweenDepots ? LARGE_WRITES_BETWEEN_DEPOTS : LARGE_WRITES)) {
                packed.addAll(join(run, runIsWhole, held));
                packed.add(block);
                run = new ArrayList<>();
                runIsWhole = true;
            } else {
                run.add(block);
                runIsWhole &= whole;
            }
        }
        packed.addAll(join(run, runIsWhole, held));
        return packed;
    }

    /** Joins each run of small blocks, for a peer that lacks them all. */
    public static List<Block> joinSmall(List<Block> blocks) {
        List<Block> packed = new ArrayList<>();
        int runStart = 0;
        for (int i = 0; i < blocks.size(); i++) {
            if (isLarge(blocks.get(i), LARGE_WRITES)) {
                packed.addAll(Blocks.join(blocks.subList(runStart, i)));
                packed.add(blocks.get(i));
                runStart = i + 1;
            }
        }
        packed.addAll(Blocks.join(blocks.subList(runStart, blocks.size())));
        return packed;
    }

    static boolean isSmallEcho(long echoedWrites, long allWrites) {
        return echoedWrites * 100 <= allWrites;
    }

    private static boolean isLarge(Block block, int largeWrites) {
        return block.writeCount() >= largeWrites
                || block.bytes().length >= LARGE_BYTES
                || block.rawBytes() >= LARGE_RAW_BYTES;
    }

    private static List<Block> join(List<Block> run, boolean whole, CausalContext held) {
        return whole && run.size() <= 1 ? run : Blocks.without(run, held);
    }

    private boolean isEcho(TickRanges ranges, long overlap, CausalContext held) {
        if (!allowsEcho || !isSmallEcho(overlap, ranges.writeCount())) {
            return false;
        }
        for (int i = 0; i < ranges.size(); i++) {
            if (held.covers(ranges.clock(i), ranges.firstTick(i)) && !peer.equals(lineage.writerOf(ranges.clock(i)))) {
                return false;
            }
        }
        return true;
    }
}
