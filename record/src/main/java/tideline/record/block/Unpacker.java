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

    /** Passes over a column, and returns a reader for it that outlives this one. */
    Numbers numbers(int count) {
        long least = in.signedLong();
        int width = (int) in.upTo(Packer.CROWDED + Packer.MAX_CROWDED_WIDTH);
        if (width > Packer.CROWDED) {
            int length = Bits.bytesFor((long) (width - Packer.CROWDED) * count);
            byte[] bits = new byte[length + Slices.SLACK];
            bytes(bits, length);
            return new Numbers(bits, 0, least, count, width - Packer.CROWDED, null);
        }
        byte[] buckets = width == Packer.BUCKETED ? new byte[count] : null;
        if (buckets != null) {
            bytes(buckets, count);
        }
        int offset = in.skip(buckets == null ? Bits.bytesFor((long) width * count) : in.count(1));
        int end = in.position() + Slices.SLACK;
        return end <= source.length
                ? new Numbers(source, offset, least, count, width, buckets)
                : new Numbers(Arrays.copyOfRange(source, offset, end), 0, least, count, width, buckets);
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
}
