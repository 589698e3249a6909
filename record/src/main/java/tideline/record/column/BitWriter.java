package tideline.record.column;

/** Gathers a known number of bits, lowest first. */
final class BitWriter {
    private final byte[] bytes;
    private int position;

    /** The last word as far as it is written. */
    private long pending;

    BitWriter(long count) {
        bytes = new byte[bytesFor(count) + Long.BYTES];
    }

    static int bytesFor(long count) {
        return (int) ((count + 7) / 8);
    }

    static int widthOf(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    /** The value must fit the width, which is from 0 to 64. */
    void put(long value, int width) {
        int used = position & 63;
        pending |= value << used;
        if (used + width >= Long.SIZE) {
            TextSlices.WORDS.set(bytes, position / Long.SIZE * Long.BYTES, pending);
            pending = value >>> 1 >>> (63 - used);
        }
        position += width;
    }

    /** The bits, and a few bytes more. */
    byte[] finish() {
        TextSlices.WORDS.set(bytes, position / Long.SIZE * Long.BYTES, pending);
        return bytes;
    }
}
