package tideline.log;

import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * The unit that the log's files are made of. The layout is the same in every version, so that a flipped bit is never
 * taken for a newer format:
 *
 * <pre>kind:1 length:4 syncedThrough:4 payloadChecksum:8 headerChecksum:4 payload</pre>
 *
 * <p>The header's checksum also covers the frame's offset and the file's salt. So a frame is valid only in the place
 * that it was written to, and recovery can search for frames without believing stale or quoted ones.
 *
 * @param syncedThrough how much of the file was durable before this frame was written
 */
public record LogFrame(Kind kind, long syncedThrough, byte[] payload) {
    public static final int HEADER_BYTES = 21;

    private static final List<Kind> KINDS = List.of(Kind.values());

    record Header(Kind kind, int length, int syncedThrough, long payloadChecksum) {}

    public enum Kind {
        /** Opens a file: the format version, then whatever that kind of file starts with. */
        HEAD,
        DATA,
        /** The commit mark. The data frames before it count only if it is there. */
        COMMIT,
        /** Says that the last commit was synced. The next commit overwrites it. */
        SYNC_MARKER;

        /** Never 0, so that a run of zeros holds no frames. */
        int code() {
            return ordinal() + 1;
        }
    }

    /** Adds this frame to bytes that will be written at {@code base}. */
    public void writeTo(ByteWriter out, long salt, long base) {
        int at = out.size();
        out.oneByte(kind.code())
                .fixedInt(payload.length)
                .fixedInt(Math.toIntExact(syncedThrough))
                .fixedLong(checksum(payload));
        out.fixedInt(headerChecksum(out.buffer(), at, salt, base + at)).raw(payload);
    }

    /** CRC-32C, then CRC-32: one to find a wrong byte by, and an independent one to confirm it. */
    static long checksum(byte[] payload) {
        CRC32C high = new CRC32C();
        CRC32 low = new CRC32();
        high.update(payload);
        low.update(payload);
        return high.getValue() << Integer.SIZE | low.getValue();
    }

    /** Null unless the bytes at {@code at} are a sound header for this place in this file. */
    static @Nullable Header parseHeader(byte[] bytes, int at, long salt, long offset) {
        int code = bytes[at];
        if (code < 1 || code > KINDS.size()) {
            return null;
        }
        ByteReader in = new ByteReader(bytes, at + 1, HEADER_BYTES - 1);
        Header header = new Header(KINDS.get(code - 1), in.fixedInt(), in.fixedInt(), in.fixedLong());
        return in.fixedInt() == headerChecksum(bytes, at, salt, offset) && header.length >= 0 ? header : null;
    }

    private static int headerChecksum(byte[] bytes, int at, long salt, long offset) {
        CRC32C crc = new CRC32C();
        crc.update(
                new ByteWriter(2 * Long.BYTES).fixedLong(salt).fixedLong(offset).buffer());
        crc.update(bytes, at, HEADER_BYTES - Integer.BYTES);
        return (int) crc.getValue();
    }
}
