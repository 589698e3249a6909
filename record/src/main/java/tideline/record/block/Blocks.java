package tideline.record.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import tideline.base.Invariant;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.record.Write;

/** Makes blocks, from writes or from other blocks. The order of the writes is always kept. */
public final class Blocks {
    /** A link can send nothing else, heartbeats included, until a block is through. */
    private static final int MAX_PACKED_BYTES = 3 << 20;

    /** A few odd writes may pack a little worse together, and one block is still less work than several. */
    private static final int MOST_GROWTH_BYTES = 256 << 10;

    private Blocks() {}

    public static long writeCount(List<Block> blocks) {
        return blocks.stream().mapToLong(Block::writeCount).sum();
    }

    public static long sizeBytes(List<Block> blocks) {
        return blocks.stream().mapToLong(block -> block.bytes().length).sum();
    }

    /**
     * Packs writes into as few blocks as hold them.
     *
     * @throws MalformedException if a write is one that peers would refuse, or a clock's ticks are not consecutive
     */
    public static List<Block> encode(List<Write> writes, Lineage lineage) {
        List<Block> blocks = new ArrayList<>();
        for (int next = 0; next < writes.size(); ) {
            BlockBuilder builder = new BlockBuilder(writes.size() - next);
            while (next < writes.size() && builder.offer(writes.get(next))) {
                next++;
            }
            DecodedBlock decoded = builder.build(lineage::require);
            decoded.shapes().forEach(WriteShape::check);
            pack(decoded, blocks);
            if (decoded.size() == 1 && decoded.rawBytes() > FieldNameLists.MAX_LISTED * DecodedBlock.FIELD_BYTES) {
                // The builder takes a first write however large, so only a reader can say whether this one is too much.
                blocks.getLast().verify();
            }
        }
        return blocks;
    }

