package tideline.store.rocks;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.store.api.StoreDamagedException;

/**
 * A damaged store's rows, as its own list of tables has them. Only that list says which table is newer than which, and so
 * whether a sweep has replaced a row, or deleted it. Changes nothing. For one thread.
 */
final class ListedRows implements AutoCloseable {
    private final RocksOptions options;
    private final RocksDB db;

    private ListedRows(RocksOptions options, RocksDB db) {
        this.options = options;
        this.db = db;
    }

    /** Null if the list is damaged. */
    static @Nullable ListedRows open(Path folder) {
        var options = new RocksOptions();
        try {
            ManifestCheck.check(folder);
            options.options().setCreateIfMissing(false).setParanoidChecks(false);
            return new ListedRows(options, RocksDB.openReadOnly(options.options(), folder.toString()));
        } catch (RocksDBException | StoreDamagedException _) {
            options.close();
            return null;
        }
    }

    /** Whether the list has sound records, though RocksDB may not open it, as when a table is missing. */
    static boolean hasSoundList(Path folder) {
        try {
            return ManifestCheck.check(folder);
        } catch (StoreDamagedException _) {
            return false;
        }
    }

    Set<Path> tables(Path folder) {
        return db.getLiveFilesMetaData().stream()
                .map(file -> folder.resolve(file.fileName().replace("/", "")))
                .collect(Collectors.toSet());
    }

    /** Null if a block that may have some of it is bad. */
    @Nullable
    StoredRow row(byte[] key) {
        try {
            byte[] value = MergeOperator.JOINING_ONLY.call(() -> db.get(key));
            return value == null ? StoredRow.ABSENT : StoredRow.parse(ByteBuffer.wrap(value));
        } catch (RocksDBException _) {
            return null;
        }
    }

    @Override
    public void close() {
        db.close();
        options.close();
    }
}
