package tideline.record.block;

import tideline.clock.ByteReader;
import tideline.clock.Clock;
import tideline.clock.MalformedException;
import tideline.clock.Spans;

/** All that the log and the protocol need to know of a block. */
record Header(int rawBytes, long highestStamp, Spans spans) {
    private static final int VERSION = 6;

    void writeTo(Packer packer) {
        // Clock ids are random, so the gaps between them in order are all there is to save.
        long[] gaps = new long[spans.size() - 1];
        long[] firstTicks = new long[spans.size()];
        long[] lengths = new long[spans.size()];
        for (int i = 0; i < spans.size(); i++) {
            firstTicks[i] = spans.firstTick(i);
            lengths[i] = spans.lastTick(i) - spans.firstTick(i) + 1;
            if (i > 0) {
                gaps[i - 1] = spans.clock(i) - spans.clock(i - 1);
            }
        }
        packer.out.oneByte(VERSION).varLong(rawBytes).fixedLong(highestStamp);
        packer.out.varLong(gaps.length).fixedLong(spans.clock(0));
        packer.numbers(gaps);
        packer.numbers(firstTicks);
        packer.numbers(lengths);
        packer.out.list(spans.openings(), Clock::writeTo);
    }

    static Header readFrom(Unpacker unpacker) {
        ByteReader in = unpacker.in;
        MalformedException.unless(in.oneByte() == VERSION, "unknown block version");
        return new Header((int) in.upTo(Block.MAX_BYTES), in.fixedLong(), readSpans(unpacker));
    }

    private static Spans readSpans(Unpacker unpacker) {
        long[] clocks = new long[1 + (int) unpacker.in.upTo(Block.MAX_WRITES - 1)];
        clocks[0] = unpacker.in.fixedLong();
        Numbers gaps = unpacker.numbers(clocks.length - 1);
        Numbers firsts = unpacker.numbers(clocks.length);
        Numbers lengths = unpacker.numbers(clocks.length);
        long[] firstTicks = new long[clocks.length];
        long[] lastTicks = new long[clocks.length];
        for (int i = 0; i < clocks.length; i++) {
            clocks[i] = i == 0 ? clocks[0] : clocks[i - 1] + gaps.next();
            firstTicks[i] = firsts.next();
            lastTicks[i] = firstTicks[i] + lengths.below(Block.MAX_WRITES + 1) - 1;
            MalformedException.unless(lastTicks[i] <= ByteReader.MAX_TICK, "tick is too high");
        }
        Spans spans = new Spans(clocks, firstTicks, lastTicks, unpacker.in.list(Clock::readFrom));
        MalformedException.unless(spans.writeCount() <= Block.MAX_WRITES, "too many writes");
        return spans;
    }
}
