package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.put;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.base.budget.DiskShare;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.store.api.PreparedSnapshot;
import tideline.store.snapshot.RowSource;
import tideline.store.snapshot.prepared.FlushSpool;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.store.snapshot.prepared.PreparationSource;
import tideline.store.snapshot.prepared.SnapshotPreparer;
import tideline.store.work.SystemHost;

/** When a depot prepares snapshots at all. */
class PreparationTaskTest {
    private static final Duration RETENTION = Duration.ofHours(6);
    private static final String VALUE = '"' + "x".repeat(1_000) + '"';

    private TestReplica depot;
    private long freeBytes = 100L << 30;

    @BeforeEach
    void open(@TempDir Path root) {
        depot = new TestReplica("depot", root, TestReplica.ORDINARY);
    }

    @AfterEach
    void close() {
        depot.close();
    }

    @Test
    @Timeout(60)
    void aFlushIsAllThatItTakesToStartAStep() throws InterruptedException {
        depot.store.prepareSnapshots(new PreparationPolicy(RETENTION, 1, 1, 1 << 20, 1 << 20, true));
        depot.write(List.of(put("r", "n", "1")), 0);
        depot.store.flush();
        PreparedSnapshot snapshot;
        while ((snapshot = depot.store.preparedSnapshot(ClockMap.EMPTY, new byte[0], RangeSet.ALL)) == null) {
            Thread.sleep(10);
        }
        assertEquals(depot.store.applied(), snapshot.map());
    }

    @ParameterizedTest
    @CsvSource({
        "much is overwritten,     10,  20, 7, true",
        "little is overwritten,   190, 20, 7, false",
        "the store is small,      10,  0,  7, false",
        "no gap could be long,    10,  20, 1, false"
    })
    void pagesAreMadeOnlyWhereTheyPay(String why, int records, long storeGib, int hours, boolean isExpected) {
        Path folder = depot.folder.resolve("prepared");
        PreparationPolicy policy = new PreparationPolicy(RETENTION, 1, 1, 1 << 20, 1 << 20, false);
        try (SnapshotPreparer preparer = new SnapshotPreparer(
                folder, depot.lineage, new Pretence(storeGib << 30), policy, new SystemHost(), 0, () -> {})) {
            depot.write(
                    IntStream.range(0, 200)
                            .mapToObj(i -> put("r" + i % records, "n", VALUE))
                            .toList(),
                    0);
            depot.store.flush();
            preparer.advance(Duration.ofHours(hours).toMillis());
        }
        assertTrue(Files.exists(folder.resolve("index")));
        assertEquals(isExpected, Files.exists(folder.resolve("pages")), why);
    }

    @Test
    void pagesAreDiscardedBeforeTheDiskIsFull() {
        Path folder = depot.folder.resolve("prepared");
        PreparationPolicy policy = new PreparationPolicy(RETENTION, 1, 1, 1 << 20, 1 << 20, false);
        long wallMillis = Duration.ofHours(7).toMillis();
        try (SnapshotPreparer preparer = new SnapshotPreparer(
                folder, depot.lineage, new Pretence(20L << 30), policy, new SystemHost(), 0, () -> {})) {
            depot.write(
                    IntStream.range(0, 200)
                            .mapToObj(i -> put("r" + i % 10, "n", VALUE))
                            .toList(),
                    0);
            depot.store.flush();
            preparer.advance(wallMillis);
            File pages = folder.resolve("pages").toFile();

            freeBytes = DiskShare.PREPARED_SNAPSHOTS.keepFreeBytes();
            preparer.advance(wallMillis);
            assertTrue(pages.list().length > 0);

            freeBytes--;
            preparer.advance(wallMillis);
            assertEquals(0, pages.list().length);
        }
    }

    /** The depot's store, passed off as one of another size. */
    private final class Pretence implements PreparationSource {
        private final long storedBytes;

        Pretence(long storedBytes) {
            this.storedBytes = storedBytes;
        }

        @Override
        public ClockMap flushed() {
            return depot.store.flushed();
        }

        @Override
        public void spoolTo(FlushSpool spool) {}

        @Override
        public RowSource flushedRows() {
            return (RowSource) depot.store.view();
        }

        @Override
        public void flush() {}

        @Override
        public long appliedBytes() {
            return (long) depot.log.size() * VALUE.length();
        }

        @Override
        public long freeBytes() {
            return freeBytes;
        }

        @Override
        public long storedBytes() {
            return storedBytes;
        }
    }
}
