package tideline.record.column;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;

/**
 * Writes columns of numbers and runs of bytes in few bits, for an {@link BitUnpacker} that is told how many there are.
 *
 * <p>Numbers are stored less their minimum. Evenly spread ones all get the same width. Otherwise each is split into
 * a <i>bucket</i>, which gives its magnitude and first three bits, and the bits that are left. Buckets are bytes, in
 * which zstd finds whatever skew and runs there are, and the rest is noise that nothing could shrink. But zstd spends
 * at least a bit on a byte, so numbers of up to four bits are <i>crowded</i> several to a byte before it sees them.
 */
public final class BitPacker implements AutoCloseable {
    /** Stands where the width would. */
    static final int BUCKETED = 65;

    /** This and 1, 2 or 4 more stand where the width would. */
    static final int CROWDED = BUCKETED;

    static final int MAX_CROWDED_WIDTH = 4;

    /** Below this zstd costs more than it saves, and tiny blocks never have to set it up. */
    private static final int LEAST_TO_COMPRESS = 128;

    private static final int LEAST_MATCH_OF_SYMBOLS = 7;
    private static final int HASH_BITS_FOR_SYMBOLS = 7;

    public final ByteWriter out;
    private @Nullable ZstdCompressCtx zstd;

    public BitPacker(ByteWriter out) {
        this.out = out;
    }

    public void numbers(long[] values) {
        long least = values.length == 0 ? 0 : values[0];
        long most = least;
        for (long value : values) {
            least = Math.min(least, value);
            most = Math.max(most, value);
        }
        int width = BitWriter.widthOf(most - least);
        out.signedLong(least);
        if (width == 0) {
            out.oneByte(0);
            return;
        }
        int evenBytes = BitWriter.bytesFor((long) width * values.length);
        // Even widths are the quickest to read, so anything else has to save a hundredth.
        int bytesToBeat = evenBytes - evenBytes / 100;
        boolean packed = width <= MAX_CROWDED_WIDTH
                ? tryCrowding(values, least, width == 3 ? 4 : width, bytesToBeat)
                : tryBuckets(values, least, bytesToBeat);
        if (!packed) {
            out.oneByte(width).raw(even(values, least, width), 0, evenBytes);
        }
    }

    public void numbers(int[] values) {
        long[] widened = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            widened[i] = values[i];
        }
        numbers(widened);
    }

    public void bytes(byte[] bytes, int length) {
        bytes(bytes, length, 0, 0, out);
    }

    @Override
    public void close() {
        if (zstd != null) {
            zstd.close();
        }
    }

    /** Numbers below 8 have a bucket each. */
    private static int bucketOf(long value) {
        int bitsLeft = BitWriter.widthOf(value >>> 3);
        return 4 * bitsLeft + (int) (value >>> bitsLeft);
    }

    private static byte[] even(long[] values, long least, int width) {
        BitWriter bits = new BitWriter((long) width * values.length);
        for (long value : values) {
            bits.put(value - least, width);
        }
        return bits.finish();
    }

    private boolean tryCrowding(long[] values, long least, int width, int bytesToBeat) {
        int length = BitWriter.bytesFor((long) width * values.length);
        if (length < LEAST_TO_COMPRESS) {
            return false;
        }
        ByteWriter packed = symbols(even(values, least, width), length);
        if (packed.size() >= bytesToBeat) {
            return false;
        }
        out.oneByte(CROWDED + width).raw(packed.buffer(), 0, packed.size());
        return true;
    }

    private boolean tryBuckets(long[] values, long least, int bytesToBeat) {
        byte[] buckets = new byte[values.length];
        long bitCount = 0;
        for (int i = 0; i < values.length; i++) {
            buckets[i] = (byte) bucketOf(values[i] - least);
            bitCount += BitWriter.widthOf((values[i] - least) >>> 3);
        }
        ByteWriter packed = symbols(buckets, buckets.length);
        if (packed.size() + BitWriter.bytesFor(bitCount) >= bytesToBeat) {
            return false;
        }
        BitWriter bits = new BitWriter(bitCount);
        for (long value : values) {
            int bitsLeft = BitWriter.widthOf((value - least) >>> 3);
            bits.put((value - least) & ((1L << bitsLeft) - 1), bitsLeft);
        }
        out.oneByte(BUCKETED).raw(packed.buffer(), 0, packed.size());
        out.varLong(BitWriter.bytesFor(bitCount)).raw(bits.finish(), 0, BitWriter.bytesFor(bitCount));
        return true;
    }

    /** Among few symbols, short or distant matches are mostly chance, and cost more than the symbols would. */
    private ByteWriter symbols(byte[] symbols, int length) {
        ByteWriter packed = new ByteWriter(length / 2 + 16);
        bytes(symbols, length, LEAST_MATCH_OF_SYMBOLS, HASH_BITS_FOR_SYMBOLS, packed);
        return packed;
    }

    /** A zstd frame after its length, or the bytes as they are after a 0. A setting of 0 leaves the choice to zstd. */
    private void bytes(byte[] bytes, int length, int leastMatch, int hashBits, ByteWriter to) {
        if (length >= LEAST_TO_COMPRESS) {
            if (zstd == null) {
                zstd = new ZstdCompressCtx().setLevel(1).setContentSize(false);
            }
            zstd.setMinMatch(leastMatch).setHashLog(hashBits);
            byte[] frame = new byte[(int) Zstd.compressBound(length)];
            int frameLength = zstd.compressByteArray(frame, 0, frame.length, bytes, 0, length);
            if (frameLength < length) {
                to.varLong(frameLength).raw(frame, 0, frameLength);
                return;
            }
        }
        to.varLong(0).raw(bytes, 0, length);
    }
}
