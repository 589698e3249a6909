package tideline.store.rocks;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.store.api.StoreDamagedException;

/**
 * Keeps a second copy of RocksDB's list of tables. Nothing else says which table is newer than which, or that none is
 * missing, so without the list a salvage cannot tell a live value from one that a sweep has removed. Thread-safe.
 */
final class ManifestCopy {
    static final String FILE = "list-copy";

    private final Path store;

    /** The list that is being followed. RocksDB only appends to one, until it starts another. */
    private @Nullable Path followed;

    private long copiedBytes;

    ManifestCopy(Path store) {
        this.store = store;
    }

    /** Copies only what is new, so that rot in the list does not spread. After a failure the next call starts again. */
    synchronized void update() {
        try {
            if (ManifestCheck.manifestIn(store) instanceof Path manifest) {
                copy(manifest, new FileDisk(store));
            }
        } catch (UncheckedIOException | DiskFullException | StoreDamagedException _) {
            followed = null;
        }
    }

    private void copy(Path manifest, Disk disk) {
        try (Disk.File list = disk.openToRead(String.valueOf(manifest.getFileName()))) {
            long from = manifest.equals(followed) ? copiedBytes : 0;
            if (list == null || list.size() <= from) {
                return;
            }
            byte[] added = list.read(from, Math.toIntExact(list.size() - from));
            try (Disk.File copy = disk.open(FILE)) {
                copy.truncate(from);
                copy.write(from, added);
            }
            followed = manifest;
            copiedBytes = from + added.length;
        }
    }
}
