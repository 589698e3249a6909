package tideline.record.block;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tideline.base.Invariant;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.NumberReader;

/**
 * Abridges blocks of one stream, or restores them at its other end. Both ends must see every abridged block, in order.
 *
 * <p>A live block names nearly every writer in the fleet, and in a slice their random ids would take as many bytes as the rows.
 * So its spans cross the link as changes to the map of the blocks before it. Its body crosses as it is.
 */
public final class HeaderCoder {
    // In the place of a block's version.
    private static final int SPARSE = 9;
    private static final int DENSE = 11;
    private static final int BASE = 12;

    /** A block must name one in so many of the base's clocks, since each of the others costs a bit or two. */
    private static final int NAMED_ONE_IN = 8;

    private static final int LEAST_CLOCKS = 3;
    private static final int HEADER_ONE_IN = 16;

    private ClockMap base = ClockMap.EMPTY;

    /** Goes among a stream's blocks, and brings its decoder into step with a coder that has this {@link #base}. */
    public static byte[] restartFrom(ClockMap base) {
        var out = new ByteWriter().oneByte(BASE);
        base.writeTo(out);
        return withChecksum(out);
    }

    /** What the next block is coded against. */
    public ClockMap base() {
        return base;
    }

    public boolean isWorthAbridging(Block block) {
        return block.ranges().size() >= Math.max(LEAST_CLOCKS, base.size() / NAMED_ONE_IN)
                && block.bodyOffset() >= block.bytes().length / HEADER_ONE_IN;
    }

    public byte[] abridge(Block block) {
        Invariant.require(!block.isTrimmed(), "a trimmed block cannot be sent");
        BlockHeader header = block.header();
        int bodyBytes = block.bytes().length - Integer.BYTES - block.bodyOffset();
        var out = new ByteWriter(block.bytes().length);
        out.oneByte(block.isSparse() ? SPARSE : DENSE)
                .varLong(header.rawBytes())
                .fixedLong(header.highestStamp());
        try (var packer = new BitPacker(out)) {
            writeSpans(header.ranges(), packer);
        }
        header.lastUserChanges().writeTo(out);
        out.varLong(header.rows()).raw(block.bytes(), block.bodyOffset(), bodyBytes);
        base = base.advance(header.ranges());
        return withChecksum(out);
    }

    /** See {@link #restore(byte[])}. */
    public List<byte[]> restore(List<byte[]> sent) {
        List<byte[]> blocks = new ArrayList<>();
        for (byte[] bytes : sent) {
            if (bytes.length > Integer.BYTES && bytes[0] == BASE) {
                requireChecksum(bytes);
                base = ClockMap.readFrom(new ByteReader(bytes, 1, bytes.length - Integer.BYTES - 1));
            } else {
                blocks.add(restore(bytes));
            }
        }
        return blocks;
    }

    /**
     * The bytes of the block, which has yet to be parsed and verified.
     *
     * @throws MalformedException after which the stream must end
     */
    public byte[] restore(byte[] sent) {
        int end = sent.length - Integer.BYTES;
        if (end <= 0 || (sent[0] != SPARSE && sent[0] != DENSE)) {
            return sent;
        }
        requireChecksum(sent);
        var out = new ByteWriter(sent.length + 10 * base.size());
        try (var unpacker = new BitUnpacker(sent, 1, end);
                var packer = new BitPacker(out)) {
            ByteReader in = unpacker.in;
            var header = new BlockHeader(
                    (int) in.upTo(Block.MAX_BYTES),
                    in.fixedLong(),
                    readSpans(unpacker),
                    ClockMap.readFrom(in),
                    sent[0] == SPARSE,
                    (int) in.upTo(Block.MAX_WRITES));
            header.writeTo(packer);
            out.raw(sent, in.position(), in.remaining());
            base = base.advance(header.ranges());
        }
        return withChecksum(out);
    }

    /** First the clocks that the base lacks. Then, for those and all of its own, where each span starts and its length. */
    private void writeSpans(TickRanges ranges, BitPacker packer) {
        ClockMap others = ClockMap.of(IntStream.range(0, ranges.size())
                .filter(span -> base.headTick(ranges.clock(span)) == 0)
                .mapToObj(span -> new Tag(ranges.clock(span), ranges.firstTick(span)))
                .toList());
        others.writeTo(packer.out);
        ClockMap all = base.union(others);
        long[] gaps = new long[all.size()];
        long[] lengths = new long[all.size()];
        for (int i = 0, span = 0; span < ranges.size(); i++) {
            if (all.clock(i) == ranges.clock(span)) {
                gaps[i] = ranges.firstTick(span) - all.tick(i) - 1;
                lengths[i] = RowTags.length(ranges, span++);
            }
        }
        packer.numbers(gaps);
        packer.numbers(lengths);
        packer.out.list(ranges.openings(), Clock::writeTo).fixedInt(hashOf(ranges));
    }

    private TickRanges readSpans(BitUnpacker unpacker) {
        ClockMap all = base.union(ClockMap.readFrom(unpacker.in));
        NumberReader gaps = unpacker.numbers(all.size());
        NumberReader lengths = unpacker.numbers(all.size());
        List<long[]> spans = new ArrayList<>();
        for (int i = 0; i < all.size(); i++) {
            long first = all.tick(i) + 1 + gaps.next();
            int length = lengths.below(BlockHeader.MOST_SPARSE_TICKS + 1);
            if (length > 0) {
                MalformedException.unless(first <= ByteReader.MAX_TICK - length + 1, "tick is too high");
                spans.add(new long[] {all.clock(i), first, first + length - 1});
            }
        }
        MalformedException.unless(!spans.isEmpty(), "a block has no spans");
        var ranges = new TickRanges(
                spans.stream().mapToLong(span -> span[0]).toArray(),
                spans.stream().mapToLong(span -> span[1]).toArray(),
                spans.stream().mapToLong(span -> span[2]).toArray(),
                unpacker.in.list(Clock::readFrom));
        MalformedException.unless(unpacker.in.fixedInt() == hashOf(ranges), "a block is coded against another map");
        return ranges;
    }

    /** A decoder that was out of step would otherwise give the writes other tags. */
    private static int hashOf(TickRanges ranges) {
        long hash = 0;
        for (int span = 0; span < ranges.size(); span++) {
            hash = 31 * (31 * hash + ranges.clock(span)) + ranges.firstTick(span);
        }
        return Long.hashCode(hash);
    }

    private static void requireChecksum(byte[] sent) {
        int end = sent.length - Integer.BYTES;
        int expected = new ByteReader(sent, end, Integer.BYTES).fixedInt();
        MalformedException.unless(Checksums.of(sent, 0, end) == expected, "an abridged block fails its checksum");
    }

    private static byte[] withChecksum(ByteWriter out) {
        return out.fixedInt(Checksums.of(out.buffer(), 0, out.size())).toBytes();
    }
}
