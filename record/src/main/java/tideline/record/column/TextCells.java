package tideline.record.column;

import java.util.Arrays;

/** Gathers a column of text to be written: slices of one array, and the row that each comes from. */
public final class TextCells {
    private long[] slices;
    private int[] rows;
    private int size;

    public TextCells(int expectedSize) {
        slices = new long[expectedSize];
        rows = new int[expectedSize];
    }

    public void add(long slice, int row) {
        if (size == slices.length) {
            resize(2 * size + 8);
        }
        slices[size] = slice;
        rows[size++] = row;
    }

    int size() {
        return size;
    }

    long[] slices() {
        resize(size);
        return slices;
    }

    int[] rows() {
        resize(size);
        return rows;
    }

    private void resize(int length) {
        if (length != slices.length) {
            slices = Arrays.copyOf(slices, length);
            rows = Arrays.copyOf(rows, length);
        }
    }
}
