package tideline.store;

import java.nio.file.Path;
import java.util.function.LongConsumer;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.store.memtable.HotRecordCache;
import tideline.store.memtable.MemtableSet;
import tideline.store.memtable.StoreView;
import tideline.store.rocks.RocksDatabase;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;
import tideline.store.work.WorkerPool;

/** What reading the whole of a store showed. Nothing on disk is changed, and no replica may be running on it. */
public record StoreInspection(ClockMap map, long records) {
    /** @throws StoreDamagedException at the first damage */
    public static StoreInspection of(Path folder, Lineage lineage, LongConsumer progress) {
        StoreHost host = new SystemHost();
        try (WorkerPool workers = host.workers("inspect", 1);
                MemtableSet memtables =
                        new MemtableSet(RocksDatabase.openVerified(folder, host), lineage, workers, host);
                View view = new StoreView(memtables.retain(), new HotRecordCache(0))) {
            long records = 0;
            for (RecordCursor all = view.all(null); all.nextRecord() != null; ) {
                records++;
                progress.accept(1);
            }
            return new StoreInspection(view.applied(), records);
        }
    }
}
