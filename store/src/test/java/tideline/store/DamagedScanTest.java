package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.store.api.SnapshotReader;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.store.work.SystemHost;

/** A store with tables in every level, each of which has a label, some of one collection, or a large record's chunks. */
class DamagedScanTest {
    private static final List<String> COLLECTIONS = List.of("a", "b", "c");

    @TempDir
    Path folder;

    private final Map<String, List<Merged>> records = new TreeMap<>();
    private final List<StoreDamagedException> reported = new ArrayList<>();
    private Lineage lineage;
    private List<LiveFileMetaData> tables;

    @BeforeEach
    void fillAStore() {
        Random random = new Random(1);
        try (TestReplica replica = new TestReplica("ann", folder, TestReplica.ORDINARY)) {
            lineage = replica.lineage;
            replica.store.close();
            replica.store = open();
            for (int round = 0; round < 8; round++) {
                String field = "f" + round;
                for (String collection : round < 2 ? COLLECTIONS : List.of("b")) {
                    replica.write(
                            IntStream.range(0, 200)
                                    .mapToObj(
                                            _ -> patch(collection, random.nextInt(400), field, "" + random.nextLong()))
                                    .toList(),
                            1);
                    replica.store.flush();
                }
            }
            replica.write(List.of(patch("a", 7, "large", '"' + "x".repeat(400_000) + '"')), 1);
            replica.store.flush();
            try (View view = replica.store.view()) {
                COLLECTIONS.forEach(collection -> records.put(collection, scan(view, collection)));
            }
        }
        open().close();
        assertTrue(tables.stream().anyMatch(table -> table.level() == 0 && !isLabel(table)));
    }

    @Test
    void aScanFailsOnlyForATableThatMayHaveItsRowsAndIsNeverWrong() throws IOException {
        for (LiveFileMetaData table :
                tables.stream().filter(table -> !isLabel(table)).toList()) {
            for (long at : List.of(10L, table.size() / 2, table.size() - 30)) {
                withDamage(table, at, () -> {
                    try (RocksStore store = open();
                            View view = store.view()) {
                        records.forEach((collection, sound) -> {
                            List<Merged> found = unlessDamaged(() -> scan(view, collection));
                            assertTrue(
                                    found == null ? mayHaveRowsOf(collection, table) : found.equals(sound),
                                    "%s, with byte %d of %s".formatted(collection, at, table.fileName()));
                        });
                    }
                });
            }
        }
    }

    @Test
    void anOldLabelCostsNoExportAndNoSnapshotButIsReported() throws IOException {
        LiveFileMetaData label = tables.stream()
                .filter(table -> table.level() == 0 && isLabel(table))
                .toList()
                .getLast();
        withDamage(label, label.size() - 30, () -> {
            try (RocksStore store = open();
                    SnapshotReader snapshot = store.readSnapshot(ClockMap.EMPTY)) {
                assertEquals(records.values().stream().flatMap(List::stream).toList(), TestReplica.export(store));
                while (snapshot.nextChunk() != null) {}
            }
        });
        assertFalse(reported.isEmpty());
    }

    /** Around any damage, and with its tables left as they are. */
    private RocksStore open() {
        var store = new RocksStore(folder, lineage, TestReplica.ORDINARY, new SystemHost() {
            @Override
            public RocksDB open(Options options, Path place) throws RocksDBException {
                RocksDB db = super.open(options.setParanoidChecks(false).setDisableAutoCompactions(true), place);
                tables = db.getLiveFilesMetaData();
                return db;
            }
        });
        store.onDamage(damage -> {
            synchronized (reported) {
                reported.add(damage);
            }
        });
        return store;
    }

    private void withDamage(LiveFileMetaData table, long at, Runnable check) throws IOException {
        Path file = Path.of(table.path() + table.fileName());
        byte[] sound = Files.readAllBytes(file);
        byte[] damaged = sound.clone();
        Arrays.fill(damaged, (int) at, (int) at + 16, (byte) 0xa5);
        Files.write(file, damaged);
        check.run();
        Files.write(file, sound);
    }

    private static boolean isLabel(LiveFileMetaData table) {
        return Arrays.equals(table.largestKey(), new byte[] {0});
    }

    private static boolean mayHaveRowsOf(String collection, LiveFileMetaData table) {
        boolean hasChunks = table.smallestKey()[0] == 0;
        return (hasChunks ? 'a' : table.smallestKey()[0]) == collection.charAt(0);
    }

    private static List<Merged> unlessDamaged(Supplier<List<Merged>> read) {
        try {
            return read.get();
        } catch (StoreDamagedException _) {
            return null;
        }
    }

    private static List<Merged> scan(View view, String collection) {
        return TestReplica.records(view.scan(collection, "", ""));
    }

    private static Edit patch(String collection, int id, String field, String json) {
        return new Edit(Op.PATCH, Merge.KEEP, new Key(collection, "" + id), List.of(Field.of(field, json)), List.of());
    }
}
