package tideline.sync;

import java.util.List;
import tideline.clock.Lineage;
import tideline.log.Disk;
import tideline.log.Log;
import tideline.log.Salvage;
import tideline.store.Store;

/**
 * What a replica keeps. Whoever opened the parts closes them.
 *
 * @param disk for the replica's own few files; it may be the log's
 * @param salvage earlier logs that were set aside after damage, oldest first
 */
public record Storage(Disk disk, Lineage lineage, Log log, Store store, List<Salvage> salvage) {
    public Storage(Disk disk, Lineage lineage, Log log, Store store) {
        this(disk, lineage, log, store, List.of());
    }
}
