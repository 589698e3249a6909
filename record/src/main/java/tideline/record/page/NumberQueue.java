package tideline.record.page;

import static java.util.Objects.requireNonNull;

import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import tideline.record.column.ColumnReader;
import tideline.record.column.ColumnWriter;
import tideline.record.column.NumberReader;

/** A column that carries its own length: numbers are put in at one end of a link, and taken out at the other. */
final class NumberQueue {
    private final LongArrayList put = new LongArrayList();
    private @Nullable NumberReader arrived;

    void put(long number) {
        put.addLong(number);
    }

    void writeTo(ColumnWriter out) {
        out.plain().varLong(put.size());
        out.numbers(put.toLongArray());
    }

    void readFrom(ColumnReader in, int maxCount) {
        arrived = in.numbers((int) in.plain().upTo(maxCount));
    }

    long take() {
        return requireNonNull(arrived).next();
    }

    int takeBelow(int bound) {
        return requireNonNull(arrived).below(bound);
    }
}
