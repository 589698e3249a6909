package tideline.sync.delta;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Chooses the form in which a stretch of log goes to one peer. Large blocks that are wholly missing go as they are,
 * with no work per write. Runs of small blocks are joined to save bytes, and boundary blocks lose what the peer has.
 *
 * @param allowsEcho whether a block may go whole although a hundredth of it is the peer's own. Nearly every live block
 *     holds a write or two of each train, and a depot cannot afford to rebuild it for each.
 * @param sparesWork whether bytes matter less than work, because the same writes go over many links, and would
 *     otherwise be packed again for every one
 */
public record BlockPacker(Lineage lineage, String peer, boolean allowsEcho, boolean sparesWork) {
    private static final int LARGE_WRITES = 2_000;
    private static final int LARGE_WRITES_TO_SPARE_WORK = 200;
    private static final int LARGE_BYTES = 64 << 10;
    private static final int LARGE_RAW_BYTES = 1 << 20;

    /** The most that several blocks may come to in one message, however they pack. One alone always fits a frame. */
    private static final int MOST_MESSAGE_BYTES = Block.MAX_BYTES / 2;

    /**
     * @param wasTiny whether the blocks were all tiny as they were stored
     * @param isPartial whether some of what was read is left for the next message
     * @param repackedWrites how many were decoded to make it
     */
    record Batch(
            LogRead read,
            ClockMap ownWrites,
            Unsettled unsettled,
            boolean wasTiny,
            boolean isPartial,
            long repackedWrites) {
        /** For a read that has found no blocks. */
        static Batch of(LogRead failure) {
            return new Batch(failure, ClockMap.EMPTY, Unsettled.NONE, false, false, 0);
        }
    }

    /** A block of which the peer lacks something. Counting what it holds takes a look at each of thousands of clocks. */
    record Needed(Block block, long heldWrites) {
        static List<Needed> among(List<Block> blocks, CausalContext held) {
            return blocks.stream()
                    .map(block -> new Needed(block, held.overlap(block.ranges())))
                    .filter(needed -> needed.heldWrites() < needed.block().writeCount())
                    .toList();
        }
    }

    /**
     * Packs what a read found, and adds it to what the peer holds.
     *
     * @param mostBytes a first block that is far larger than this goes in parts of about this size
     */
    Batch pack(
            LogRead read,
            CausalContext held,
            Confirmations confirmations,
            UnsettledWrites unsettledWrites,
            int mostBytes) {
        if (!(read instanceof LogRead.Found(var stored, long next))) {
            return Batch.of(read);
        }
        List<Needed> needed = Needed.among(stored, held);
        List<Block> part = needed.isEmpty() ? List.of() : partOf(needed.getFirst(), held, mostBytes);
        List<Needed> taken = needed.subList(0, part.isEmpty() ? countFitting(needed) : 1);
        List<Block> blocks = Blocks.untrimmed(part.isEmpty() ? pack(taken, held) : part);
        blocks.forEach(block -> held.add(block.ranges()));
        Set<Block> sent = Collections.newSetFromMap(new IdentityHashMap<>());
        sent.addAll(blocks);
        return new Batch(
                new LogRead.Found(blocks, next),
                confirmations.ownPartOf(blocks),
                unsettledWrites.among(blocks),
                ReadSize.areTiny(stored),
                !part.isEmpty() || taken.size() < needed.size(),
                Blocks.writeCount(taken.stream()
                        .map(Needed::block)
                        .filter(block -> !sent.contains(block))
                        .toList()));
    }

    /** Empty unless the block is to go in parts. */
    private static List<Block> partOf(Needed first, CausalContext held, int mostBytes) {
        Block block = first.block();
        long fitting = Math.max(1, (long) block.writeCount() * mostBytes / block.bytes().length);
        return block.writeCount() - first.heldWrites() > 2 * fitting
                ? Blocks.firstMissing(block, held, fitting)
                : List.of();
    }

    /** A block that is cut must be packed again, and nothing but its decoded size bounds what comes of that. */
    static int countFitting(List<Needed> blocks) {
        long bytes = 0;
        long rawBytes = 0;
        boolean cutsAny = false;
        for (int i = 0; i < blocks.size(); i++) {
            bytes += blocks.get(i).block().bytes().length;
            rawBytes += blocks.get(i).block().rawBytes();
            cutsAny |= blocks.get(i).heldWrites() > 0 || blocks.get(i).block().isTrimmed();
            if (i > 0 && bytes + (cutsAny ? rawBytes : 0) > MOST_MESSAGE_BYTES) {
                return i;
            }
        }
        return blocks.size();
    }

    private List<Block> pack(List<Needed> blocks, CausalContext held) {
        List<Block> packed = new ArrayList<>();
        List<Block> run = new ArrayList<>();
        boolean runIsWhole = true;
        for (Needed needed : blocks) {
            Block block = needed.block();
            boolean whole = needed.heldWrites() == 0 || isEcho(block.ranges(), needed.heldWrites(), held);
            if (whole && isLarge(block, sparesWork ? LARGE_WRITES_TO_SPARE_WORK : LARGE_WRITES)) {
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
