package tideline.base.disk;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;

/**
 * A file of frames, each {@code length:4 CRC-32C:4 bytes}, that grows at its end. No frame is empty, so a stretch of
 * zeros never passes for one. One thread may append while another reads what was appended before.
 */
public final class FramedFile implements AutoCloseable {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Left to itself, the kernel writes out gigabytes at once, and the log's next fsync waits behind them. */
    private static final long SYNC_EVERY_BYTES = 8 << 20;

    private final Disk.File file;
    private long end;
    private long syncedEnd;

    /** Takes over the file. Appending starts at its beginning, unless it is first {@linkplain #cutAt cut}. */
    public FramedFile(Disk.File file) {
        this.file = file;
    }

    /** Where the frame after this one starts. */
    public static long offsetAfter(long offset, byte[] frame) {
        return offset + HEADER_BYTES + frame.length;
    }

    /** For a file that has been read whole. Null if no sound frame starts there. */
    public static byte @Nullable [] frameAt(byte[] contents, int offset) {
        int from = offset + HEADER_BYTES;
        if (from >= contents.length) {
            return null;
        }
        ByteReader header = new ByteReader(contents, offset, HEADER_BYTES);
        int length = header.fixedInt();
        return length > 0
                        && length <= contents.length - from
                        && header.fixedInt() == Checksums.of(contents, from, from + length)
                ? Arrays.copyOfRange(contents, from, from + length)
                : null;
    }

    /** What goes in front of a frame. */
    public static byte[] headerOf(byte[] frame) {
        return new ByteWriter()
                .fixedInt(frame.length)
                .fixedInt(Checksums.of(frame, 0, frame.length))
                .toBytes();
    }

    /** @param frame at least one byte */
    public void append(byte[] frame) {
        file.write(end, headerOf(frame));
        file.write(end + HEADER_BYTES, frame);
        end = offsetAfter(end, frame);
    }

    /** @throws MalformedException if no sound frame of at most {@code maxBytes} starts there */
    public byte[] read(long offset, int maxBytes) {
        ByteReader header = new ByteReader(bytesAt(offset, HEADER_BYTES));
        int length = header.fixedInt();
        MalformedException.unless(length > 0 && length <= maxBytes, "bad frame length");
        byte[] frame = bytesAt(offset + HEADER_BYTES, length);
        MalformedException.unless(header.fixedInt() == Checksums.of(frame, 0, frame.length), "bad frame checksum");
        return frame;
    }

    /** Durable, or a power cut could bring the frames that were cut off back behind new ones. */
    public void cutAt(long offset) {
        end = offset;
        file.truncate(end);
        sync();
    }

    public void syncIfDue() {
        if (end - syncedEnd >= SYNC_EVERY_BYTES) {
            sync();
        }
    }

    public void sync() {
        file.sync();
        syncedEnd = end;
    }

    public long sizeBytes() {
        return end;
    }

    @Override
    public void close() {
        file.close();
    }

    /** These files can all be made again, so a read that the disk refuses counts as damage. */
    private byte[] bytesAt(long offset, int length) {
        try {
            return file.read(offset, length);
        } catch (ReadRefusedException refusal) {
            throw new MalformedException("the disk cannot read it: " + refusal.getMessage());
        }
    }
}
