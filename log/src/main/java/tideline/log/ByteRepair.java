package tideline.log;

import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;

/**
 * Corrects, in place, the frames in which one byte is wrong. That is the usual kind of damage, and the log may hold
 * the only copy of a write.
 *
 * <p>A CRC is linear: the difference between the stored and the computed one is the error itself, pushed through the
 * register once for each byte that follows it. Running the register backwards shrinks it to one byte at that place.
 * Wider damage can pass for one byte by chance, so the frame's second checksum must agree.
 */
public final class ByteRepair {
    private static final int CRC32_POLYNOMIAL = 0xEDB88320;

    private final Disk.File file;
    private final long salt;
    private final long limit;

    private ByteRepair(Disk.File file, long salt, long limit) {
        this.file = file;
        this.salt = salt;
        this.limit = limit;
    }

    /** Reads the whole of a log that is not open, and returns how many frames it corrected. */
    public static int repair(Disk disk) {
        int repaired = repair(disk, LineageFile.NAME, LineageFile.SALT, Long.MAX_VALUE);
        for (SegmentName name : SegmentName.among(disk.list())) {
            repaired += repair(disk, name.file(), name.number(), Long.MAX_VALUE);
        }
        return repaired;
    }

    /** Stops at the first frame that it cannot correct, and at {@code limit}, beyond which appends may be going on. */
    static int repair(Disk disk, String name, long salt, long limit) {
        try (Disk.File present = disk.openToRead(name);
                Disk.File file = present == null ? null : disk.open(name)) {
            return file == null ? 0 : new ByteRepair(file, salt, limit).repairFrames();
        }
    }

    private int repairFrames() {
        int repaired = 0;
        for (long offset = firstUnreadable(0); repairFrameAt(offset); offset = firstUnreadable(offset)) {
            file.sync();
            repaired++;
        }
        return repaired;
    }

    private long firstUnreadable(long from) {
        return new LogFrameReader(file, salt, from).skipTo(limit);
    }

    private boolean repairFrameAt(long offset) {
        byte[] headerBytes = file.read(offset, LogFrame.HEADER_BYTES);
        if (offset >= limit || headerBytes.length < LogFrame.HEADER_BYTES) {
            return false;
        }
        LogFrame.Header header = LogFrame.parseHeader(headerBytes, 0, salt, offset);
        return header == null
                ? repairHeader(headerBytes, offset)
                : repairPayload(header, offset + LogFrame.HEADER_BYTES);
    }

    /** A header is short enough to try everything. */
    private boolean repairHeader(byte[] bytes, long offset) {
        for (int at = 0; at < bytes.length; at++) {
            for (int error = 1; error <= 0xff; error++) {
                bytes[at] ^= (byte) error;
                if (matchesPayload(LogFrame.parseHeader(bytes, 0, salt, offset), offset + LogFrame.HEADER_BYTES)) {
                    return correct(offset, bytes, at);
                }
                bytes[at] ^= (byte) error;
            }
        }
        return false;
    }

    private boolean repairPayload(LogFrame.Header header, long offset) {
        byte[] payload = file.read(offset, header.length());
        int error = (int) (header.payloadChecksum() ^ LogFrame.checksum(payload));
        for (int at = payload.length - 1; at >= 0 && error != 0; at--) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                error = error < 0 ? (error ^ CRC32_POLYNOMIAL) << 1 | 1 : error << 1;
            }
            if (error >>> Byte.SIZE == 0) {
                payload[at] ^= (byte) error;
                if (LogFrame.checksum(payload) == header.payloadChecksum()) {
                    return correct(offset, payload, at);
                }
                payload[at] ^= (byte) error;
            }
        }
        return false;
    }

    private boolean matchesPayload(LogFrame.@Nullable Header header, long offset) {
        return header != null && LogFrame.checksum(file.read(offset, header.length())) == header.payloadChecksum();
    }

    /** False if the disk does not keep the correction, which would otherwise be made for ever. */
    private boolean correct(long offset, byte[] right, int at) {
        file.write(offset + at, new byte[] {right[at]});
        return file.read(offset + at, 1)[0] == right[at];
    }
}
