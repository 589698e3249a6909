package tideline.record.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;

/**
 * Reads one column of a {@link BitPacker}'s numbers from front to back. It unpacks a few at a time from where they lie,
 * which keeps its loops tight and its memory in the nearest cache.
 */
public final class NumberReader {
    private static final int AT_A_TIME = 128;

    /** One load is sure to hold this many bits, wherever in a byte they start. */
    private static final int BITS_IN_A_LOAD = 57;

    /** For each bucket, its lowest number and how many bits it leaves out. */
    private static final long[] LOWEST = new long[256];

    private static final byte[] BITS_LEFT = new byte[256];

    static {
        for (int bucket = 0; bucket < LOWEST.length; bucket++) {
            int bitsLeft = Math.max(0, (bucket >> 2) - 1);
            LOWEST[bucket] = (long) (bucket - 4 * bitsLeft) << bitsLeft;
            BITS_LEFT[bucket] = (byte) bitsLeft;
        }
    }

    private final byte[] source;
    private final long least;
    private final int count;
    private final int width;
    private final byte @Nullable [] buckets;
    private final long[] ready;
    private int nextReady;
    private int unpacked;
    private int bit;
    private final int offset;

    /**
     * @param source has {@link TextSlices#SLACK} after the column
     * @param buckets null if every number has the same {@code width}
     */
    NumberReader(byte[] source, int offset, long least, int count, int width, byte @Nullable [] buckets) {
        this.source = source;
        this.offset = offset;
        this.bit = Byte.SIZE * offset;
        this.least = least;
        this.count = count;
        this.width = width;
        this.buckets = buckets;
        this.ready = new long[Math.min(count, AT_A_TIME)];
        this.nextReady = ready.length;
    }

    /** Another reader of the same column, from its start. */
    public NumberReader again() {
        return new NumberReader(source, offset, least, count, width, buckets);
    }

    public long next() {
        if (nextReady == ready.length) {
            unpackMore();
        }
        return ready[nextReady++];
    }

    /** The next, which must be from 0 up to but not including a bound. */
    public int below(int bound) {
        return below(bound, next());
    }

    public static int below(int bound, long number) {
        MalformedException.unless(number >= 0 && number < bound, "number out of range");
        return (int) number;
    }

    public int[] allBelow(int bound) {
        int[] all = new int[count];
        for (int i = 0; i < count; i++) {
            all[i] = below(bound);
        }
        return all;
    }

    private void unpackMore() {
        int more = Math.min(ready.length, count - unpacked);
        MalformedException.unless(more > 0, "a column is too short");
        nextReady = ready.length - more;
        if (buckets != null) {
            bit = unpackBuckets(buckets, source, bit, ready);
        } else if (width > 0) {
            bit = unpackEven(source, bit, ready);
        } else if (unpacked == 0) {
            Arrays.fill(ready, least);
        }
        unpacked += more;
    }

    // These two loops call nothing that is not inlined, and read no field. Either would make them twice as slow.
    private int unpackEven(byte[] source, int firstBit, long[] into) {
        int at = firstBit;
        int each = width;
        long base = least;
        for (int i = nextReady; i < into.length; i++, at += each) {
            into[i] = base + (bitsFrom(source, at, each) & -1L >>> -each);
        }
        return at;
    }

    private int unpackBuckets(byte[] buckets, byte[] source, int firstBit, long[] into) {
        int at = firstBit;
        int first = unpacked - nextReady;
        long base = least;
        for (int i = nextReady; i < into.length; i++) {
            int bucket = buckets[first + i] & 0xff;
            int bitsLeft = BITS_LEFT[bucket];
            into[i] = base + LOWEST[bucket] + (bitsFrom(source, at, bitsLeft) & ~(-1L << bitsLeft));
            at += bitsLeft;
        }
        return at;
    }

    /** At least so many. Buckets that ask for more than were stored get other columns' bits, as good as any lie. */
    private static long bitsFrom(byte[] source, int bit, int count) {
        int at = bit >>> 3;
        MalformedException.unless(at < source.length - Long.BYTES, "a column is too short");
        long bits = (long) TextSlices.WORDS.get(source, at) >>> (bit & 7);
        return count <= BITS_IN_A_LOAD ? bits : bits | (long) source[at + Long.BYTES] << 1 << (63 - (bit & 7));
    }
}
