package tideline.server.disk;

import java.nio.file.Path;
import java.util.Random;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;

/** A file that holds room for the next start, since RocksDB cannot open without writing a little. */
public final class DiskReserve {
    private static final String NAME = "reserve";
    private static final int SIZE_BYTES = 1 << 20;

    private final Disk disk;

    public DiskReserve(Path folder) {
        disk = new FileDisk(folder);
    }

    /** Only where room is short, so that a crash while starting leaves the reserve in place if it can. */
    public void releaseIfNeeded() {
        if (disk.usableBytes() < SIZE_BYTES) {
            disk.delete(NAME);
        }
    }

    /** Takes back as much as there is, before writes can use it up. Returns whether the reserve is whole. */
    public boolean refill() {
        try (Disk.File file = disk.open(NAME)) {
            long size = file.size();
            if (size < SIZE_BYTES) {
                // Not zeros, which a compressing file system would not store.
                byte[] filling = new byte[SIZE_BYTES - (int) size];
                new Random(size).nextBytes(filling);
                file.write(size, filling);
            }
            return true;
        } catch (DiskFullException _) {
            return false;
        }
    }
}
