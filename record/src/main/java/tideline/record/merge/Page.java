package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tideline.clock.ByteWriter;
import tideline.clock.Coverage;
import tideline.clock.MalformedException;
import tideline.record.block.ColumnReader;
import tideline.record.block.ColumnWriter;

/**
 * Some records' keys and entries, as a snapshot carries them. Packed, they are columns: the clocks that they mention,
 * the keys, how many entries of each kind each key has, the {@link VersionColumns} and the {@link RemovalColumns}.
 */
public final class Page {
    private final ByteWriter text;
    private final List<Row> rows = new ArrayList<>();

    /** Where a record lies in {@link #bytes}. */
    public record Row(int keyFrom, int stateFrom, int end) {}

    public Page(int expectedBytes) {
        text = new ByteWriter(expectedBytes);
    }

    /**
     * Trusts nothing, and proves that every entry could have come from a legal write. The keys are left unchecked.
     *
     * @param claimed the writes that the entries are said to come from
     * @param highestStamp claimed for those writes
     */
    public static Page unpack(byte[] packed, Coverage claimed, long highestStamp) {
        try (ColumnReader in = new ColumnReader(packed)) {
            PageClocks clocks = PageClocks.readFrom(in, claimed);
            int size = (int) in.plain().upTo(ColumnReader.MAX_ROWS);
            in.origins(1, new int[size], new long[size]);
            long[] keys = in.texts(upTo(size));
            int[] versionEnds = readEnds(in, size);
            int[] removalEnds = readEnds(in, size);
            List<Version> versions = VersionColumns.read(in, versionEnds[size], clocks, highestStamp);
            List<Removal> removals = RemovalColumns.read(in, removalEnds, versions, versionEnds, clocks);
            in.plain().expectEnd();
            Page page = new Page(2 * in.text().length);
            for (int row = 0; row < size; row++) {
                int keyFrom = page.text.size();
                page.text.raw(in.text(), ColumnReader.offset(keys[row]), ColumnReader.length(keys[row]));
                int stateFrom = page.text.size();
                versions.subList(versionEnds[row], versionEnds[row + 1]).forEach(each -> each.writeTo(page.text));
                removals.subList(removalEnds[row], removalEnds[row + 1]).forEach(each -> each.writeTo(page.text));
                page.rows.add(new Row(keyFrom, stateFrom, page.text.size()));
            }
            return page;
        }
    }

    public void add(byte[] key, int keyOffset, int keySize, byte[] state, int stateOffset, int stateSize) {
        int from = text.size();
        text.raw(key, keyOffset, keySize).raw(state, stateOffset, stateSize);
        rows.add(new Row(from, from + keySize, text.size()));
    }

    public byte[] bytes() {
        return text.buffer();
    }

    public List<Row> rows() {
        return rows;
    }

    public int sizeBytes() {
        return text.size();
    }

    public byte[] pack() {
        text.raw(new byte[ColumnWriter.SLACK]);
        List<Version> versions = new ArrayList<>();
        List<Removal> removals = new ArrayList<>();
        int[] versionEnds = new int[rows.size() + 1];
        int[] removalEnds = new int[rows.size() + 1];
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            Entries.read(bytes(), row.stateFrom(), row.end() - row.stateFrom(), versions, removals);
            versionEnds[i + 1] = versions.size();
            removalEnds[i + 1] = removals.size();
        }
        PageClocks clocks = PageClocks.of(versions, removals);
        return ColumnWriter.pack(bytes(), out -> {
            clocks.writeTo(out);
            out.plain().varLong(rows.size());
            out.origins(1, new int[rows.size()], new long[rows.size()]);
            out.texts(column(rows, Page::keyOf), upTo(rows.size()));
            writeEnds(versionEnds, out);
            writeEnds(removalEnds, out);
            VersionColumns.write(versions, clocks, out);
            RemovalColumns.write(removals, removalEnds, versions, versionEnds, clocks, out);
        });
    }

    static <T> long[] column(List<T> items, ToLongFunction<T> value) {
        long[] column = new long[items.size()];
        for (int i = 0; i < column.length; i++) {
            column[i] = value.applyAsLong(items.get(i));
        }
        return column;
    }

    static int[] upTo(int count) {
        return IntStream.range(0, count).toArray();
    }

    private static long keyOf(Row row) {
        return ColumnWriter.slice(row.keyFrom(), row.stateFrom() - row.keyFrom());
    }

    private static void writeEnds(int[] ends, ColumnWriter out) {
        out.numbers(IntStream.range(1, ends.length)
                .mapToLong(i -> ends[i] - ends[i - 1])
                .toArray());
    }

    /** A zero, and then the running total after each row. */
    private static int[] readEnds(ColumnReader in, int size) {
        int[] counts = in.below(ColumnReader.MAX_ROWS, size);
        int[] ends = new int[size + 1];
        for (int row = 0; row < size; row++) {
            ends[row + 1] = ends[row] + counts[row];
            MalformedException.unless(ends[row + 1] <= ColumnReader.MAX_ROWS / 2, "a page has too many entries");
        }
        return ends;
    }
}
