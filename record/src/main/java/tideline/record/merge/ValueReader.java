package tideline.record.merge;

import java.util.Arrays;
import tideline.clock.ByteWriter;
import tideline.clock.Stamps;
import tideline.record.block.ColumnReader;
import tideline.record.block.TextColumn;

/** Reads one shape's {@link ValueColumns}, a version at a time. */
final class ValueReader {
    private final byte[] text;
    private final int[] clocks;
    private final long[] millis;
    private final TextColumn[] columns;
    private final long[] values;
    private int row;

    ValueReader(ColumnReader in, int fields, int versions, int clockCount) {
        text = in.text();
        clocks = new int[versions];
        millis = new long[versions];
        columns = new TextColumn[fields];
        values = new long[fields];
        in.origins(clockCount, clocks, millis);
        Arrays.setAll(columns, _ -> in.values(versions));
    }

    /** Makes the next version's values, and returns how many bytes {@link #writeTo} will write. */
    int next(int clock, long stamp) {
        clocks[row] = clock;
        millis[row] = Stamps.millis(stamp);
        int size = 0;
        for (int field = 0; field < columns.length; field++) {
            values[field] = columns[field].next(row);
            size += Slice.sizeOf(ColumnReader.length(values[field]));
        }
        row++;
        return size;
    }

    void writeTo(ByteWriter out) {
        for (long value : values) {
            if (ColumnReader.length(value) == 0) {
                Slice.NONE.writeTo(out);
            } else {
                Slice.write(text, ColumnReader.offset(value), ColumnReader.length(value), out);
            }
        }
    }
}
