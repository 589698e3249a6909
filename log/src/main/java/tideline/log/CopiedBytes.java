package tideline.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;

/**
 * Some bytes of a file as a {@link SectorCopy} holds them, in one frame. The commit that they end with may never have
 * been confirmed.
 *
 * <pre>the file's name  offset  bytes</pre>
 */
record CopiedBytes(String original, long offset, byte[] bytes) {
    static final String OF_SEGMENTS = "sector-copy";
    static final String OF_LINEAGE = "sector-copy-of-clocks";

    private static final long SALT = -3;

    /** All that can be read of the copies that were made of a file. */
    static List<CopiedBytes> of(Disk disk, String original) {
        List<CopiedBytes> found = new ArrayList<>();
        String name = original.equals(LineageFile.NAME) ? OF_LINEAGE : OF_SEGMENTS;
        try (TolerantFile file = new TolerantFile(disk, name)) {
            for (var frames = new LogFrameReader(file, SALT, 0); frames.search() instanceof LogFrame frame; ) {
                ByteReader in = new ByteReader(frame.payload());
                if (in.string().equals(original)) {
                    found.add(new CopiedBytes(original, in.varLong(), in.raw(in.remaining())));
                }
            }
        }
        return found;
    }

    byte[] framedAt(long base) {
        byte[] payload =
                new ByteWriter().string(original).varLong(offset).raw(bytes).toBytes();
        ByteWriter out = new ByteWriter(LogFrame.HEADER_BYTES + payload.length);
        new LogFrame(LogFrame.Kind.DATA, 0, payload).writeTo(out, SALT, base);
        return out.toBytes();
    }

    /** The file's last sector once these bytes, which must start a sector, have been followed by others. */
    CopiedBytes lastSectorAfter(byte[] more, int sizeBytes, int sectorBytes) {
        long end = end() + sizeBytes;
        byte[] sector = new byte[(int) (end % sectorBytes)];
        int fresh = Math.min(sizeBytes, sector.length);
        System.arraycopy(bytes, 0, sector, 0, sector.length - fresh);
        System.arraycopy(more, sizeBytes - fresh, sector, sector.length - fresh, fresh);
        return new CopiedBytes(original, end - sector.length, sector);
    }

    /** Puts its bytes in their places among some that start at {@code from}, but only within a sector of those. */
    void fillIn(byte[] target, long from, long sectorStart, long sectorEnd) {
        long start = Math.max(offset, sectorStart);
        long length = Math.min(end(), sectorEnd) - start;
        if (length > 0) {
            System.arraycopy(bytes, (int) (start - offset), target, (int) (start - from), (int) length);
        }
    }

    boolean areLostFrom(Disk.File file, long salt) {
        // A power cut never takes a size that was synced, so what lies beyond the end was not confirmed.
        return end() <= file.size()
                && !Arrays.equals(bytes, file.read(offset, bytes.length))
                && !isOutOfDate(file, salt);
    }

    void writeBack(Disk disk) {
        try (Disk.File file = disk.open(original)) {
            file.write(offset, bytes);
            file.sync();
        }
    }

    /** An older release, which leaves the copy as it is, may have put other commits in the place of one that was torn. */
    private boolean isOutOfDate(Disk.File file, long salt) {
        for (var frames = new LogFrameReader(file, salt, 0); frames.search() instanceof LogFrame frame; ) {
            long from = Math.max(offset, frames.offset() - frame.payload().length - LogFrame.HEADER_BYTES);
            int length = (int) (Math.min(end(), frames.offset()) - from);
            if (length > 0 && frame.kind() != LogFrame.Kind.SYNC_MARKER) {
                int at = (int) (from - offset);
                if (!Arrays.equals(file.read(from, length), 0, length, bytes, at, at + length)) {
                    return true;
                }
            }
        }
        return false;
    }

    private long end() {
        return offset + bytes.length;
    }
}
