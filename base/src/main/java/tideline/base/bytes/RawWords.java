package tideline.base.bytes;

/**
 * Writes to an array a word at a time, for loops that make millions of short rows. It checks no room and may spoil the bytes
 * after what it writes, so each array must have {@link #SLACK} spare bytes after the last that matters.
 */
public final class RawWords {
    public static final int SLACK = 16;

    private RawWords() {}

    public static long get(byte[] bytes, int at) {
        return (long) ByteReader.LONGS.get(bytes, at);
    }

    public static void put(byte[] bytes, int at, long word) {
        ByteReader.LONGS.set(bytes, at, word);
    }

    /** Returns where the copy ends. */
    public static int copy(byte[] from, int offset, int length, byte[] to, int at) {
        if (length <= 2 * Long.BYTES) {
            put(to, at, get(from, offset));
            put(to, at + Long.BYTES, get(from, offset + Long.BYTES));
        } else {
            System.arraycopy(from, offset, to, at, length);
        }
        return at + length;
    }

    /** As {@link ByteWriter#varLong}. Returns where it ends. */
    public static int putVarLong(byte[] to, int from, long value) {
        int at = from;
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            to[at++] = (byte) (rest | 0x80);
        }
        to[at] = (byte) rest;
        return at + 1;
    }
}
