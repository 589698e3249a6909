package tideline.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.store.RocksStore;
import tideline.sync.host.SpareStore;

/** The folder {@code spare/}, in which the next store is filled while the damaged one serves. */
public final class SpareFolder implements SpareStore, AutoCloseable {
    private final Path storeInUse;
    private final Path folder;
    private final Path store;
    private final Lineage lineage;
    private @Nullable RocksStore opened;

    public SpareFolder(Path storeInUse, Lineage lineage) {
        this.storeInUse = storeInUse;
        this.lineage = lineage;
        folder = storeInUse.resolveSibling("spare");
        store = folder.resolve("store");
    }

    /** At a start. It moves into the place of a store that has been set aside, by one rename. */
    public void moveInIfVacant() throws IOException {
        if (Files.isDirectory(store) && FileTrees.children(storeInUse).isEmpty()) {
            Files.move(store, storeInUse, StandardCopyOption.ATOMIC_MOVE);
            new FileDisk(storeInUse.resolveSibling(".")).syncFolder();
        }
    }

    @Override
    public boolean exists() {
        return Files.exists(folder);
    }

    @Override
    public synchronized Opened open() {
        Disk disk = new FileDisk(folder);
        opened = RocksStore.open(store, lineage);
        return new Opened(opened, disk);
    }

    @Override
    public synchronized void delete() {
        close();
        Path doomed = folder.resolve("deleted");
        FileTrees.delete(doomed);
        if (Files.exists(store)) {
            // So that a crash leaves no half of a store to move in.
            Disk disk = new FileDisk(folder);
            disk.rename("store", "deleted");
            disk.syncFolder();
        }
        FileTrees.delete(folder);
    }

    @Override
    public synchronized void close() {
        if (opened != null) {
            opened.close();
            opened = null;
        }
    }
}
