package tideline.store.row;

import java.util.Arrays;
import tideline.base.bytes.ByteWriter;

/** Rows that come in order, with distinct keys, on their way to becoming a {@link PlainRun}. */
final class SortedRunWriter {
    private final ByteWriter out;
    private int[] bounds;
    private int size;

    SortedRunWriter(int expectedRows, int expectedBytes) {
        bounds = new int[2 * expectedRows + 1];
        out = new ByteWriter(expectedBytes + Integer.BYTES * bounds.length);
    }

    /** Starts a row, whose key is to be written to the result. */
    ByteWriter startKey() {
        if (2 * size + 3 > bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * bounds.length + 1);
        }
        bounds[2 * size++] = out.size();
        return out;
    }

    /** Ends the key. The row's entries are to be written to the result. */
    ByteWriter startState() {
        bounds[2 * size - 1] = out.size();
        return out;
    }

    /** Hands over the buffer, so no more may be added. */
    PlainRun toRun(long inputBytes) {
        bounds[2 * size] = out.size();
        for (int i = 0; i <= 2 * size; i++) {
            out.fixedInt(bounds[i]);
        }
        return new PlainRun(out.buffer(), bounds[2 * size], size, inputBytes);
    }
}
