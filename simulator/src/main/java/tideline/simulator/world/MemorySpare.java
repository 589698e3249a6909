package tideline.simulator.world;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.simulator.model.StoreContents;
import tideline.simulator.store.MemoryStore;
import tideline.sync.host.SpareStore;

/** A spare store that lasts only as long as its process, though the transfer that fills it is on the machine's disk. */
final class MemorySpare implements SpareStore {
    private final Disk disk;
    private final Supplier<MemoryStore> newStore;
    private @Nullable MemoryStore store;

    MemorySpare(Disk machinesDisk, Supplier<MemoryStore> newStore) {
        disk = new Subfolder(machinesDisk, "spare/");
        this.newStore = newStore;
    }

    @Override
    public boolean exists() {
        return !disk.list().isEmpty();
    }

    @Override
    public Opened open() {
        store = newStore.get();
        return new Opened(store, disk);
    }

    @Override
    public void delete() {
        store = null;
        disk.list().forEach(disk::delete);
    }

    StoreContents contents() {
        return store == null ? StoreContents.EMPTY : store.shown();
    }
}
