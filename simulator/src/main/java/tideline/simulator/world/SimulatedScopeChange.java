package tideline.simulator.world;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.log.Log;
import tideline.record.range.Scope;
import tideline.simulator.audit.AuditedStore;

/** What a server does when a train starts with other ranges than its folder has. */
final class SimulatedScopeChange {
    /** Names the ranges of which the log's slices have every write. It goes wherever the log does. */
    private static final String FILE = "scope";

    private SimulatedScopeChange() {}

    /** Drops the ranges that are not wanted. Those that are wanted and missing take a new log and store. */
    static void narrow(Scope wanted, Disk disk, Log log, AuditedStore store) {
        Scope kept = store.applied().isEmpty() ? wanted : wanted.intersect(store.scope());
        Scope logged = disk.readAll(FILE) instanceof byte[] bytes ? Scope.readFrom(new ByteReader(bytes)) : Scope.ALL;
        if (log.hasHadSparseBlocks()) {
            kept = kept.intersect(logged);
        }
        if (!kept.equals(logged)) {
            var out = new ByteWriter();
            kept.writeTo(out);
            disk.replace(FILE, out.toBytes());
        }
        if (!kept.equals(store.scope())) {
            store.restrictTo(kept);
        }
    }
}
