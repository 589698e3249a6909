package tideline.record.page;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;
import tideline.base.bytes.ByteReader;
import tideline.clock.Stamps;
import tideline.record.column.ColumnWriter;
import tideline.record.entry.EntrySlice;

/**
 * The values of a page's versions: a column for each name, whatever shapes it occurs in. No JSON is empty, so that stands
 * for none. Who wrote each version, and when, is a clue to its values.
 */
final class ValueColumns {
    /** @param versions which of the page's versions each value comes from */
    record Column(LongArrayList values, LongArrayList versions) {}

    private final LongArrayList clocks = new LongArrayList();
    private final LongArrayList millis = new LongArrayList();
    private final Map<EntrySlice, Column> byName = new LinkedHashMap<>();

    List<Column> columnsOf(EntryShape shape) {
        return shape.headings().stream()
                .map(name -> byName.computeIfAbsent(name, _ -> new Column(new LongArrayList(), new LongArrayList())))
                .toList();
    }

    int size() {
        return byName.size();
    }

    /** @param values one version's, side by side in the page's text */
    void add(int clock, long stamp, List<Column> columns, ByteReader values) {
        for (Column column : columns) {
            int length = Math.max(0, (int) values.varLong() - 1);
            column.values().addLong(ColumnWriter.slice(values.skip(length), length));
            column.versions().addLong(clocks.size());
        }
        clocks.addLong(clock);
        millis.addLong(Stamps.millis(stamp));
    }

    void writeTo(ColumnWriter out, int clockCount) {
        out.origins(clockCount, narrow(clocks), millis.toLongArray());
        byName.values().forEach(column -> out.texts(column.values().toLongArray(), narrow(column.versions())));
    }

    private static int[] narrow(LongArrayList longs) {
        int[] ints = new int[longs.size()];
        for (int i = 0; i < ints.length; i++) {
            ints[i] = (int) longs.getLong(i);
        }
        return ints;
    }
}
