package tideline.record.column;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;

/** Reads what a {@link BitPacker} wrote. The caller gives every size, so no frame can inflate beyond what it expects. */
public final class BitUnpacker implements AutoCloseable {
    public final ByteReader in;
    private final byte[] source;
    private @Nullable ZstdDecompressCtx zstd;

    public BitUnpacker(byte[] source, int from, int to) {
        this.source = source;
        this.in = new ByteReader(source, from, to - from);
    }

    /** Passes over a column, and returns a reader for it that outlives this one. */
    public NumberReader numbers(int count) {
        long least = in.signedLong();
        int width = (int) in.upTo(BitPacker.CROWDED + BitPacker.MAX_CROWDED_WIDTH);
        if (width > BitPacker.CROWDED) {
            int length = BitWriter.bytesFor((long) (width - BitPacker.CROWDED) * count);
            byte[] bits = new byte[length + TextSlices.SLACK];
            bytes(bits, length);
            return new NumberReader(bits, 0, least, count, width - BitPacker.CROWDED, null);
        }
        byte[] buckets = width == BitPacker.BUCKETED ? new byte[count] : null;
        if (buckets != null) {
            bytes(buckets, count);
        }
        int offset = in.skip(buckets == null ? BitWriter.bytesFor((long) width * count) : in.count(1));
        int end = in.position() + TextSlices.SLACK;
        return end <= source.length
                ? new NumberReader(source, offset, least, count, width, buckets)
                : new NumberReader(Arrays.copyOfRange(source, offset, end), 0, least, count, width, buckets);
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
