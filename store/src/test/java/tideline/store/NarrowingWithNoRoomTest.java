package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.record.range.Scope;
import tideline.store.api.View;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;

/** The store has a table of about 2 MB that the scope's end lies in, and four more beyond it. */
class NarrowingWithNoRoomTest {
    private static final Scope SCOPE = Scope.parse(List.of("things/a0-0"));
    private static final long TABLE_BYTES = 2_000_000;

    @TempDir
    Path folder;

    private Lineage lineage;
    private boolean opensReadOnly;

    /** It compacts nothing unasked, as no compaction succeeds on a full disk. */
    private final StoreHost host = new SystemHost() {
        @Override
        public RocksDB open(Options options, Path path) throws RocksDBException {
            if (opensReadOnly) {
                throw new RocksDBException(
                        "No space left on device", new Status(Status.Code.IOError, Status.SubCode.NoSpace, ""));
            }
            return super.open(options.setDisableAutoCompactions(true), path);
        }

        @Override
        public Runner start(String name, long firstMillis, LongSupplier work) {
            return super.start(name, firstMillis, () -> firstMillis);
        }
    };

    @BeforeEach
    void fill() {
        var random = new Random(1);
        try (var replica = new TestReplica("train", folder, TestReplica.SMALL_PAGES)) {
            lineage = replica.lineage;
            for (int table = 0; table < 5; table++) {
                for (int id = 0; id < 100; id++) {
                    byte[] noise = new byte[(int) TABLE_BYTES / 100];
                    random.nextBytes(noise);
                    String json = '"' + Base64.getEncoder().encodeToString(noise) + '"';
                    replica.write(List.of(TestReplica.put("a" + table + "-" + id, "text", json)), 0);
                }
                replica.store.flush();
            }
        }
    }

    @Test
    void tablesThatLieWhollyOutsideGoWithNoCompactionAndTheRowsOfTheOthersStayDeleted() {
        try (RocksStore store = open()) {
            store.restrictTo(SCOPE);
            assertTrue(FileTrees.sizeBytes(folder) < 2 * TABLE_BYTES);
        }
        try (RocksStore store = open()) {
            assertEquals(1, TestReplica.export(store).size());
        }
    }

    @Test
    void anEarlierViewKeepsItsRows() {
        try (RocksStore store = open();
                View earlier = store.view()) {
            store.restrictTo(SCOPE);
            assertEquals(500, TestReplica.records(earlier.all(null)).size());
        }
    }

    @Test
    void aStoreThatHasYetToCompactThemOpensOnAFullDiskAndDoesSoOnceThereIsRoom() {
        try (RocksStore store = open()) {
            store.restrictTo(SCOPE);
        }
        opensReadOnly = true;
        try (RocksStore store = open()) {
            assertEquals(1, TestReplica.export(store).size());

            opensReadOnly = false;
            store.flush();
            store.sweep();
            assertTrue(FileTrees.sizeBytes(folder) < TABLE_BYTES / 2);
        }
    }

    private RocksStore open() {
        return new RocksStore(folder, lineage, TestReplica.SMALL_PAGES, host);
    }
}
