package tideline.store;

import java.nio.file.Path;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.store.api.StoreDamagedException;
import tideline.store.memtable.AppliedMaps;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.RocksDatabase;
import tideline.store.rocks.StoredRow;
import tideline.store.row.OperandList;
import tideline.store.row.RowKeys;
import tideline.store.work.SystemHost;

/** Tells which records a damaged store has, and changes nothing. For one thread at a time. */
public final class SetAsideStore implements AutoCloseable {
    private final DiskView rows;
    private final ClockMap writes;

    /** @throws StoreDamagedException if its list of tables or its label cannot be read */
    public SetAsideStore(Path folder) {
        try (RocksDatabase database = RocksDatabase.openToLookUp(folder, new SystemHost())) {
            rows = database.diskView();
        }
        try {
            writes = AppliedMaps.fromLabel(rows.label()).map();
        } catch (RuntimeException failure) {
            rows.release();
            throw failure;
        }
    }

    public ClockMap writes() {
        return writes;
    }

    /** True also if that cannot be read. */
    public boolean mayShow(Key key) {
        byte[] rowKey = RowKeys.of(key);
        try {
            StoredRow row = rows.row(rowKey);
            if (!row.blobs().isEmpty()) {
                return true;
            }
            OperandList operands = new OperandList();
            row.sources(rowKey, rows).forEach(operands::add);
            return operands.toRecord().visible(key) != null;
        } catch (StoreDamagedException _) {
            return true;
        }
    }

    @Override
    public void close() {
        rows.release();
    }
}
