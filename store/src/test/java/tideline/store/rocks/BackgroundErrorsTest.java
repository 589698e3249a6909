package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.store.api.StoreDamagedException;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;
import tideline.store.work.SystemHost;

class BackgroundErrorsTest {
    @Test
    void aStoreGoesOnFlushingAfterACompactionHasFailed(@TempDir Path folder) throws IOException {
        try (RocksDatabase database = RocksDatabase.open(folder, new SystemHost())) {
            flush(database, "a");
            Path table = FileTrees.children(folder).stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            flush(database, "a");
            try (var file = new RandomAccessFile(table.toFile(), "rw")) {
                file.seek(file.length() / 2);
                file.writeLong(-1);
            }
            DiskView view = database.diskView();
            RangeCompaction compaction = database.planCompaction(new KeyRange(RowKeys.first(), RowKeys.of("z", "")));
            assertThrows(StoreDamagedException.class, compaction::tryRun);
            view.release();

            flush(database, "b");
        }
    }

    private static void flush(RocksDatabase database, String collection) {
        var random = new Random(1);
        try (StagedFiles staging = database.stage()) {
            staging.write(out -> {
                for (int id = 1_000; id < 2_000; id++) {
                    byte[] value = new byte[100];
                    random.nextBytes(value);
                    out.putValue(RowKeys.of(collection, "" + id), value);
                }
            });
            database.ingest(staging, new byte[] {1});
        }
    }
}
