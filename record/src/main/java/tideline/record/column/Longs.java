package tideline.record.column;

import java.util.Arrays;

/** A growing list of longs. */
public final class Longs {
    private long[] values;
    private int size;

    public Longs(int expectedSize) {
        values = new long[expectedSize];
    }

    public void add(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size + 8);
        }
        values[size++] = value;
    }

    public long get(int index) {
        return values[index];
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public long[] toArray() {
        return Arrays.copyOf(values, size);
    }
}
