package tideline.record.block;

import java.util.Arrays;

/** A growing list of longs. */
final class Longs {
    private long[] values;
    private int size;

    Longs(int expectedSize) {
        values = new long[expectedSize];
    }

    void add(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size + 8);
        }
        values[size++] = value;
    }

    long get(int index) {
        return values[index];
    }

    int size() {
        return size;
    }

    long[] toArray() {
        return Arrays.copyOf(values, size);
    }
}
