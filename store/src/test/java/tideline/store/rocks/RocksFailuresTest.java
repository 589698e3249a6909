package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileWriter;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.SystemError;
import tideline.store.api.StoreDamagedException;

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

    @Test
    void aRefusedPlaceCanBeReadAgain(@TempDir Path folder) throws IOException, RocksDBException {
        RocksDB.loadLibrary();
        // Every read of a folder is refused, as one of a bad sector is.
        Path table = Files.createDirectory(folder.resolve("000007.sst"));
        var refusal = (StoreDamagedException) RocksFailures.of(
                new RocksDBException("While pread offset 10 len 20: " + table + ": Input/output error"));
        assertFalse(refusal.readsAgain().getAsBoolean());

        Files.delete(table);
        try (var options = new Options();
                var envOptions = new EnvOptions();
                var writer = new SstFileWriter(envOptions, options)) {
            writer.open(table.toString());
            writer.put(new byte[] {1}, new byte[] {1});
            writer.finish();
        }
        assertTrue(refusal.readsAgain().getAsBoolean());

        byte[] spoilt = Files.readAllBytes(table);
        spoilt[3] ^= 1;
        Files.write(table, spoilt);
        assertFalse(assertThrows(StoreDamagedException.class, refusal.readsAgain()::getAsBoolean)
                .mayPass());
    }

    @Test
    void aMissingFileIsDamageOnlyIfItIsReallyGone(@TempDir Path folder) throws IOException {
        assertInstanceOf(StoreDamagedException.class, notFound(folder.resolve("MANIFEST-000005")));
        assertInstanceOf(StoreDamagedException.class, notFound(folder.resolve("deleted-folder/000007.sst")));
        assertInstanceOf(UncheckedIOException.class, notFound(Files.createFile(folder.resolve("CURRENT"))));
    }

    private static RuntimeException notFound(Path file) {
        return RocksFailures.of(
                new RocksDBException("While opening a file: " + file + ": " + SystemError.NO_SUCH_FILE.text()));
    }
}
