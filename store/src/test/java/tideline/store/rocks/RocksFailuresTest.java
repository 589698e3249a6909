package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import tideline.base.disk.DiskFullException;

class RocksFailuresTest {
    @Test
    void aCompactionThatRocksDbRefusesForLackOfRoomIsAFullDisk(@TempDir Path folder) throws RocksDBException {
        RocksDB.loadLibrary();
        try (SstFileManager space = new SstFileManager(Env.getDefault());
                Options options = new Options().setCreateIfMissing(true).setSstFileManager(space);
                RocksDB db = RocksDB.open(options, folder.toString())) {
            db.put(new byte[] {1}, new byte[] {1});
            space.setMaxAllowedSpaceUsage(1 << 20);
            space.setCompactionBufferSize(2 << 20);
            RocksDBException refusal = assertThrows(RocksDBException.class, db::compactRange);
            assertInstanceOf(DiskFullException.class, RocksFailures.of(refusal));
        }
    }
}
