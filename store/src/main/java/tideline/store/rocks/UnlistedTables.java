package tideline.store.rocks;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.base.disk.FileTrees;
import tideline.store.api.StoreDamagedException;

/**
 * The tables that RocksDB would delete on opening a store, since its list of files does not name them. They are what a
 * crash left of a flush or a compaction, unless the list has lost its end.
 *
 * @param label what the listed ones add up to; no bytes if there is none, or it was not needed
 * @param listWasCut whether the list ended with a record that was torn, or has rotted
 */
public record UnlistedTables(List<Path> files, byte[] label, boolean listWasCut) {
    private static final int FEW_OPEN_TABLES = 32;
    private static final byte[] NO_LABEL = {};

    /** Cuts such a record off, and changes nothing else. */
    public static UnlistedTables in(Path folder) {
        RocksDB.loadLibrary();
        boolean wasCut = ManifestCheck.cutTornTail(folder);
        List<Path> tables = FileTrees.children(folder).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
        if (tables.isEmpty()) {
            return new UnlistedTables(tables, NO_LABEL, wasCut);
        }
        try (RocksOptions options = new RocksOptions();
                RocksDB db = RocksDB.openReadOnly(
                        options.options().setParanoidChecks(false).setMaxOpenFiles(FEW_OPEN_TABLES),
                        folder.toString())) {
            Set<Path> listed = db.getLiveFilesMetaData().stream()
                    .map(file -> folder.resolve(file.fileName().replace("/", "")))
                    .collect(Collectors.toSet());
            if (!Set.copyOf(tables).containsAll(listed)) {
                // The list has lost a compaction, whose outputs are all that is left. RocksDB opens too few to notice.
                throw new StoreDamagedException("the store is damaged: its MANIFEST names tables that are not there");
            }
            List<Path> unlisted =
                    tables.stream().filter(file -> !listed.contains(file)).toList();
            byte[] label = unlisted.isEmpty() ? null : db.get(RocksDatabase.LABEL_KEY);
            return new UnlistedTables(unlisted, label == null ? NO_LABEL : label, wasCut);
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }
}
