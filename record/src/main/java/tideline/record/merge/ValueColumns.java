package tideline.record.merge;

import java.util.Arrays;
import tideline.clock.ByteReader;
import tideline.clock.Stamps;
import tideline.record.block.ColumnWriter;
import tideline.record.block.Longs;

/**
 * The values of a page's versions of one shape, a column for each name. No JSON is empty, so that stands for none. Who
 * wrote each version, and when, is a clue to them.
 */
final class ValueColumns {
    private final Longs clocks = new Longs(0);
    private final Longs millis = new Longs(0);
    private final Longs[] added;

    ValueColumns(EntryShape shape) {
        added = new Longs[shape.valueCount()];

        Arrays.setAll(added, _ -> new Longs(0));
    }

    void addOrigin(int clock, long stamp) {
        clocks.add(clock);
        millis.add(Stamps.millis(stamp));
    }

    /** One version's, which lie side by side in the page's text. */
    void addValues(byte[] text, int from, int to) {
        ByteReader in = new ByteReader(text, from, to - from);
        for (Longs column : added) {
            int length = Math.max(0, (int) in.varLong() - 1);
            column.add(ColumnWriter.slice(in.skip(length), length));
        }
    }

    void writeTo(ColumnWriter out, int clockCount) {

        out.origins(clockCount, clockOfEach(), millis.toArray());
        for (Longs column : added) {
            out.texts(column.toArray());
        }
    }

    private int[] clockOfEach() {
        int[] numbers = new int[clocks.size()];
        Arrays.setAll(numbers, row -> (int) clocks.get(row));
        return numbers;
    }
}
