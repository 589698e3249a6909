package tideline.sync.host;

import java.util.List;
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
 * @param rangeIndex for a depot's index of its log by key. Anything in it may be lost, or be left from another log
 */
public record Storage(
        Disk disk, Lineage lineage, Log log, Outbox outbox, Store store, List<SalvagedLog> salvage, Disk rangeIndex) {}
