package tideline.sync.parcel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.clock.TickSet;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.delta.BlockPacker;
import tideline.sync.wire.ParcelMessage;

/**
 * Fills one offer with parcels, in the outbox's order. Blocks.
 *
 * <p>A lone write takes over ten times the bytes of a packed one, so consecutive parcels are joined. That is done only if
 * the later parcel needs nothing but the earlier one and its needs. Otherwise two neighbours, each of which had seen the
 * other's writes, would send parcels that wait for each other. A signed, blind or freed parcel always goes as it is.
 *
 * <p>The sender's own writes are never joined to carried ones, because a peer refuses a whole parcel if any part lacks a proof.
 */
final class ParcelPacker {
    /** A few bytes of changes stand for a whole map, so an offer's needs could otherwise fill the receiver's heap. */
    static final int MOST_NEEDED_HEADS = 1 << 20;

    private static final int MOST_SCANNED_READS = 16;

    /**
     * @param base the needs of the last parcel
     * @param next where it stopped reading
     * @param resumeAt where the next packing should begin. The parcels after the last that was packed may have been saved since
     *     the wanted writes were chosen, and must not be overtaken.
     * @param isLast whether it read to the end of the outbox
     */
    record Packed(List<byte[]> parcels, TickSet writes, ClockMap base, long next, long resumeAt, boolean isLast) {}

    /** Blocks that will go as one parcel. */
    private static final class Run {
        final ClockMap needs;
        final boolean isOwn;
        final List<Block> blocks = new ArrayList<>();

        /** The needs, and the blocks so far. */
        ClockMap held;

        /** Of the blocks alone. A parcel's needs can reach beyond its own writes, and so hide a hole after them. */
        final Map<Long, Long> lastTicks = new HashMap<>();

        /** Of the clocks that the blocks open. Parked parcels are in any order, and a peer refuses a block with a parent last. */
        final Map<Long, Long> parentTicks = new HashMap<>();

        Run(ClockMap needs, boolean isOwn) {
            this.isOwn = isOwn;
            this.needs = needs;
            held = needs;
        }

        boolean isContinuedBy(TickRanges next, ClockMap nextNeeds) {
            return nextNeeds.notPlainlyIn(held).isEmpty()
                    && IntStream.range(0, next.size())
                            .allMatch(i -> next.firstTick(i) > parentTicks.getOrDefault(next.clock(i), 0L))
                    && IntStream.range(0, next.size())
                            .allMatch(i -> lastTicks.getOrDefault(next.clock(i), held.headTick(next.clock(i)))
                                    == next.firstTick(i) - 1);
        }

        void add(Block block) {
            blocks.add(block);
            held = held.advance(block.ranges());
            block.ranges().openings().stream()
                    .flatMap(clock -> clock.parents().stream())
                    .forEach(parent -> parentTicks.merge(parent.clock(), parent.tick(), Math::max));
            block.ranges().lastTags().forEach(last -> lastTicks.put(last.clock(), last.tick()));
        }
    }

    private final TickSet wanted;
    private final Predicate<Block> isOwn;
    private final UnaryOperator<Parcel> sign;
    private final List<byte[]> encoded = new ArrayList<>();
    private final TickSet packed = new TickSet();
    private @Nullable Run run;
    private ClockMap base;
    private long bytesLeft;
    private long heads;
    private long readingAt;

    /** The front of the outbox until something is packed. */
    private long lastPackedAt;

    /** @param sign is given each parcel as it will go */
    ParcelPacker(TickSet wanted, ClockMap base, long mostBytes, Predicate<Block> isOwn, UnaryOperator<Parcel> sign) {
        this.isOwn = isOwn;
        this.sign = sign;
        this.wanted = wanted;
        this.base = base;
        bytesLeft = mostBytes;
    }

