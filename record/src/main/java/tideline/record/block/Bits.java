package tideline.record.block;

import java.util.Arrays;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;

/** A known number of bits, lowest first, that is either written or read once from front to back. */
final class Bits {
    private final byte[] bytes;
    private int position;

    /** The last word as far as it is written. */
    private long pending;

    private Bits(byte[] bytes) {
        this.bytes = bytes;
    }

    static Bits empty(long count) {
        return new Bits(new byte[bytesFor(count) + Slices.SLACK]);
    }

    static Bits readFrom(ByteReader in, byte[] source, long count) {
        int start = in.skip(bytesFor(count));
        return new Bits(Arrays.copyOfRange(source, start, in.position() + Slices.SLACK));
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
            Slices.WORDS.set(bytes, position / Long.SIZE * Long.BYTES, pending);
            pending = value >>> 1 >>> (63 - used);
        }
        position += width;
    }

    void writeTo(ByteWriter out) {
        Slices.WORDS.set(bytes, position / Long.SIZE * Long.BYTES, pending);
        out.raw(bytes, 0, bytesFor(position));
    }

    long take(int width) {
        // One load is sure to hold only 57 bits, wherever in a byte they start.
        return width <= 56 ? takeShort(width) : takeShort(32) | takeShort(width - 32) << 32;
    }

    private long takeShort(int width) {
        long word = (long) Slices.WORDS.get(bytes, position >>> 3) >>> (position & 7);
        position += width;
        return word & ((1L << width) - 1);
    }
}
