package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.export;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.store.api.StoreDamagedException;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;

/** The store's files stay few and small beside its records, whatever is written and whatever the disk. */
@Timeout(120)
class FileGrowthTest {
    private static final long DISK_BYTES = 64 << 20;

    private final Random random = new Random(1);
    private TestReplica replica;

    @BeforeEach
    void open(@TempDir Path folder) {
        replica = new TestReplica("train", folder, TestReplica.ORDINARY);
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void theFilesOfIdsThatOnlyAscendAreMerged() throws InterruptedException {
        reopenOn(new SystemHost() {
            @Override
            public Runner start(String name, long firstMillis, LongSupplier work) {
                return super.start(name, 0, () -> Math.min(50, work.getAsLong()));
            }
        });
        int flushes = 256;
        for (int flush = 0; flush < flushes; flush++) {
            replica.write(List.of(put("%04d".formatted(flush), "n", "1")), 0);
            replica.store.flush();
        }

        // Each flush's label is a file too, and up to 128 of those wait for RocksDB to merge them.
        while (tables().size() > 128 + 32) {
            Thread.sleep(50);
        }
        assertEquals(flushes, export(replica.store).size());
    }

    @Test
    void theOpenTablesHaveABound() throws IOException {
        File newest = Collections.max(
                Arrays.asList(replica.folder.toFile().listFiles((_, name) -> name.startsWith("OPTIONS"))));

        assertTrue(
                Files.readAllLines(newest.toPath()).stream().anyMatch(line -> line.matches(" *max_open_files=[0-9]+")));
    }

    @Test
    void anOldTableThatIsLostIsStillFoundAtTheStart() {
        for (int flush = 0; flush < 25; flush++) {
            replica.write(List.of(put("%04d".formatted(flush), "n", "1")), 0);
            replica.store.flush();
        }
        assertTrue(tables().stream().sorted().toList().get(5).delete());

        assertThrows(StoreDamagedException.class, () -> reopenOn(new SystemHost()));
    }

    @Test
    void replacedValuesAreMergedAwayBeforeTheyFillADiskThatIsAThirdFull() {
        reopenOn(new SystemHost() {
            @Override
            public long freeBytes(Path folder) {
                return DISK_BYTES - tableBytes();
            }

            @Override
            public RocksDB open(Options options, Path folder) throws RocksDBException {
                // As on a busy machine, flushes would outrun the merging.
                try (RateLimiter slow = new RateLimiter(20 << 20)) {
                    return super.open(options.setRateLimiter(slow), folder);
                }
            }
        });

        for (int flush = 0; flush < 40; flush++) {
            int first = flush % 10 * 40;
            replica.write(
                    IntStream.range(first, first + 40).mapToObj(this::reading).toList(), 0);
            replica.store.flush();
            assertTrue(tableBytes() < DISK_BYTES, tableBytes() + " bytes for 20 MB of records");
        }
    }

    @Test
    void aFlushDoesNotWaitForARoundThatHasNoRoom() {
        reopenOn(new SystemHost() {
            @Override
            public long freeBytes(Path folder) {
                return 0;
            }

            @Override
            public RocksDB open(Options options, Path folder) throws RocksDBException {
                try (SstFileManager space = new SstFileManager(Env.getDefault())) {
                    // RocksDB then refuses each round as too large, and tries it again a second later.
                    space.setMaxAllowedSpaceUsage(DISK_BYTES);
                    space.setCompactionBufferSize(DISK_BYTES);
                    return super.open(options.setSstFileManager(space), folder);
                }
            }
        });

        for (int flush = 0; flush < 6; flush++) {
            replica.write(IntStream.range(0, 40).mapToObj(this::reading).toList(), 0);
            replica.store.flush();
        }
        assertEquals(40, export(replica.store).size());
    }

    private Edit reading(int sensor) {
        byte[] noise = new byte[25_000];
        random.nextBytes(noise);
        Field value = Field.of("v", '"' + HexFormat.of().formatHex(noise) + '"');
        return new Edit(Op.PUT, Merge.LATEST, key("sensor-" + sensor), List.of(value), List.of());
    }

    private long tableBytes() {
        return tables().stream().mapToLong(File::length).sum();
    }

    private List<File> tables() {
        return Arrays.asList(replica.folder.toFile().listFiles((_, name) -> name.endsWith(".sst")));
    }

    private void reopenOn(StoreHost host) {
        replica.store.close();
        replica.store = new RocksStore(replica.folder, replica.lineage, TestReplica.ORDINARY, host);
    }
}
