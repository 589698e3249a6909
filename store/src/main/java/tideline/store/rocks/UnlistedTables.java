package tideline.store.rocks;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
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

    /**
     * Cuts such a record off. So it does a last one whose tables are not there: if the fsync of a flush's record fails, RocksDB
     * deletes those, and the record may reach the disk all the same. Changes nothing else.
     *
     * @param isEnough whether the log has all that a store with this label lacks
     */
    public static UnlistedTables in(Path folder, Predicate<byte[]> isEnough) {
        RocksDB.loadLibrary();
        boolean wasCut = ManifestCheck.cutTornTail(folder);
        List<Path> tables = TableRemains.tablesIn(folder);
        if (tables.isEmpty()) {
            return new UnlistedTables(tables, NO_LABEL, wasCut);
        }
        Listing listing = Listing.of(folder, tables, false);
        if (listing.lacksAny()) {
            // Or the list has lost a compaction, whose outputs are all that is left. RocksDB opens too few to notice.
            listing = withoutLastRecord(folder, tables, listing, isEnough);
            wasCut = true;
        }
        return new UnlistedTables(listing.unlisted(), listing.label(), wasCut);
    }

    private static Listing withoutLastRecord(
            Path folder, List<Path> tables, Listing whole, Predicate<byte[]> isEnough) {
        Runnable putBack = ManifestCheck.cutLastRecord(folder);
        try {
            Listing before = Listing.of(folder, tables, true);
            if (before.lacksAny() || !before.unlisted().equals(whole.unlisted()) || !isEnough.test(before.label())) {
                throw new StoreDamagedException("the store is damaged: its MANIFEST names tables that are not there");
            }
            return before;
        } catch (RuntimeException failure) {
            putBack.run();
            throw failure;
        }
    }

    private record Listing(boolean lacksAny, List<Path> unlisted, byte[] label) {
        static Listing of(Path folder, List<Path> tables, boolean needsLabel) {
            try (RocksOptions options = new RocksOptions();
                    RocksDB db = RocksDB.openReadOnly(
                            options.options().setParanoidChecks(false).setMaxOpenFiles(FEW_OPEN_TABLES),
                            folder.toString())) {
                Set<Path> listed = db.getLiveFilesMetaData().stream()
                        .map(file -> folder.resolve(file.fileName().replace("/", "")))
                        .collect(Collectors.toSet());
                boolean lacksAny = !Set.copyOf(tables).containsAll(listed);
                List<Path> unlisted =
                        tables.stream().filter(file -> !listed.contains(file)).toList();
                byte[] label =
                        !lacksAny && (needsLabel || !unlisted.isEmpty()) ? db.get(RocksDatabase.LABEL_KEY) : null;
                return new Listing(lacksAny, unlisted, label == null ? NO_LABEL : label);
            } catch (RocksDBException e) {
                throw RocksFailures.of(e);
            }
        }
    }
}
