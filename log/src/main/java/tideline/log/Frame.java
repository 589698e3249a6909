package tideline.log;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import tideline.clock.ByteWriter;

/**
 * The unit that the log's files are made of. The layout is the same in every version, so that a flipped bit is never
 * taken for a newer format:
 *
 * <pre>kind:1 length:4 syncedThrough:4 payloadChecksum:4 headerChecksum:4 payload</pre>
 *
 * <p>The header's checksum also covers the frame's offset and the file's salt. So a frame is valid only in the place
 * that it was written to, and recovery can search for frames without believing stale or quoted ones.
 *
 * @param syncedThrough how much of the file was durable before this frame was written
 */
record Frame(Kind kind, long syncedThrough, byte[] payload) {
    static final int HEADER_BYTES = 17;

    enum Kind {
        /** Opens a file: the format version, then whatever that kind of file starts with. */
        HEAD,
        DATA,
        /** The commit mark. The data frames before it count only if it is there. */
        COMMIT,
        /** Says that the last commit was synced. The next commit overwrites it. */
        RECEIPT;

        /** Never 0, so that a run of zeros holds no frames. */
        int code() {
            return ordinal() + 1;
        }
    }

    /** Adds this frame to bytes that will be written at {@code base}. */
    void writeTo(ByteWriter out, long salt, long base) {
        int at = out.size();
        out.oneByte(kind.code())
                .fixedInt(payload.length)
                .fixedInt(Math.toIntExact(syncedThrough))
                .fixedInt(checksum(payload));
        out.fixedInt(headerChecksum(out.buffer(), at, salt, base + at)).raw(payload);
    }

    /** Not the polynomial that blocks use, so that each checksum can confirm what the other suggests. */
    static int checksum(byte[] payload) {
        CRC32 crc = new CRC32();
        crc.update(payload);
        return (int) crc.getValue();
    }

    static int headerChecksum(byte[] bytes, int at, long salt, long offset) {
        CRC32C crc = new CRC32C();
        crc.update(
                new ByteWriter(2 * Long.BYTES).fixedLong(salt).fixedLong(offset).buffer());
        crc.update(bytes, at, HEADER_BYTES - Integer.BYTES);
        return (int) crc.getValue();
    }
}
