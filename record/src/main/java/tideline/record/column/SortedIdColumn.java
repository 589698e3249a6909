package tideline.record.column;

import java.util.Arrays;
import java.util.BitSet;
import tideline.base.bytes.MalformedException;

/** Ids in ascending order, each written once however many rows have it. The caller stores which rows repeat an id. */
public final class SortedIdColumn extends TextColumn {
    private final BitSet repeats;
    private final TextColumn distinct;
    private long last;

    public SortedIdColumn(int count, BitSet repeats, TextReader reader) {
        super(reader);
        this.repeats = repeats;
        distinct = reader.open(count - repeats.cardinality(), ValueKind.UTF8);
    }

    public static void write(TextCells cells, BitSet repeats, TextWriter writer) {
        var distinct = new TextCells(cells.size() - repeats.cardinality());
        for (int row = repeats.nextClearBit(0); row < cells.size(); row = repeats.nextClearBit(row + 1)) {
            distinct.add(cells.slices()[row], row);
        }
        writer.write(distinct);
    }

    @Override
    public void append(int row) {
        if (repeats.get(row)) {
            out.append(out.text, last);
            return;
        }
        long id = distinct.next(row);
        int order = Arrays.compareUnsigned(
                out.text,
                TextSlices.offset(last),
                TextSlices.end(last),
                out.text,
                TextSlices.offset(id),
                TextSlices.end(id));
        MalformedException.unless(order < 0, "ids are out of order");
        last = id;
    }
}