    /** As {@link #encode}, for groups of writes that should each be shown at once. Only a group that fits no block is cut. */
    public static List<Block> encodeWhole(List<List<Write>> groups, Lineage lineage) {
        List<Block> blocks = encode(groups.stream().flatMap(List::stream).toList(), lineage);
        if (blocks.size() <= 1 || groups.size() == 1) {
            return blocks;
        }
        return groups.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(groups.size(), blocks.size() + 1)))
                .flatMap(part -> encodeWhole(part, lineage).stream())
                .toList();
    }

    /**
     * Makes a few large blocks from many small consecutive ones, which were encoded here or have been verified. Some text
     * packs far better apart. Such blocks come back as they are, so the result is never much larger than they were.
     * A sparse block is never joined to another.
     */
    public static List<Block> join(List<Block> blocks) {
        return aroundSparse(blocks, List::of, dense -> repack(dense, writeCount(dense), _ -> 0));
    }

    /** As {@link #join}, leaving out the writes that are held. */
    public static List<Block> without(List<Block> blocks, CausalContext held) {
        return aroundSparse(
                blocks, sparse -> Excerpt.cut(sparse, sparse.ranges().after(held)), dense -> missing(dense, held));
    }

    /**
     * As {@link #without}, for a block that is only to be logged. If little of it is held, it is not packed again, but kept
     * whole inside a {@linkplain Block trimmed} block.
     */
    public static List<Block> trim(Block block, CausalContext held) {
        TickRanges missing = block.ranges().after(held);
        if (block.isSparse()
                || block.isTrimmed()
                || block.bytes().length > MAX_PACKED_BYTES
                || missing.writeCount() == block.writeCount()
                || !isMostOf(missing.writeCount(), block.writeCount())) {
            return without(List.of(block), held);
        }
        DecodedBlock kept = TrimmedRows.of(block.decoded(), missing);
        // Whoever decodes it allows for no more memory than its header names.
        return isMostOf(kept.rawBytes(), block.rawBytes())
                ? List.of(block.trimmedTo(kept))
                : without(List.of(block), held);
    }

    /** The same writes, in blocks that a peer will take. */
    public static List<Block> untrimmed(List<Block> blocks) {
        List<Block> packed = new ArrayList<>();
        for (Block block : blocks) {
            if (block.isTrimmed()) {
                pack(block.decoded(), packed);
            } else {
                packed.add(block);
            }
        }
        return packed;
    }

    private static boolean isMostOf(long part, long whole) {
        return 4 * part >= 3 * whole;
    }

    /** Treats each sparse block by itself, and each run of the others together. */
    private static List<Block> aroundSparse(
            List<Block> blocks, Function<Block, List<Block>> ofSparse, UnaryOperator<List<Block>> ofRun) {
        List<Block> results = new ArrayList<>();
        int runStart = 0;
        for (int i = 0; i < blocks.size(); i++) {
            if (blocks.get(i).isSparse()) {
                results.addAll(ofRun.apply(blocks.subList(runStart, i)));
                results.addAll(ofSparse.apply(blocks.get(i)));
                runStart = i + 1;
            }
        }
        results.addAll(ofRun.apply(blocks.subList(runStart, blocks.size())));
        return results;
    }

    private static List<Block> missing(List<Block> blocks, CausalContext held) {
        List<Block> needed = new ArrayList<>();
        long missing = 0;
        for (Block block : blocks) {
            long missingHere = block.writeCount() - held.overlap(block.ranges());
            if (missingHere > 0) {
                needed.add(block);
                missing += missingHere;
            }
        }
        return repack(needed, missing, held::tickOf);
    }

    /** The same writes, with other definitions of the clocks that they open. */
    public static List<Block> withOpenings(Block block, List<Clock> openings) {
        if (block.isSparse()) {
            return Excerpt.cut(block, block.ranges().withOpenings(openings));
        }
        Map<Long, Clock> byId = new HashMap<>();
        openings.forEach(opening -> byId.put(opening.id(), opening));
        DecodedBlock decoded = block.decoded();
        List<Block> packed = new ArrayList<>();
        for (int row = 0; row < decoded.size(); ) {
            BlockBuilder part = new BlockBuilder(decoded.size() - row);
            while (row < decoded.size() && part.offer(decoded, row)) {
                row++;
            }
            pack(part.build(clock -> Objects.requireNonNull(byId.get(clock))), packed);
        }
        return packed;
    }

    /** The same writes, cut wherever the clock changes. */
    public static List<Block> splitByClock(Block block) {
        requireDense(block);
        if (block.ranges().size() == 1) {
            return List.of(block);
        }
        Map<Long, Clock> openings = new HashMap<>();
        block.ranges().openings().forEach(opening -> openings.put(opening.id(), opening));
        DecodedBlock decoded = block.decoded();
        List<Block> packed = new ArrayList<>();
        for (int row = 0, end = 0; row < decoded.size(); ) {
            while (end < decoded.size() && decoded.clock(end) == decoded.clock(row)) {
                end++;
            }
            BlockBuilder part = new BlockBuilder(end - row);
            while (row < end && part.offer(decoded, row)) {
                row++;
            }
            pack(part.build(clock -> Objects.requireNonNull(openings.get(clock))), packed);
        }
        return packed;
    }

    /** Says of a write, by its tag, whether something holds. */
    public interface TagTest {
        boolean test(long clock, long tick);
    }

    /** The writes that come before the first to pass a test. None of a sparse block's, since their order is unknown. */
    public static List<Block> before(Block block, TagTest isEnd) {
        if (block.isSparse()) {
            return List.of();
        }
        DecodedBlock decoded = block.decoded();
        int rows = 0;
        while (rows < decoded.size() && !isEnd.test(decoded.clock(rows), decoded.tick(rows))) {
            rows++;
        }
        return rows == 0 ? List.of() : repack(List.of(block), rows, _ -> 0);
    }

    /** So many of a block's writes, from the first that is not held. It must have that many. */
    public static List<Block> firstMissing(Block block, CausalContext held, long writes) {
        requireDense(block);
        return repack(List.of(block), writes, held::tickOf);
    }

    /** Keeps the first {@code wanted} writes that lie above their clock's held tick, decoding one block at a time. */
    static List<Block> repack(List<Block> blocks, long wanted, LongUnaryOperator heldTickOf) {
        if (blocks.isEmpty() || (blocks.size() == 1 && blocks.getFirst().writeCount() == wanted)) {
            return List.copyOf(blocks);
        }
        Map<Long, Clock> openings = new HashMap<>();
        LongFunction<Clock> openingOf = clock -> Objects.requireNonNull(openings.get(clock));
        List<Block> packed = new ArrayList<>();
        LongUnaryOperator steadyTickOf = askedOnce(heldTickOf);
        long left = wanted;
        long mostBytes = wanted == writeCount(blocks)
                ? sizeBytes(blocks) + Math.min(sizeBytes(blocks) / 2, MOST_GROWTH_BYTES)
                : Long.MAX_VALUE;
        BlockBuilder builder = new BlockBuilder(left);
        for (Block block : blocks) {
            block.ranges().openings().forEach(opening -> openings.put(opening.id(), opening));
            DecodedBlock decoded = block.decoded();
            for (int row = 0; row < decoded.size() && left > 0; row++) {
                if (decoded.tick(row) > steadyTickOf.applyAsLong(decoded.clock(row))) {
                    while (!builder.offer(decoded, row)) {
                        pack(builder.build(openingOf), packed);
                        if (sizeBytes(packed) > mostBytes) {
                            return List.copyOf(blocks);
                        }
                        builder = new BlockBuilder(left);
                    }
                    left--;
                }
            }
        }
        // What is held can have grown since it was counted, as another thread adds the ancestors of its heads to the
        // lineage.
        if (left < wanted) {
            pack(builder.build(openingOf), packed);
        }
        return sizeBytes(packed) > mostBytes ? List.copyOf(blocks) : packed;
    }

    private static void requireDense(Block block) {
        Invariant.require(!block.isSparse(), "a sparse block cannot be cut by its rows");
    }

    /** A held tick that rose between two writes of one clock would leave a hole, and a block cannot have one. */
    private static LongUnaryOperator askedOnce(LongUnaryOperator heldTickOf) {
        Map<Long, Long> answers = new HashMap<>();
        Function<Long, Long> ask = heldTickOf::applyAsLong;
        return clock -> answers.computeIfAbsent(clock, ask);
    }

    /** Only packing tells how well text packs. If it packs badly, the batch is cut into smaller ones. */
    private static void pack(DecodedBlock decoded, List<Block> into) {
        Block whole = Block.encode(decoded);
        if ((whole.bytes().length <= MAX_PACKED_BYTES && !whole.hasTooManyClocks()) || decoded.size() == 1) {
            into.add(whole);
            return;
        }
        Map<Long, Clock> openings = new HashMap<>();
        whole.ranges().openings().forEach(opening -> openings.put(opening.id(), opening));
        int partSize = Math.ceilDiv(decoded.size(), 2 + whole.bytes().length / MAX_PACKED_BYTES);
        for (int row = 0; row < decoded.size(); ) {
            BlockBuilder part = new BlockBuilder(partSize);
            while (row < decoded.size() && part.offer(decoded, row)) {
                row++;
            }
            pack(part.build(clock -> Objects.requireNonNull(openings.get(clock))), into);
        }
    }
}
