package tideline.record.block;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.clock.MalformedException;

/**
 * Reads one column of a {@link Packer}'s numbers from front to back. It unpacks a few at a time from where they lie,
 * which keeps its loops tight and its memory in the nearest cache.
 */
public final class Numbers {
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

    /** @param buckets null if every number has the same {@code width} */
    Numbers(byte[] source, int offset, long least, int count, int width, byte @Nullable [] buckets) {
        this.source = source;
        this.bit = Byte.SIZE * offset;
        this.least = least;
        this.count = count;
        this.width = width;
        this.buckets = buckets;
        this.ready = new long[Math.min(count, AT_A_TIME)];
        this.nextReady = ready.length;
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

    static int below(int bound, long number) {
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
            unpackBuckets(buckets);
        } else if (width > 0) {
            unpackEven();
        } else if (unpacked == 0) {
            Arrays.fill(ready, least);
        }
        unpacked += more;
    }

    private void unpackEven() {
        int at = bit;
        for (int i = nextReady; i < ready.length; i++, at += width) {
            ready[i] = least + bits(source, at, width);
        }
        bit = at;
    }

    private void unpackBuckets(byte[] buckets) {
        int at = bit;
        int first = unpacked - nextReady;
        for (int i = nextReady; i < ready.length; i++) {
            int bucket = buckets[first + i] & 0xff;
            ready[i] = least + LOWEST[bucket] + bits(source, at, BITS_LEFT[bucket]);
            at += BITS_LEFT[bucket];
        }
        bit = at;
    }

    /** Buckets that ask for more bits than were stored get those of other columns, which is as good as any lie. */
    private static long bits(byte[] source, int from, int count) {
        int at = from >>> 3;
        if (count > BITS_IN_A_LOAD || at > source.length - Long.BYTES) {
            return bitsByBytes(source, from, count);
        }
        return (long) Slices.WORDS.get(source, at) >>> (from & 7) & ~(-1L << count);
    }

    private static long bitsByBytes(byte[] source, int from, int count) {
        long bits = 0;
        for (int at = from; at < from + count && at >>> 3 < source.length; at = (at | 7) + 1) {
            bits |= (source[at >>> 3] & 0xffL) >>> (at & 7) << (at - from);
        }
        return bits & -1L >>> -count;
    }
}
