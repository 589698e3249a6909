package tideline.record.column;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A stretch of some array of text, as an offset and a length in one long, so that a column of them is one array.
 *
 * <p>Most slices are a few bytes long, and are handled a word at a time. Their array must therefore have
 * {@link #SLACK} spare bytes at its end.
 */
public final class TextSlices {
    public static final int SLACK = 16;
    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final long TOP_BITS = 0x8080_8080_8080_8080L;
    static final long LOW_BITS = 0x0101_0101_0101_0101L;

    private TextSlices() {}

    public static long of(int offset, int length) {
        return (long) offset << 32 | length;
    }

    static int offset(long slice) {
        return (int) (slice >>> 32);
    }

    static int length(long slice) {
        return (int) slice;
    }

    static int end(long slice) {
        return offset(slice) + length(slice);
    }

    static long totalLength(long[] slices) {
        long total = 0;
        for (long slice : slices) {
            total += length(slice);
        }
        return total;
    }

    /** May spoil the bytes just after the copy. */
    static void copy(byte[] from, long slice, byte[] to, int at) {
        if (length(slice) <= SLACK) {
            long second = (long) WORDS.get(from, offset(slice) + Long.BYTES);
            WORDS.set(to, at, (long) WORDS.get(from, offset(slice)));
            WORDS.set(to, at + Long.BYTES, second);
        } else {
            System.arraycopy(from, offset(slice), to, at, length(slice));
        }
    }

    static boolean equal(byte[] text, long one, long other) {
        boolean equal = length(one) == length(other);
        for (int at = 0; equal && at < length(one); at += Long.BYTES) {
            equal = word(text, one, at) == word(text, other, at);
        }
        return equal;
    }

    /** Not 0 if any byte of the word is the one given. The lowest bit that is set lies in the first such byte. */
    static long matches(long word, char wanted) {
        long zeroAtMatches = word ^ (LOW_BITS * wanted);
        return (zeroAtMatches - LOW_BITS) & ~zeroAtMatches & TOP_BITS;
    }

    /** Eight bytes from a place in the slice, with zeros for those beyond its end. */
    static long word(byte[] text, long slice, int at) {
        int beyond = Math.max(0, at + Long.BYTES - length(slice));
        return (long) WORDS.get(text, offset(slice) + at) & (-1L >>> (8 * beyond));
    }
}
