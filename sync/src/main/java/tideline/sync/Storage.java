package tideline.sync;

import tideline.clock.Lineage;
import tideline.log.Disk;
import tideline.log.Log;
import tideline.store.Store;

/**
 * What a replica keeps. Whoever opened the parts closes them.
 *
 * @param disk for the replica's own few files; it may be the log's
 */
public record Storage(Disk disk, Lineage lineage, Log log, Store store) {}
