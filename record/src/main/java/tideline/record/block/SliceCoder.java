package tideline.record.block;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
 * Abridges the sparse blocks of one stream, or restores them at its other end. Both ends must see every block, in order.
 *
 * <p>A second's slice names nearly every writer in the fleet, and their random ids would take as many bytes as its rows.
 * So its spans cross the link as changes to the map of the slices before it. Its body crosses as it is.
 */
public final class SliceCoder {
    /** In the place of a block's version. */
    private static final int ABRIDGED = 9;

    private ClockMap base = ClockMap.EMPTY;

    /** A block that is not sparse comes back as it is. */
    public byte[] abridge(Block block) {
        if (!block.isSparse()) {
            return block.bytes();
        }
        BlockHeader header = block.header();
        int bodyBytes = block.bytes().length - Integer.BYTES - block.bodyOffset();
        var out = new ByteWriter(block.bytes().length);
        out.oneByte(ABRIDGED).varLong(header.rawBytes()).fixedLong(header.highestStamp());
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
        return sent.stream().map(this::restore).toList();
    }

    /**
     * The bytes of the block, which has yet to be parsed and verified.
     *
     * @throws MalformedException after which the stream must end
     */
    public byte[] restore(byte[] sent) {
        int end = sent.length - Integer.BYTES;
        if (end <= 0 || sent[0] != ABRIDGED) {
            return sent;
        }
        int expected = new ByteReader(sent, end, Integer.BYTES).fixedInt();
        MalformedException.unless(Checksums.of(sent, 0, end) == expected, "slice fails its checksum");
        var out = new ByteWriter(sent.length + 10 * base.size());
        try (var unpacker = new BitUnpacker(sent, 1, end);
                var packer = new BitPacker(out)) {
            ByteReader in = unpacker.in;
            var header = new BlockHeader(
                    (int) in.upTo(Block.MAX_BYTES),
                    in.fixedLong(),
                    readSpans(unpacker),
                    ClockMap.readFrom(in),
                    true,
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
        packer.out.list(ranges.openings(), Clock::writeTo);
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
        MalformedException.unless(!spans.isEmpty(), "a slice has no spans");
        return new TickRanges(
                spans.stream().mapToLong(span -> span[0]).toArray(),
                spans.stream().mapToLong(span -> span[1]).toArray(),
                spans.stream().mapToLong(span -> span[2]).toArray(),
                unpacker.in.list(Clock::readFrom));
    }

    private static byte[] withChecksum(ByteWriter out) {
        return out.fixedInt(Checksums.of(out.buffer(), 0, out.size())).toBytes();
    }
}
