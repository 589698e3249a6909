package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import tideline.base.disk.DiskFullException;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.block.Blocks;
import tideline.store.api.View;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;

class FullDiskStartTest {
    private boolean isFull = true;

    private final StoreHost host = new SystemHost() {
        @Override
        public RocksDB open(Options options, Path folder) throws RocksDBException {
            if (isFull) {
                throw new RocksDBException(
                        "No space left on device", new Status(Status.Code.IOError, Status.SubCode.NoSpace, ""));
            }
            return super.open(options, folder);
        }
    };

    @Test
    void aStoreOpensWithNoRoomForAFileAndTakesFlushesOnceThereIsSome(@TempDir Path folder) {
        var replica = new TestReplica("ann", folder, TestReplica.ORDINARY);
        try (replica) {
            replica.write(List.of(TestReplica.put("old", "n", "1")), 1);
            replica.store.flush();
        }
        Tag last;
        try (var store = new RocksStore(folder, replica.lineage, TestReplica.ORDINARY, host);
                View early = store.view()) {
            Tag head = store.applied().heads().getFirst();
            last = new Tag(head.clock(), head.tick() + 1);
            Edit edit = TestReplica.put("new", "n", "2");
            store.apply(Blocks.encode(store.prepare(List.of(edit), "ann", last, 2), replica.lineage));
            assertEquals(2, TestReplica.export(store).size());
            assertThrows(DiskFullException.class, store::flush);

            isFull = false;
            store.flush();
            assertEquals(2, TestReplica.export(store).size());
            assertNotNull(early.get(TestReplica.put("old", "n", "1").key()));
            assertNull(early.get(edit.key()));
        }
        try (var store = RocksStore.open(folder, replica.lineage)) {
            assertEquals(List.of(last), store.flushed().heads());
        }
    }
}
