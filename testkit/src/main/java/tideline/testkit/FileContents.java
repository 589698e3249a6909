package tideline.testkit;

import java.util.Arrays;

/** The contents of a file. Gaps read as zeros. */
final class FileContents {
    private byte[] bytes = {};
    private int size;

    int size() {
        return size;
    }

    byte[] read(int offset, int length) {
        int from = Math.min(offset, size);
        return Arrays.copyOfRange(bytes, from, from + Math.min(length, size - from));
    }

    void write(int offset, byte[] source, int from, int length) {
        if (offset + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(offset + length, 2 * bytes.length));
        }
        System.arraycopy(source, from, bytes, offset, length);
        size = Math.max(size, offset + length);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(bytes, newSize, size, (byte) 0);
            size = newSize;
        }
    }

    void flipBit(int offset) {
        if (offset < size) {
            bytes[offset] ^= (byte) (1 << offset % Byte.SIZE);
        }
    }

    FileContents copy() {
        FileContents copy = new FileContents();
        copy.write(0, bytes, 0, size);
        return copy;
    }
}
