package tideline.query.segment;

import java.util.Arrays;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.store.row.KeyWords;

/** Numbers the first short values that a segment's rows have in one role, so that a row need not spell them out. */
public final class ValueDictionary {
    private static final int MAX_VALUE_BYTES = 32;

    private final ByteWriter values;

    /** And then where the last value ends. */
    private int[] starts;

    private int size;

    /** A hash table of each value's number plus one. Only a dictionary that is being written has it. */
    private int[] slots = {};

    ValueDictionary() {
        this(new ByteWriter(), new int[8], 0);
    }

    private ValueDictionary(ByteWriter values, int[] starts, int size) {
        this.values = values;
        this.starts = starts;
        this.size = size;
    }

    static ValueDictionary readFrom(ByteReader in) {
        byte[] bytes = in.sized();
        int[] starts = new int[(int) in.varLong() + 1];
        for (int number = 1; number < starts.length; number++) {
            starts[number] = starts[number - 1] + in.oneByte();
        }
        return new ValueDictionary(new ByteWriter(bytes.length).raw(bytes), starts, starts.length - 1);
    }

    void writeTo(ByteWriter out) {
        out.sized(values.toBytes()).varLong(size);
        for (int number = 0; number < size; number++) {
            out.oneByte(starts[number + 1] - starts[number]);
        }
    }

    /** Gives a new value the next number while there are fewer than {@code maxSize}. Returns -1 if it gets none. */
    public int numberOf(byte[] bytes, int from, int to, int maxSize) {
        if (to - from > MAX_VALUE_BYTES) {
            return -1;
        }
        if (4 * size >= slots.length) {
            grow();
        }
        int slot = slotOf(bytes, from, to);
        if (slots[slot] == 0 && size < maxSize) {
            values.raw(bytes, from, to - from);
            starts[++size] = values.size();
            slots[slot] = size;
        }
        return slots[slot] - 1;
    }

    public void append(int number, ByteWriter out) {
        out.raw(values.buffer(), starts[number], starts[number + 1] - starts[number]);
    }

    private int slotOf(byte[] bytes, int from, int to) {
        long hash = 0;
        for (int at = from; at < to; at += Long.BYTES) {
            hash = (Long.rotateLeft(hash, 31) + Long.reverseBytes(KeyWords.at(bytes, at, to))) * 0x9E3779B97F4A7C15L;
        }
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
        while (slots[slot] != 0
                && !Arrays.equals(values.buffer(), starts[slots[slot] - 1], starts[slots[slot]], bytes, from, to)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void grow() {
        slots = new int[Math.max(32, 2 * slots.length)];
        starts = Arrays.copyOf(starts, slots.length / 4 + 1);
        for (int number = 0; number < size; number++) {
            slots[slotOf(values.buffer(), starts[number], starts[number + 1])] = number + 1;
        }
    }
}
