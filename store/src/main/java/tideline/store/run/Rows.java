package tideline.store.run;

import java.util.Arrays;
import tideline.clock.ByteWriter;
import tideline.record.merge.Entries;

/** Rows as they are gathered, on their way to becoming a {@link Run}. */
public final class Rows {
    private final ByteWriter out;
    private int[] bounds = new int[33];
    private int size;

    public Rows(int expectedBytes) {
        out = new ByteWriter(expectedBytes);
    }

    /** Starts a row, whose key is to be written to the result. */
    public ByteWriter startKey() {
        if (2 * size + 3 > bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * bounds.length);
        }
        bounds[2 * size++] = out.size();
        return out;
    }

    /** Ends the key. The row's entries are to be written to the result. */
    public ByteWriter startState() {
        bounds[2 * size - 1] = out.size();
        return out;
    }

    public void add(Cursor row) {
        startKey().raw(row.bytes(), row.keyFrom(), row.keySize());
        startState().raw(row.bytes(), row.stateFrom(), row.stateSize());
    }

    public int sizeBytes() {
        return out.size();
    }

    public void clear() {
        out.clear();
        size = 0;
    }

    /** For rows that were added in order, with distinct keys. */
    public Run alreadySorted() {
        bounds[2 * size] = out.size();
        return new Run(out.toBytes(), Arrays.copyOf(bounds, 2 * size + 1));
    }

    /** Sorts the rows, and merges those that share a key. */
    public Run fold() {
        bounds[2 * size] = out.size();
        byte[] bytes = out.buffer();
        KeyOrder order = new KeyOrder(bytes, bounds, size);
        Rows folded = new Rows(out.size());
        ByteWriter joined = new ByteWriter();
        for (int place = 0; place < size; place++) {
            int row = order.rowAt(place);
            folded.startKey().raw(bytes, bounds[2 * row], bounds[2 * row + 1] - bounds[2 * row]);
            if (order.hasKeyOfNext(place)) {
                joined.clear();
                appendState(row, joined);
                while (order.hasKeyOfNext(place)) {
                    appendState(order.rowAt(++place), joined);
                }
                Entries.reduce(joined.buffer(), 0, joined.size(), folded.startState());
            } else {
                appendState(row, folded.startState());
            }
        }
        return folded.alreadySorted();
    }

    private void appendState(int row, ByteWriter target) {
        target.raw(out.buffer(), bounds[2 * row + 1], bounds[2 * row + 2] - bounds[2 * row + 1]);
    }
}
