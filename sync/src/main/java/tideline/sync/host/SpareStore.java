package tideline.sync.host;

import tideline.base.disk.Disk;
import tideline.store.api.Store;

/**
 * A second store, which is filled beside a damaged one. When the host sets a store aside, it puts the spare one in its
 * place, if there is one. Blocks, and is for one thread at a time.
 */
public interface SpareStore {
    /** @param disk for the transfer that fills it */
    record Opened(Store store, Disk disk) {}

    boolean exists();

    /** With whatever an earlier run had installed. */
    Opened open();

    /** Closes it if it is open, and frees its room. */
    void delete();
}
