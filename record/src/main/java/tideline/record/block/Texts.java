package tideline.record.block;

import java.util.Arrays;

/** A growing list of byte strings, each a slice of one shared array. Slices may overlap, and must not change. */
final class Texts {
    private byte[] bytes;
    private int used;
    private int[] offsets;
    private int[] lengths;
    private int size;

    Texts(int expectedSize, int expectedBytes) {
        bytes = new byte[expectedBytes];
        offsets = new int[expectedSize];
        lengths = new int[expectedSize];
    }

    void add(byte[] source, int offset, int length) {
        if (bytes.length - used < length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, used + length));
        }
        if (size == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * size + 4);
            lengths = Arrays.copyOf(lengths, 2 * size + 4);
        }
        System.arraycopy(source, offset, bytes, used, length);
        offsets[size] = used;
        lengths[size++] = length;
        used += length;
    }

    int size() {
        return size;
    }

    int usedBytes() {
        return used;
    }

    byte[] bytes() {
        return bytes;
    }

    int offset(int index) {
        return offsets[index];
    }

    int length(int index) {
        return lengths[index];
    }
}
