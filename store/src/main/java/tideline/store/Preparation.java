package tideline.store;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.store.prepared.FlushSpool;
import tideline.store.prepared.PreparationPolicy;
import tideline.store.prepared.PreparationSource;
import tideline.store.prepared.SnapshotPreparer;
import tideline.store.run.KeyRange;
import tideline.store.run.Keys;
import tideline.store.snapshot.RowSource;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;

/** A store's {@link SnapshotPreparer}, and the thread that advances it after each flush. */
final class Preparation implements AutoCloseable {
    private final StoreHost host;
    private final SnapshotPreparer preparer;
    private volatile @Nullable BackgroundTask task;

    Preparation(Path folder, Lineage lineage, Tiers tiers, PreparationPolicy policy, StoreHost host, long wallMillis) {
        this.host = host;
        preparer = new SnapshotPreparer(
                folder, lineage, new Source(tiers, folder), policy, host, wallMillis, this::request);
    }

    Preparation start() {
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

    private record Source(Tiers tiers, Path folder) implements PreparationSource {
        @Override
        public ClockMap flushed() {
            return tiers.contents().disk().flushed().map();
        }

        @Override
        public void spoolTo(FlushSpool spool) {
            tiers.spoolTo(spool);
        }

        @Override
        public RowSource flushedRows() {
            return new ContentsView(tiers.retain().onDisk(), new HotRecords(0));
        }

        @Override
        public void flush() {
            tiers.flush();
        }

        @Override
        public long appliedBytes() {
            return tiers.appliedBytes();
        }

        @Override
        public long freeBytes() {
            return folder.resolveSibling(".").toFile().getUsableSpace();
        }

        @Override
        public long storedBytes() {
            try (RowSource rows = flushedRows()) {
                return rows.storedBytes(new KeyRange(Keys.first(), null));
            }
        }
    }
}
