package tideline.log;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.base.disk.ReadRefusedException;

/** Reads a file that may be missing or have bad sectors, and gives zeros for those. For one thread. */
public final class TolerantFile implements Disk.File {
    private static final int SECTOR_BYTES = 4096;

    /** A disk takes seconds to give up on a sector, so each is asked for once. */
    private final Set<Long> refusedSectors = new HashSet<>();

    private final Supplier<List<CopiedBytes>> copies;
    private Disk.@Nullable File file;

    public TolerantFile(Disk disk, String name) {
        this(disk, name, List::of);
    }

    private TolerantFile(Disk disk, String name, Supplier<List<CopiedBytes>> copies) {
        this.copies = copies;
        try {
            file = disk.openToRead(name);
        } catch (ReadRefusedException _) {
            refusedSectors.add(0L);
        }
    }

    /** Gives what a {@link SectorCopy} has of a bad sector. That is not written back, since the sector may have more. */
    static TolerantFile withCopies(Disk disk, String name) {
        return new TolerantFile(disk, name, () -> CopiedBytes.of(disk, name));
    }

    /** Whether some of the zeros that it gave may stand for bytes that are still there. */
    public boolean wasRefused() {
        return !refusedSectors.isEmpty();
    }

    @Override
    public long size() {
        return file == null ? 0 : file.size();
    }

    @Override
    public byte[] read(long offset, int length) {
        if (file == null) {
            return new byte[0];
        }
        try {
            return wasRefused() ? readBySector(file, offset, length) : file.read(offset, length);
        } catch (ReadRefusedException _) {
            return readBySector(file, offset, length);
        }
    }

    @Override
    public void write(long offset, byte[] bytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void truncate(long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sync() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }

    private byte[] readBySector(Disk.File open, long offset, int length) {
        byte[] bytes = new byte[Math.clamp(open.size() - offset, 0, length)];
        for (int done = 0; done < bytes.length; ) {
            long sector = (offset + done) / SECTOR_BYTES;
            int size = (int) Math.min(bytes.length - done, (sector + 1) * SECTOR_BYTES - offset - done);
            try {
                byte[] piece = refusedSectors.contains(sector) ? new byte[0] : open.read(offset + done, size);
                System.arraycopy(piece, 0, bytes, done, piece.length);
            } catch (ReadRefusedException _) {
                refusedSectors.add(sector);
            }
            if (refusedSectors.contains(sector)) {
                for (CopiedBytes copied : copies.get()) {
                    copied.fillIn(bytes, offset, offset + done, offset + done + size);
                }
            }
            done += size;
        }
        return bytes;
    }
}
