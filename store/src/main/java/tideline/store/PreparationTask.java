package tideline.store;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.store.memtable.HotRecordCache;
import tideline.store.memtable.MemtableSet;
import tideline.store.memtable.StoreView;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;
import tideline.store.snapshot.RowSource;
import tideline.store.snapshot.prepared.FlushSpool;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.store.snapshot.prepared.PreparationSource;
import tideline.store.snapshot.prepared.SnapshotPreparer;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;

/** A store's {@link SnapshotPreparer}, and the thread that advances it after each flush. */
final class PreparationTask implements AutoCloseable {
    private final StoreHost host;
    private final SnapshotPreparer preparer;
    private volatile @Nullable BackgroundTask task;

    PreparationTask(
            Path folder,
            Lineage lineage,
            MemtableSet memtables,
            PreparationPolicy policy,
            StoreHost host,
            long wallMillis) {
        this.host = host;
        preparer = new SnapshotPreparer(
                folder, lineage, new Source(memtables, folder), policy, host, wallMillis, this::request);
    }

    PreparationTask start() {
        task = new BackgroundTask(host, "store-prepare", () -> preparer.advance(host.wallMillis()));
        return this;
    }

    SnapshotPreparer preparer() {
        return preparer;
    }

    void request() {
        if (task instanceof BackgroundTask started) {
            started.request();
        }
    }

    boolean giveWay() {
        boolean holdsAny = preparer.giveWay();
        if (holdsAny) {
            request();
        }
        return holdsAny;
    }

    @Override
    public void close() {
        preparer.cancel();
        if (task instanceof BackgroundTask started) {
            started.close();
        }
        preparer.close();
    }

    private record Source(MemtableSet memtables, Path folder) implements PreparationSource {
        @Override
        public ClockMap flushed() {
            return memtables.contents().disk().flushed().map();
        }

        @Override
        public void spoolTo(FlushSpool spool) {
            memtables.spoolTo(spool);
        }

        @Override
        public RowSource flushedRows() {
            return new StoreView(memtables.retain().onDisk(), new HotRecordCache(0));
        }

        @Override
        public void flush() {
            memtables.flush();
        }

        @Override
        public long appliedBytes() {
            return memtables.appliedBytes();
        }

        @Override
        public long freeBytes() {
            return folder.resolveSibling(".").toFile().getUsableSpace();
        }

        @Override
        public long storedBytes() {
            try (RowSource rows = flushedRows()) {
                return rows.storedBytes(new KeyRange(RowKeys.first(), null));
            }
        }
    }
}
