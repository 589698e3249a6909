package tideline.store.rocks;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.store.api.StoreDamagedException;

/**
 * Remembers across a restart which tables were found damaged, by an empty file {@code suspect-NUMBER}. The scrub takes hours
 * to find one again, and meanwhile a peer could be wiped on the strength of this store.
 */
public final class SuspectTables {
    private static final String PREFIX = "suspect-";
    private static final String SUFFIX = ".sst";

    private SuspectTables() {}

    /** Returns whether it is marked. On whichever thread has met the damage, since the replica may be stopping. */
    public static boolean note(Path store, String table) {
        if (!table.endsWith(SUFFIX)) {
            return false;
        }
        String mark = PREFIX + table.substring(0, table.length() - SUFFIX.length());
        return Files.exists(store.resolve(mark))
                || change(store, disk -> disk.open(mark).close());
    }

    /** Reads each through, and forgets those that are sound after all, or have been merged into others. */
    public static List<StoreDamagedException> check(Path store) {
        RocksDB.loadLibrary();
        List<StoreDamagedException> found = new ArrayList<>();
        for (String mark : new FileDisk(store).list()) {
            if (mark.startsWith(PREFIX)) {
                Path table = store.resolve(mark.substring(PREFIX.length()) + SUFFIX);
                RuntimeException failure = damageIn(table);
                if (failure instanceof StoreDamagedException damage) {
                    found.add(damage);
                } else if (failure == null) {
                    change(store, disk -> disk.delete(mark));
                }
            }
        }
        return found;
    }

    /** Null if it is sound, or has gone. */
    static @Nullable RuntimeException damageIn(Path table) {
        try (var options = new RocksOptions();
                var reader = new SstFileReader(options.options())) {
            reader.open(table.toString());
            reader.verifyChecksum();
            return null;
        } catch (RocksDBException e) {
            return Files.notExists(table) ? null : RocksFailures.of(e);
        }
    }

    private static boolean change(Path store, Consumer<Disk> change) {
        try {
            Disk disk = new FileDisk(store);
            change.accept(disk);
            disk.syncFolder();
            return true;
        } catch (UncheckedIOException | DiskFullException _) {
            // The disk is failing, and the replica must go on serving what it can.
            return false;
        }
    }
}