    Packed pack(Outbox outbox, long from, int readBytes, Predicate<Parcel> isSuperseded) {
        long next = from;
        for (int reads = 0; reads < MOST_SCANNED_READS && next < outbox.end(); reads++) {
            Outbox.Read read = outbox.read(next, readBytes);
            for (Outbox.Entry entry : read.entries()) {
                readingAt = entry.position();
                if (!add(entry.parcel(), isSuperseded)) {
                    return finish(entry.position(), false);
                }
            }
            next = read.next();
        }
        return finish(next, next >= outbox.end());
    }

    /** False if some of it is wanted and does not fit. */
    private boolean add(Parcel parcel, Predicate<Parcel> isSuperseded) {
        if (parcel.blocks().stream().noneMatch(this::isWanted) || isSuperseded.test(parcel)) {
            return true;
        }
        if (parcel.isBlind() || parcel.lacksNeeds() || parcel.signature().length > 0) {
            return addWhole(parcel);
        }
        ClockMap needs = parcel.needs();
        for (Block block : parcel.blocks()) {
            if (isWanted(block) && !addWantedPart(block, needs)) {
                return false;
            }
            needs = needs.advance(block.ranges());
        }
        return true;
    }

    private boolean addWhole(Parcel parcel) {
        if (!fits(Blocks.sizeBytes(parcel.blocks()), parcel.needs())) {
            return false;
        }
        endRun();
        parcel.blocks().forEach(this::count);
        encode(parcel);
        return true;
    }

    /** A block that is far too large goes in parts, or a link that comes and goes might never carry it. */
    private boolean addWantedPart(Block block, ClockMap needs) {
        ClockMap skipped = wanted.ticksBeforeFirstOf(block.ranges());
        var held = CausalContext.ofTicks(skipped);
        long missing = block.writeCount() - held.overlap(block.ranges());
        long fitting = Math.max(1, block.writeCount() * bytesLeft / block.bytes().length);
        boolean isCut = packed.isEmpty() && missing > 2 * fitting;
        ClockMap before = needs.union(skipped);
        for (Block part : Blocks.firstMissing(block, held, isCut ? fitting : missing)) {
            if (!add(part, before)) {
                return false;
            }
            before = before.advance(part.ranges());
        }
        return !isCut;
    }

    private boolean add(Block block, ClockMap needs) {
        if (!fits(block.bytes().length, needs)) {
            return false;
        }
        boolean isOwnBlock = isOwn.test(block);
        if (run == null || run.isOwn != isOwnBlock || !run.isContinuedBy(block.ranges(), needs)) {
            endRun();
            run = new Run(needs, isOwnBlock);
        }
        run.add(block);
        count(block);
        return true;
    }

    private boolean isWanted(Block block) {
        return wanted.overlaps(block.ranges()) && !packed.covers(block.ranges());
    }

    private boolean fits(long bytes, ClockMap needs) {
        long headsSoFar = heads + (run == null ? 0 : run.needs.size());
        return packed.isEmpty()
                || (bytes <= bytesLeft
                        && headsSoFar + needs.size() <= MOST_NEEDED_HEADS
                        && encoded.size() + 2 <= ParcelMessage.Offer.MOST_PARCELS);
    }

    private void count(Block block) {
        packed.add(block.ranges());
        lastPackedAt = readingAt;
        bytesLeft -= block.bytes().length;
    }

    private void endRun() {
        if (run != null) {
            encode(Parcel.of(run.needs, BlockPacker.joinSmall(run.blocks)));
            run = null;
        }
    }

    private void encode(Parcel parcel) {
        var out = new ByteWriter();
        sign.apply(parcel).writeTo(out, base);
        encoded.add(out.toBytes());
        base = parcel.needs();
        heads += base.size();
        bytesLeft -= out.size() - Blocks.sizeBytes(parcel.blocks());
    }

    private Packed finish(long next, boolean isLast) {
        endRun();
        return new Packed(encoded, packed, base, next, isLast || !packed.isEmpty() ? lastPackedAt : next, isLast);
    }
}
