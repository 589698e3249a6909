package tideline.server;

import java.nio.file.Path;
import java.util.List;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.LineageCopy;
import tideline.log.SalvagedLog;
import tideline.server.disk.Quarantine;
import tideline.store.StoreRemains;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * Tables that are set aside are deleted once the writes that the logs name are back. But a log that is new, or came back
 * from an older copy, does not name all that they hold. So the tables are asked too.
 */
final class UnloggedWrites {
    private UnloggedWrites() {}

    /** Makes the replica wait for any writes that only these tables have. Before they are set aside. */
    static void await(DataFolder folder, List<Path> tables) {
        if (tables.isEmpty()) {
            return;
        }
        Disk log = new FileDisk(folder.log());
        Quarantine quarantine = folder.quarantine();
        var lineage = new Lineage(new LineagePages());
        LineageCopy.load(log, lineage);
        LineageCopy.load(new FileDisk(folder.store()), lineage);
        ClockMap newest = new SalvagedLog(log).known();
        var logged = new CausalContext(lineage, newest);
        quarantine.logs().forEach(aside -> logged.add(aside.known()));

        StoreRemains remains = StoreRemains.byLabels(tables);
        boolean hasNoLog = newest.isEmpty() && quarantine.logs().isEmpty();
        boolean mayLackLabel = hasNoLog || !remains.isWhole();
        if (mayLackLabel && mayBeOld(log)) {
            remains = StoreRemains.byLabelsAndRows(tables);
            if (!remains.isWhole()) {
                quarantine.awaitUnknownWrites();
            }
        }
        ClockMap unlogged = remains.writes().notPlainlyIn(remains.writes().headsIn(logged));
        if (!unlogged.isEmpty()) {
            quarantine.awaitWrites(unlogged);
        }
    }

    private static boolean mayBeOld(Disk log) {
        return !(MetadataFile.load(log) instanceof ReplicaMetadata saved)
                || saved.state().mayBeOld();
    }
}
