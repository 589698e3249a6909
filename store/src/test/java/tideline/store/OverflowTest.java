package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.key;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.large.LargeRecord;
import tideline.store.api.View;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.OverflowKeys;
import tideline.store.rocks.RocksDatabase;
import tideline.store.row.RowKeys;
import tideline.store.work.SystemHost;

class OverflowTest {
    @TempDir
    Path folder;

    @Test
    void aRowThatGrowsALittleInEveryFlushMovesToOverflows() {
        try (TestReplica replica = new TestReplica("ann", folder, TestReplica.ORDINARY)) {
            for (int i = 0; i < 100; i++) {
                patch(replica, "f" + i, 120_000);
            }
            assertEquals(
                    100, TestReplica.export(replica.store).getFirst().body().size());
        }
        inspect(disk -> assertFalse(disk.row(RowKeys.of(key("r"))).overflows().isEmpty()));
    }

    @Test
    @Timeout(60)
    void aDeletedRecordsOverflowsAreFreedButNotUnderAViewThatShowsIt() throws InterruptedException {
        try (TestReplica replica = new TestReplica("ann", folder, TestReplica.ORDINARY)) {
            patch(replica, "a", 900_000);
            patch(replica, "b", 900_000);
            List<Merged> before = TestReplica.export(replica.store);
            Merged streamed;
            try (View old = replica.store.view()) {
                streamed = old.get(key("r"));
                replica.write(List.of(new Edit(Op.DELETE, Merge.KEEP, key("r"), List.of(), List.of())), 0);
                while (isLarge(replica)) {
                    replica.store.flush();
                    Thread.sleep(10);
                }
                assertTrue(before.getFirst().equals(streamed));
            }
            assertThrows(IllegalStateException.class, () -> List.copyOf(streamed.body()));
        }
        inspect(disk -> {
            try (OverflowKeys keys = disk.overflowKeys()) {
                assertNull(keys.after(RowKeys.first()));
            }
        });
    }

    @Test
    void aStoreKeepsTheOlderFormatUntilItsFirstOverflow() {
        try (TestReplica replica = new TestReplica("ann", folder, TestReplica.ORDINARY)) {
            for (List<Integer> sizeAndFormat : List.of(List.of(100_000, 1), List.of(300_000, 2), List.of(1, 2))) {
                patch(replica, "a", sizeAndFormat.getFirst());
                replica.store.close();
                inspect(disk -> assertEquals(sizeAndFormat.getLast(), disk.label()[0]));
                replica.store = RocksStore.open(folder, replica.lineage);
            }
        }
    }

    private static boolean isLarge(TestReplica replica) {
        try (View view = replica.store.view()) {
            return view.find(key("r")) instanceof LargeRecord;
        }
    }

    private static void patch(TestReplica replica, String name, int digits) {
        Field field = Field.of(name, "1".repeat(digits));
        replica.write(List.of(new Edit(Op.PATCH, Merge.LATEST, key("r"), List.of(field), List.of())), 0);
        replica.store.flush();
    }

    private void inspect(Consumer<DiskView> check) {
        try (RocksDatabase database = RocksDatabase.open(folder, new SystemHost())) {
            DiskView disk = database.diskView();
            try {
                check.accept(disk);
            } finally {
                disk.release();
            }
        }
    }
}
