package tideline.record.block;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.NumberReader;

/**
 * All that the log and the protocol need to know of a block.
 *
 * @param lastUserChanges see {@link Block#lastUserChanges}
 * @param rows one for each tick of the ranges, unless the block is sparse
 */
record BlockHeader(
        int rawBytes, long highestStamp, TickRanges ranges, ClockMap lastUserChanges, boolean isSparse, int rows) {
    static final int MOST_SPARSE_TICKS = 1 << 30;

    private static final int VERSION = 6;

    /** Of a block that changes users, whose header ends with {@link #lastUserChanges}. */
    private static final int VERSION_WITH_USERS = 7;

    /** Of a sparse block, whose header ends with {@link #lastUserChanges} and {@link #rows}. */
    private static final int SPARSE_VERSION = 8;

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
        int version = isSparse ? SPARSE_VERSION : lastUserChanges.isEmpty() ? VERSION : VERSION_WITH_USERS;
        packer.out.oneByte(version).varLong(rawBytes).fixedLong(highestStamp);
        packer.out.varLong(gaps.length).fixedLong(ranges.clock(0));
        packer.numbers(gaps);
        packer.numbers(firstTicks);
        packer.numbers(lengths);
        packer.out.list(ranges.openings(), Clock::writeTo);
        if (version != VERSION) {
            lastUserChanges.writeTo(packer.out);
        }
        if (isSparse) {
            packer.out.varLong(rows);
        }
    }

    static BlockHeader readFrom(BitUnpacker unpacker) {
        ByteReader in = unpacker.in;
        int version = in.oneByte();
        MalformedException.unless(version >= VERSION && version <= SPARSE_VERSION, "unknown block version");
        boolean isSparse = version == SPARSE_VERSION;
        int rawBytes = (int) in.upTo(Block.MAX_BYTES);
        long highestStamp = in.fixedLong();
        TickRanges ranges = readSpans(unpacker, isSparse ? MOST_SPARSE_TICKS : Block.MAX_WRITES);
        ClockMap lastUserChanges = version == VERSION ? ClockMap.EMPTY : ClockMap.readFrom(in);
        long rows = isSparse ? in.upTo(Math.min(ranges.writeCount(), Block.MAX_WRITES)) : ranges.writeCount();
        return new BlockHeader(rawBytes, highestStamp, ranges, lastUserChanges, isSparse, (int) rows);
    }

    private static TickRanges readSpans(BitUnpacker unpacker, int mostTicks) {
        long[] clocks = new long[1 + (int) unpacker.in.upTo(Block.MAX_WRITES - 1)];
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
