package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.store.api.StoreDamagedException;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;
import tideline.store.work.SystemHost;

class BackgroundErrorsTest {
    @Test
    void aStoreGoesOnFlushingAfterACompactionHasFailed(@TempDir Path folder) throws IOException {
        try (RocksDatabase database = RocksDatabase.open(folder, new SystemHost())) {
            failACompaction(database, folder);

            flush(database, "b");
        }
    }

    @Test
    void whatACompactionMeetsIsToldEvenToAListenerThatComesLater(@TempDir Path folder) throws IOException {
        try (RocksDatabase database = RocksDatabase.open(folder, new SystemHost())) {
            Path table = failACompaction(database, folder);

            Set<String> places = ConcurrentHashMap.newKeySet();
            database.onDamage(damage -> places.add(damage.place()));
            assertEquals(Set.of(table.getFileName().toString()), places);
        }
    }

    @Test
    void anIngestThatFindsNoDescriptorMayBeTriedAgain(@TempDir Path folder) {
        var isShort = new AtomicBoolean(true);
        var host = new SystemHost() {
            @Override
            public RocksDB open(Options options, Path place) throws RocksDBException {
                RocksDB real = super.open(options, place);
                return new RocksDB(real.getNativeHandle()) {
                    @Override
                    public void ingestExternalFile(List<String> files, IngestExternalFileOptions how)
                            throws RocksDBException {
                        if (isShort.getAndSet(false)) {
                            throw new RocksDBException("While open a file for appending: 9.sst: Too many open files");
                        }
                        real.ingestExternalFile(files, how);
                    }

                    @Override
                    public void close() {
                        real.close();
                    }
                };
            }
        };
        try (RocksDatabase database = RocksDatabase.open(folder, host)) {
            assertThrows(UncheckedIOException.class, () -> flush(database, "a"));
            flush(database, "a");
        }
    }

    /** Returns the table that was damaged to make it fail. */
    private static Path failACompaction(RocksDatabase database, Path folder) throws IOException {
        flush(database, "a");
        Path table = TableRemains.tablesIn(folder).stream()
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
        return table;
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
