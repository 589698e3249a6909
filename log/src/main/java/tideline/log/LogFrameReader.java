package tideline.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.ReadRefusedException;

/** Reads a file's frames in order, and checks each. For one thread; the caller closes the file. */
public final class LogFrameReader {
    static final int VERSION = 1;

    private static final int READ_AHEAD_BYTES = 32 << 10;

    private final Disk.File file;
    private final long salt;
    private long offset;
    private byte[] window = {};
    private long windowOffset;

    public LogFrameReader(Disk.File file, long salt, long offset) {
        this.file = file;
        this.salt = salt;
        this.offset = offset;
    }

    /** Where the next frame starts. */
    public long offset() {
        return offset;
    }

    /** What the head frame holds after the version. */
    ByteReader head(String fileName) {
        LogFrame frame = next();
        if (frame == null || frame.kind() != LogFrame.Kind.HEAD) {
            throw new MalformedException("its head is unreadable");
        }
        ByteReader in = new ByteReader(frame.payload());
        int version = in.oneByte();
        if (version != VERSION) {
            throw new UnknownFormatException(fileName, version, VERSION);
        }
        return in;
    }

    /** Null, without moving on, if there is no sound frame here. */
    @Nullable
    public LogFrame next() {
        if (!load(offset, LogFrame.HEADER_BYTES)) {
            return null;
        }
        LogFrame.Header header = LogFrame.parseHeader(window, (int) (offset - windowOffset), salt, offset);
        if (header == null) {
            return null;
        }
        byte[] payload = copy(offset + LogFrame.HEADER_BYTES, header.length());
        if (payload.length != header.length() || LogFrame.checksum(payload) != header.payloadChecksum()) {
            return null;
        }
        offset += LogFrame.HEADER_BYTES + payload.length;
        return new LogFrame(header.kind(), header.syncedThrough(), payload);
    }

    /** Checks frames up to an offset. Returns where it stopped, which is short of that if one is unreadable. */
    long skipTo(long limit) {
        while (offset < limit && next() != null) {}
        return offset;
    }

    /** The next sound frame, however much damage lies before it, or null at the end of the file. */
    @Nullable
    public LogFrame search() {
        for (; load(offset, LogFrame.HEADER_BYTES); offset++) {
            if (next() instanceof LogFrame frame) {
                return frame;
            }
        }
        return null;
    }

    private byte[] copy(long from, int length) {
        if (length > READ_AHEAD_BYTES || !load(from, length)) {
            return file.read(from, length);
        }
        int at = (int) (from - windowOffset);
        return Arrays.copyOfRange(window, at, at + length);
    }

    private boolean load(long from, int length) {
        if (from < windowOffset || from + length > windowOffset + window.length) {
            window = readAhead(from, length);
            windowOffset = from;
        }
        return from + length <= windowOffset + window.length;
    }

    /** A bad sector beyond the bytes that are wanted must not cost those. */
    private byte[] readAhead(long from, int length) {
        try {
            return file.read(from, READ_AHEAD_BYTES);
        } catch (ReadRefusedException _) {
            return file.read(from, length);
        }
    }
}
