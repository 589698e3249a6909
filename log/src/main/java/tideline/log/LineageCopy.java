package tideline.log;

import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.clock.Lineage;

/**
 * A second copy of the lineage, in the store's folder. A store is of no use without the clocks of its writes, and should
 * the log be lost it may be the only copy of some. Nothing waits for this, or fails with it. For one thread at a time.
 */
public final class LineageCopy implements AutoCloseable {
    /** With some to spare. */
    private static final long BYTES_PER_CLOCK = 64;

    private final Disk disk;
    private final Lineage lineage;

    /** Null if it must be written anew. */
    private @Nullable LineageFile file;

    /** Adds to the lineage whatever only this copy has. */
    public LineageCopy(Disk disk, Lineage lineage) {
        this.disk = disk;
        this.lineage = lineage;
        Disk.File found = null;
        try {
            found = disk.list().contains(LineageFile.NAME) ? disk.open(LineageFile.NAME) : null;
            file = found == null ? null : LineageFile.recover(found, lineage, SectorCopy.none(disk));
        } catch (MalformedException | UncheckedIOException | DiskFullException _) {
            if (found != null) {
                found.close();
            }
            load(disk, lineage);
        }
    }

    /** Adds as much as can be read to the lineage, and changes nothing. Returns false if the copy is damaged. */
    public static boolean load(Disk disk, Lineage lineage) {
        try (Disk.File file = TolerantFile.withCopies(disk, LineageFile.NAME)) {
            LineageFile.load(file, lineage);
            return true;
        } catch (MalformedException _) {
            // Parents come first, so the clocks before the damage stand by themselves.
            return !disk.list().contains(LineageFile.NAME);
        }
    }

    /** Before the store makes any write durable, and only if the lineage knows all that it holds. */
    public void save() {
        try {
            if (file != null) {
                file.save();
            } else if (disk.usableBytes() > BYTES_PER_CLOCK * lineage.size()) {
                file = LineageFile.create(disk, lineage);
            }
        } catch (DiskFullException _) {
            // It is as it was, and the next time may find room.
        } catch (UncheckedIOException _) {
            close();
        }
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
