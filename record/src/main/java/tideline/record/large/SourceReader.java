package tideline.record.large;

import java.nio.ByteBuffer;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;

/** Reads an {@link EntrySource} from any position, and never fetches a stretch that it skips. */
final class SourceReader {
    private final EntrySource source;
    private ByteBuffer stretch = ByteBuffer.allocate(0);
    private long stretchFrom;

    SourceReader(EntrySource source) {
        this.source = source;
    }

    EntrySource source() {
        return source;
    }

    long position() {
        return stretchFrom + stretch.position();
    }

    boolean hasMore() {
        return position() < source.sizeBytes();
    }

    void seek(long position) {
        if (position >= stretchFrom && position <= stretchFrom + stretch.limit()) {
            stretch.position((int) (position - stretchFrom));
        } else {
            stretch = ByteBuffer.allocate(0);
            stretchFrom = position;
        }
    }

    int oneByte() {
        return available().get() & 0xff;
    }

    long fixedLong() {
        long value = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            value = value << Byte.SIZE | oneByte();
        }
        return value;
    }

    long varLong() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = oneByte();
            value |= (next & 0x7fL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }

    byte[] raw(int length) {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            int some = Math.min(length - done, available().remaining());
            stretch.get(bytes, done, some);
            done += some;
        }
        return bytes;
    }

    /** Reads a name or a value. */
    EntrySlice slice() {
        long sizePlusOne = varLong();
        if (sizePlusOne == 0) {
            return EntrySlice.NONE;
        }
        ByteWriter out = new ByteWriter((int) sizePlusOne + 10);
        EntrySlice.write(raw((int) sizePlusOne - 1), out);
        return new EntrySlice(out.buffer(), 0, out.size());
    }

    private ByteBuffer available() {
        if (!stretch.hasRemaining()) {
            stretchFrom = position();
            stretch = source.from(stretchFrom).slice();
        }
        return stretch;
    }
}
