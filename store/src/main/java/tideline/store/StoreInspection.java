package tideline.store;

import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import tideline.base.budget.HeapShare;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.range.Scope;
import tideline.store.api.RecordCursor;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.store.memtable.AppliedMaps;
import tideline.store.memtable.HotRecordCache;
import tideline.store.memtable.MemtableBudget;
import tideline.store.memtable.MemtableSet;
import tideline.store.memtable.StoreView;
import tideline.store.rocks.RocksDatabase;
import tideline.store.rocks.UnlistedTables;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;
import tideline.store.work.WorkerPool;

/** What reading the whole of a store showed. No replica may be running on it. */
public record StoreInspection(ClockMap map, long records, Scope scope) {
    /**
     * Readies a store for opening, which deletes the tables that it does not list.
     *
     * @param isEnough whether the log has every write beyond these. If not, such a table may be the last copy of some.
     * @return those that a record at the end of the list may have named, before it was torn or rotted
     * @throws StoreDamagedException with every table still there
     */
    public static List<Path> requireNoTableLost(Path folder, Predicate<ClockMap> isEnough) {
        Predicate<byte[]> suffices =
                label -> isEnough.test(AppliedMaps.fromLabel(label).map());
        UnlistedTables unlisted = UnlistedTables.in(folder, suffices);
        if (!unlisted.files().isEmpty() && !suffices.test(unlisted.label())) {
            throw new StoreDamagedException(
                    "the store is damaged: its MANIFEST has lost tables that the log cannot replace");
        }
        return unlisted.listWasCut() ? unlisted.files() : List.of();
    }

    /**
     * Changes nothing on disk.
     *
     * @throws StoreDamagedException at the first damage
     */
    public static StoreInspection of(Path folder, Lineage lineage, LongConsumer progress) {
        StoreHost host = new SystemHost();
        try (WorkerPool workers = host.workers("inspect", 1);
                MemtableSet memtables = new MemtableSet(
                        RocksDatabase.openVerified(folder, host),
                        lineage,
                        MemtableBudget.forHeap(HeapShare.heapBytes()),
                        workers,
                        host);
                View view = new StoreView(memtables.retain(), new HotRecordCache(0))) {
            long records = 0;
            for (RecordCursor all = view.all(null); all.nextRecord() != null; ) {
                records++;
                progress.accept(1);
            }
            return new StoreInspection(view.applied(), records, view.scope());
        }
    }
}
