package tideline.store.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.base.disk.FileTrees;
import tideline.store.api.StoreDamagedException;

/**
 * A damaged store's rows, as its own list of tables has them. Only that list says which table is newer than which, and so
 * whether a sweep has replaced a row, or deleted it. Changes nothing. For one thread.
 */
final class ListedRows implements AutoCloseable {
    private static final String LINKED_LIST = "MANIFEST-000001";

    private final RocksOptions options;
    private final RocksDB db;
    private @Nullable Path links;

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

    /** The same by the {@link ManifestCopy}, through a temporary folder of links. */
    static @Nullable ListedRows openCopy(Path folder) {
        try {
            Path links = Files.createTempDirectory("tideline-salvage");
            for (Path table : TableRemains.tablesIn(folder)) {
                Files.createSymbolicLink(links.resolve(table.getFileName()), table.toAbsolutePath());
            }
            Files.createSymbolicLink(
                    links.resolve(LINKED_LIST),
                    folder.resolve(ManifestCopy.FILE).toAbsolutePath());
            Files.writeString(links.resolve("CURRENT"), LINKED_LIST + "\n");
            ListedRows rows = open(links);
            if (rows == null) {
                FileTrees.delete(links);
            } else {
                rows.links = links;
            }
            return rows;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
        if (links != null) {
            FileTrees.delete(links);
        }
    }
}
