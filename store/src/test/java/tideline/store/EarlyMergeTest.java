package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.store.TestReplica.export;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.record.Merged;
import tideline.store.work.SystemHost;

/** Readers who have lost enough time to unmerged files have them merged. */
@Timeout(120)
class EarlyMergeTest {
    private static final int FLUSHES = 20;

    /** Each seeks in about forty files, which adds up to several times a small merge's cost. */
    private static final int MANY_SCANS = 2_000;

    private TestReplica replica;
    private RocksDB db;
    private LongSupplier compactor;
    private long freeBytes = Long.MAX_VALUE;
    private boolean isWoken;

    @BeforeEach
    void flushOverlappingFiles(@TempDir Path folder) {
        replica = new TestReplica("train", folder, TestReplica.ORDINARY);
        replica.store.close();
        replica.store = new RocksStore(folder, replica.lineage, TestReplica.ORDINARY, new Host());
        for (int flush = 0; flush < FLUSHES; flush++) {
            replica.write(List.of(put("a" + flush, "n", "1"), put("z", "n", Integer.toString(flush))), 0);
            replica.store.flush();
        }
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void manyReadsHaveTheFilesMergedUntilTheNextFlush() throws RocksDBException {
        List<Merged> before = export(replica.store);

        scan(MANY_SCANS);

        assertEquals(1, filesThatStartARound());
        while (!db.getProperty("rocksdb.num-files-at-level0").equals("0")) {
            assertEquals(before, export(replica.store));
        }
        assertEquals(before, export(replica.store));
        replica.store.flush();
        assertEquals(128, filesThatStartARound());
    }

    @Test
    void aFewReadsDoNot() throws RocksDBException {
        scan(MANY_SCANS / 20);
        compactor.getAsLong();

        assertEquals(128, filesThatStartARound());
    }

    @Test
    void norDoManyOnADiskThatIsNearlyFull() throws RocksDBException {
        freeBytes = 500 << 20;

        scan(MANY_SCANS);

        assertEquals(128, filesThatStartARound());
    }

    private void scan(int times) {
        for (int i = 0; i < times; i++) {
            assertEquals(FLUSHES + 1, export(replica.store).size());
            if (isWoken) {
                isWoken = false;
                compactor.getAsLong();
            }
        }
    }

    private int filesThatStartARound() throws RocksDBException {
        return Objects.requireNonNull(db.getOptions()).level0FileNumCompactionTrigger();
    }

    /** Runs no background task by itself. */
    private final class Host extends SystemHost {
        @Override
        public Runner start(String name, long firstMillis, LongSupplier work) {
            boolean isCompactor = name.equals("store-compact");
            compactor = isCompactor ? work : compactor;
            return new Runner() {
                @Override
                public void wake() {
                    isWoken |= isCompactor;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public RocksDB open(Options options, Path folder) throws RocksDBException {
            db = super.open(options, folder);
            return db;
        }

        @Override
        public boolean isBusy() {
            return false;
        }

        @Override
        public long freeBytes(Path folder) {
            return freeBytes;
        }
    }
}
