package tideline.record.block;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.NumberReader;

/**
 * All that the log and the protocol need to know of a block.
 *
 * @param sparse null if every tick of the ranges has its row
 */
record BlockHeader(
        int rawBytes,
        long highestStamp,
        TickRanges ranges,
        @Nullable Sparse sparse) {
    static final int MOST_SPARSE_TICKS = 1 << 30;

    private static final int VERSION = 6;
    private static final int SPARSE_VERSION = 7;

    record Sparse(int rows, boolean isContinued) {}

    void writeTo(BitPacker packer) {
        // Clock ids are random, so the gaps between them in order are all there is to save.
        long[] gaps = new long[ranges.size() - 1];
        long[] firstTicks = new long[ranges.size()];
        long[] lengths = new long[ranges.size()];
        for (int i = 0; i < ranges.size(); i++) {
            firstTicks[i] = ranges.firstTick(i);
            lengths[i] = ranges.lastTick(i) - ranges.firstTick(i) + 1;
            if (i > 0) {
                gaps[i - 1] = ranges.clock(i) - ranges.clock(i - 1);
            }
        }
        packer.out
                .oneByte(sparse == null ? VERSION : SPARSE_VERSION)
                .varLong(rawBytes)
                .fixedLong(highestStamp);
        packer.out.varLong(gaps.length).fixedLong(ranges.clock(0));
        packer.numbers(gaps);
        packer.numbers(firstTicks);
        packer.numbers(lengths);
        packer.out.list(ranges.openings(), Clock::writeTo);
        if (sparse != null) {
            packer.out.varLong(sparse.rows()).bool(sparse.isContinued());
        }
    }

    static BlockHeader readFrom(BitUnpacker unpacker, boolean mayBeSparse) {
        ByteReader in = unpacker.in;
        int version = in.oneByte();
        boolean isSparse = mayBeSparse && version == SPARSE_VERSION;
        MalformedException.unless(version == VERSION || isSparse, "unknown block version");
        return new BlockHeader(
                (int) in.upTo(Block.MAX_BYTES),
                in.fixedLong(),
                readSpans(unpacker, isSparse),
                isSparse ? new Sparse((int) in.upTo(Block.MAX_WRITES), in.bool()) : null);
    }

    private static TickRanges readSpans(BitUnpacker unpacker, boolean isSparse) {
        int mostTicks = isSparse ? MOST_SPARSE_TICKS : Block.MAX_WRITES;
        int mostClocks = Math.max(Block.MAX_WRITES, isSparse ? unpacker.in.remaining() / Block.LEAST_BYTES_A_CLOCK : 0);
        long[] clocks = new long[1 + (int) unpacker.in.upTo(mostClocks - 1)];
        clocks[0] = unpacker.in.fixedLong();
        NumberReader gaps = unpacker.numbers(clocks.length - 1);
        NumberReader firsts = unpacker.numbers(clocks.length);
        NumberReader lengths = unpacker.numbers(clocks.length);
        long[] firstTicks = new long[clocks.length];
        long[] lastTicks = new long[clocks.length];
        for (int i = 0; i < clocks.length; i++) {
            clocks[i] = i == 0 ? clocks[0] : clocks[i - 1] + gaps.next();
            firstTicks[i] = firsts.next();
            lastTicks[i] = firstTicks[i] + lengths.below(mostTicks + 1) - 1;
            MalformedException.unless(lastTicks[i] <= ByteReader.MAX_TICK, "tick is too high");
        }
        TickRanges ranges = new TickRanges(clocks, firstTicks, lastTicks, unpacker.in.list(Clock::readFrom));
        MalformedException.unless(ranges.writeCount() <= mostTicks, "too many writes");
        return ranges;
    }
}
