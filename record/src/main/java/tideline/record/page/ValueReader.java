package tideline.record.page;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Stamps;
import tideline.record.UserName;
import tideline.record.column.ColumnReader;
import tideline.record.column.TextColumn;
import tideline.record.entry.EntrySlice;

/** Reads a page's {@link ValueColumns}, a version at a time. */
final class ValueReader {
    private final byte[] text;
    private final ColumnReader in;
    private final Map<EntrySlice, TextColumn> byName = new HashMap<>();
    private long[] values = {};

    private int version;

    /** @param uses how many entries have each shape */
    ValueReader(ColumnReader in, List<EntryShape> shapes, int[] uses, int clockCount) {
        Map<EntrySlice, Integer> counts = new LinkedHashMap<>();
        for (int shape = 0; shape < uses.length; shape++) {
            for (EntrySlice name : shapes.get(shape).headings()) {
                counts.merge(name, uses[shape], Integer::sum);
            }
        }
        text = in.text();
        this.in = in;
        in.origins(clockCount);
        counts.forEach((name, count) ->
                byName.put(name, name.equals(EntryShape.AUTHORS) ? in.texts(count) : in.values(count)));
    }

    List<TextColumn> columnsOf(EntryShape shape) {
        return shape.headings().stream().map(byName::get).toList();
    }

    /** Makes the next version's values, and returns how many bytes they take in an entry. */
    int next(int clock, long stamp, List<TextColumn> columns) {
        in.startRow(clock, Stamps.millis(stamp));
        int valueCount = columns.size();
        values = valueCount > values.length ? new long[valueCount] : values;
        int size = 0;
        for (int i = 0; i < valueCount; i++) {
            values[i] = columns.get(i).next(version);
            size += EntrySlice.sizeOf(ColumnReader.length(values[i]));
        }
        version++;
        return size;
    }

    /** Checks the first of those values, which is an author, and returns how many of the bytes it takes. */
    int authorSize() {
        int length = ColumnReader.length(values[0]);
        MalformedException.unless(UserName.isLegal(text, ColumnReader.offset(values[0]), length), "illegal author");
        return EntrySlice.sizeOf(length);
    }

    /** @param to exclusive */
    void writeTo(int from, int to, ByteWriter out) {
        for (int i = from; i < to; i++) {
            if (ColumnReader.length(values[i]) == 0) {
                EntrySlice.NONE.writeTo(out);
            } else {
                EntrySlice.write(text, ColumnReader.offset(values[i]), ColumnReader.length(values[i]), out);
            }
        }
    }
}
