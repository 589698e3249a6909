package tideline.sync.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.store.api.Store;

/**
 * What a replica keeps. Whoever opened the parts closes them.
 *
 * @param disk for the replica's own few files; it may be the log's
 * @param salvage earlier logs that were set aside after damage, oldest first
 * @param spare null if the host never replaces its store
 */
public record Storage(
        Disk disk,
        Lineage lineage,
        Log log,
        Outbox outbox,
        Store store,
        List<SalvagedLog> salvage,
        @Nullable SpareStore spare) {
    public Storage(Disk disk, Lineage lineage, Log log, Outbox outbox, Store store, List<SalvagedLog> salvage) {
        this(disk, lineage, log, outbox, store, salvage, null);
    }
}
