package tideline.record.merge;

import java.util.Arrays;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.Stamps;
import tideline.record.block.ColumnReader;
import tideline.record.block.ColumnWriter;
import tideline.record.block.Longs;

/**
 * The values of a page's versions of one shape, a column for each name. No JSON is empty, so that stands for none. Who
 * wrote each version, and when, must be added at both ends, as the columns use that as a clue.
 */
final class ValueColumns {
    private final Longs clocks = new Longs(0);
    private final Longs millis = new Longs(0);
    private final Longs[] added;
    private final long[][] arrived;
    private int taken;

    ValueColumns(EntryShape shape) {
        added = new Longs[shape.isRemoval() ? 0 : shape.names().parts().size()];
        arrived = new long[added.length][];
        Arrays.setAll(added, _ -> new Longs(0));
    }

    static int[] upTo(int count) {
        int[] rows = new int[count];
        Arrays.setAll(rows, row -> row);
        return rows;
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
        int[] rows = upTo(clocks.size());
        out.origins(clockCount, clockOfEach(), millis.toArray());
        for (Longs column : added) {
            out.texts(column.toArray(), rows);
        }
    }

    void readFrom(ColumnReader in, int clockCount) {
        int[] rows = upTo(clocks.size());
        in.origins(clockCount, clockOfEach(), millis.toArray());
        Arrays.setAll(arrived, _ -> in.values(rows));
    }

    /** How many bytes {@link #take} will write. */
    long nextSize() {
        long size = 0;
        for (long[] column : arrived) {
            size += Slice.sizeOf(ColumnReader.length(column[taken]));
        }
        return size;
    }

    /** Appends the next version's values. */
    void take(byte[] text, ByteWriter out) {
        for (long[] column : arrived) {
            int offset = ColumnReader.offset(column[taken]);
            int length = ColumnReader.length(column[taken]);
            if (length == 0) {
                Slice.NONE.writeTo(out);
            } else {
                Slice.write(text, offset, length, out);
            }
        }
        taken++;
    }

    private int[] clockOfEach() {
        int[] numbers = new int[clocks.size()];
        Arrays.setAll(numbers, row -> (int) clocks.get(row));
        return numbers;
    }
}
