package tideline.record.merge;

import tideline.clock.MalformedException;
import tideline.record.block.ColumnReader;
import tideline.record.block.ColumnWriter;
import tideline.record.block.Longs;

/** A column that carries its own length: numbers are put in at one end of a link, and taken out at the other. */
final class NumberQueue {
    private final Longs put = new Longs(0);
    private long[] arrived = {};
    private int taken;

    void put(long number) {
        put.add(number);
    }

    void writeTo(ColumnWriter out) {
        out.plain().varLong(put.size());
        if (put.size() > 0) {
            out.numbers(put.toArray());
        }
    }

    void readFrom(ColumnReader in, int maxCount) {
        int count = (int) in.plain().upTo(maxCount);
        arrived = count > 0 ? in.numbers(count) : arrived;
    }

    long take() {
        MalformedException.unless(taken < arrived.length, "a column is too short");
        return arrived[taken++];
    }

    int takeBelow(int bound) {
        long number = take();
        MalformedException.unless(number >= 0 && number < bound, "number out of range");
        return (int) number;
    }
}
