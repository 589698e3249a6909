package tideline.sync.metadata;

import java.io.UncheckedIOException;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;

/**
 * An empty file, without which the memo is not believed when it says that no link was up. A disk that refuses to write
 * may still delete, so this is how that is taken back when no new memo can be saved. For one thread at a time.
 */
final class MemoSeal {
    private static final String NAME = "memo-seal";

    private final Disk disk;
    private boolean isInPlace;

    MemoSeal(Disk disk) {
        this.disk = disk;
    }

    static boolean isOn(Disk disk) {
        return disk.list().contains(NAME);
    }

    /** After a save. */
    void put() {
        isInPlace = isInPlace || succeeds(() -> disk.open(NAME).close());
    }

    void remove() {
        isInPlace = false;
        succeeds(() -> disk.delete(NAME));
    }

    /** Whoever saves the memo has already seen how the disk is, and the next save tries again. */
    private boolean succeeds(Runnable change) {
        try {
            change.run();
            disk.syncFolder();
            return true;
        } catch (UncheckedIOException | DiskFullException _) {
            return false;
        }
    }
}
