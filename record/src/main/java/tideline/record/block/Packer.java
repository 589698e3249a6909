package tideline.record.block;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;

/**
 * Writes columns of numbers and runs of bytes in few bits, for an {@link Unpacker} that is told how many there are.
 *
 * <p>Numbers are stored less their minimum. Evenly spread ones all get the same width. Otherwise each is split into
 * a <i>bucket</i>, which gives its magnitude and first three bits, and the bits that are left. Buckets are bytes, in
 * which zstd finds whatever skew and runs there are, and the rest is noise that nothing could shrink.
 */
final class Packer implements AutoCloseable {
    /** Stands where the width would. */
    static final int BUCKETED = 65;

    /** Below this zstd costs more than it saves, and tiny blocks never have to set it up. */
    private static final int LEAST_TO_COMPRESS = 128;

    final ByteWriter out;
    private @Nullable ZstdCompressCtx zstd;

    Packer(ByteWriter out) {
        this.out = out;
    }

    void numbers(long[] values) {
        long least = values.length == 0 ? 0 : values[0];
        long most = least;
        for (long value : values) {
            least = Math.min(least, value);
            most = Math.max(most, value);
        }
        int width = Bits.widthOf(most - least);
        out.signedLong(least);
        if (width == 0) {
            out.oneByte(0);
        } else if (!tryBuckets(values, least, Bits.bytesFor((long) width * values.length))) {
            Bits bits = new Bits((long) width * values.length);
            for (long value : values) {
                bits.put(value - least, width);
            }
            bits.writeTo(out.oneByte(width));
        }
    }

    void numbers(int[] values) {
        long[] widened = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            widened[i] = values[i];
        }
        numbers(widened);
    }

    void bytes(byte[] bytes, int length) {
        bytes(bytes, length, out);
    }

    @Override
    public void close() {
        if (zstd != null) {
            zstd.close();
        }
    }

    /** Numbers below 8 have a bucket each. */
    private static int bucketOf(long value) {
        int bitsLeft = Bits.widthOf(value >>> 3);
        return 4 * bitsLeft + (int) (value >>> bitsLeft);
    }

    private boolean tryBuckets(long[] values, long least, int bytesToBeat) {
        byte[] buckets = new byte[values.length];
        long bitCount = 0;
        for (int i = 0; i < values.length; i++) {
            buckets[i] = (byte) bucketOf(values[i] - least);
            bitCount += Bits.widthOf((values[i] - least) >>> 3);
        }
        ByteWriter packed = new ByteWriter(values.length / 2 + 16);
        bytes(buckets, buckets.length, packed);
        if (packed.size() + Bits.bytesFor(bitCount) >= bytesToBeat) {
            return false;
        }
        Bits bits = new Bits(bitCount);
        for (long value : values) {
            int bitsLeft = Bits.widthOf((value - least) >>> 3);
            bits.put((value - least) & ((1L << bitsLeft) - 1), bitsLeft);
        }
        bits.writeTo(
                out.oneByte(BUCKETED).raw(packed.buffer(), 0, packed.size()).varLong(Bits.bytesFor(bitCount)));
        return true;
    }

    /** A zstd frame after its length, or the bytes as they are after a 0. */
    private void bytes(byte[] bytes, int length, ByteWriter to) {
        if (length >= LEAST_TO_COMPRESS) {
            if (zstd == null) {
                zstd = new ZstdCompressCtx().setLevel(1).setContentSize(false);
            }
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
