package tideline.record.block;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.MalformedException;

/** Reads what a {@link Packer} wrote. The caller gives every size, so no frame can inflate beyond what it expects. */
final class Unpacker implements AutoCloseable {
    final ByteReader in;
    private final byte[] source;
    private @Nullable ZstdDecompressCtx zstd;

    Unpacker(byte[] source, int from, int to) {
        this.source = source;
        this.in = new ByteReader(source, from, to - from);
    }

    long[] numbers(int count) {
        MalformedException.unless(count <= Packer.MAX_NUMBERS, "column is too long");
        long[] values = new long[count];
        long least = in.signedLong();
        int width = (int) in.upTo(Packer.BUCKETED);
        if (width == 0) {
            Arrays.fill(values, least);
        } else if (width == Packer.BUCKETED) {
            readBuckets(values, least);
        } else {
            Bits bits = Bits.readFrom(in, source, (long) width * count);
            for (int i = 0; i < count; i++) {
                values[i] = least + bits.take(width);
            }
        }
        return values;
    }

    /** Numbers from 0 up to but not including a bound. */
    int[] below(int bound, int count) {
        return below(bound, numbers(count));
    }

    static int[] below(int bound, long[] numbers) {
        int[] values = new int[numbers.length];
        for (int i = 0; i < numbers.length; i++) {
            MalformedException.unless(numbers[i] >= 0 && numbers[i] < bound, "number out of range");
            values[i] = (int) numbers[i];
        }
        return values;
    }

    void bytes(byte[] into, int length) {
        int frameLength = in.count(1);
        if (frameLength == 0) {
            System.arraycopy(source, in.skip(length), into, 0, length);
            return;
        }
        if (zstd == null) {
            zstd = new ZstdDecompressCtx();
        }
        try {
            int inflated = zstd.decompressByteArray(into, 0, length, source, in.skip(frameLength), frameLength);
            MalformedException.unless(inflated == length, "zstd frame is too short");
        } catch (ZstdException e) {
            throw new MalformedException("bad zstd frame", e);
        }
    }

    @Override
    public void close() {
        if (zstd != null) {
            zstd.close();
        }
    }

    private void readBuckets(long[] values, long least) {
        byte[] buckets = new byte[values.length];
        bytes(buckets, buckets.length);
        int bitCount = 0;
        for (byte bucket : buckets) {
            bitCount += Packer.bitsLeftBy(bucket & 0xff);
        }
        Bits bits = Bits.readFrom(in, source, bitCount);
        for (int i = 0; i < values.length; i++) {
            int bucket = buckets[i] & 0xff;
            values[i] = least + Packer.lowestIn(bucket) + bits.take(Packer.bitsLeftBy(bucket));
        }
    }
}
