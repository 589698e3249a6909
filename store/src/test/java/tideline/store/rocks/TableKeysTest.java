package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import tideline.store.row.KeyRange;

class TableKeysTest {
    @Test
    void aSnapshotsKeysAreGivenThoughTheyAreDeletedAndTheirTablesMergedMeanwhile(@TempDir Path folder)
            throws RocksDBException {
        RocksDB.loadLibrary();
        try (Options options = new Options().setCreateIfMissing(true).setDisableAutoCompactions(true);
                RocksDB db = RocksDB.open(options, folder.toString());
                FlushOptions flush = new FlushOptions().setWaitForFlush(true);
                ReadOptions reads = new ReadOptions()) {
            for (byte key = 0; key < 40; key++) {
                db.put(new byte[] {key}, new byte[1]);
                if (key % 10 == 9) {
                    db.flush(flush);
                }
            }
            Snapshot snapshot = db.getSnapshot();
            var range = new KeyRange(new byte[] {3}, new byte[] {35});
            List<Integer> found = new ArrayList<>();
            try (var keys = new TableKeys(db, options, reads.setSnapshot(snapshot), range)) {
                found.add((int) keys.next()[0]);
                db.delete(new byte[] {5});
                db.deleteRange(new byte[] {15}, new byte[] {32});
                db.compactRange();
                while (keys.next() instanceof byte[] key) {
                    found.add((int) key[0]);
                }
            }
            db.releaseSnapshot(snapshot);
            assertEquals(IntStream.range(3, 35).boxed().toList(), found);
        }
    }
}
