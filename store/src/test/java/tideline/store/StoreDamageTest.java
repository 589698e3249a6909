package tideline.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.put;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.FileTrees;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.store.api.FileCheck;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.Store;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.store.rocks.TableEnds;
import tideline.store.rocks.TableRemains;

class StoreDamageTest {
    @TempDir
    Path folder;

    private Lineage lineage;
    private List<Merged> records;
    private ClockMap applied;

    @BeforeEach
    void fillAStore() {
        try (TestReplica replica = new TestReplica("ann", folder, TestReplica.ORDINARY)) {
            replica.write(
                    IntStream.range(0, 2_000)
                            .mapToObj(i -> put("r" + i, "n", "" + i))
                            .toList(),
                    1);
            replica.store.flush();
            lineage = replica.lineage;
            records = TestReplica.export(replica.store);
            applied = replica.store.applied();
        }
    }

    @Test
    void aFlippedBitInATableIsReportedOrHarmlessButNeverAWrongAnswer() throws IOException {
        long seed = new Random().nextLong();
        Random random = new Random(seed);
        int reported = 0;
        for (int trial = 0; trial < 40; trial++) {
            Path table = files(".sst").get(trial % 2);
            int bit = random.nextInt(Byte.SIZE * (int) Files.size(table));
            flip(table, bit);
            try (Store store = RocksStore.open(folder, lineage);
                    View view = store.view()) {
                assertEquals(applied, store.applied(), "seed " + seed);
                if (trial % 4 < 2) {
                    assertEquals(records, TestReplica.export(store), "seed " + seed);
                }
                records.forEach(record -> assertEquals(record, view.get(record.key()), "seed " + seed));
            } catch (StoreDamagedException e) {
                reported++;
            }
            flip(table, bit);
        }
        assertTrue(reported >= 10, "seed " + seed);
    }

    @Test
    void aFlushThatBeginsInABadBlockIsStillSaved() throws IOException {
        flip(files(".sst").getFirst(), Byte.SIZE * 100);
        for (int start = 0; start < 2; start++) {
            try (Store store = RocksStore.open(folder, lineage)) {
                for (int flush = 0; flush < 3; flush++) {
                    List<Edit> edits = List.of(
                            new Edit(Op.PUT, Merge.LATEST, TestReplica.key("r1-" + flush), List.of(), List.of()));
                    Clock clock = new Clock(lineage.size() + 1, "bob" + lineage.size(), List.of());
                    lineage.add(clock);
                    List<Write> writes = store.prepare(edits, clock.writer(), new Tag(clock.id(), 1), 1);
                    store.apply(Blocks.encode(writes, lineage));
                    store.flush();
                    assertEquals(store.applied(), store.flushed());
                }
            }
        }
    }

    @Test
    void damageIsToldThoughWhoeverMeetsItSaysNothing() throws IOException {
        Path table = files(".sst").getFirst();
        flip(table, Byte.SIZE * 100);
        try (RocksStore store = RocksStore.open(folder, lineage);
                View view = store.view()) {
            List<String> places = new CopyOnWriteArrayList<>();
            store.onDamage(damage -> places.add(damage.place()));
            assertThrows(StoreDamagedException.class, () -> view.get(TestReplica.key("r0")));
            assertEquals(table.getFileName().toString(), places.getFirst());
        }
    }

    @Test
    void aCheckOfTheFilesFindsDamageThatTheCacheHides() throws IOException {
        try (RocksStore store = RocksStore.open(folder, lineage);
                View view = store.view()) {
            Merged cached = view.get(TestReplica.key("r0"));
            store.fileChecks().forEach(FileCheck::run);

            flip(files(".sst").getFirst(), Byte.SIZE * 100);

            assertEquals(cached, view.get(TestReplica.key("r0")));
            assertThrows(StoreDamagedException.class, () -> store.fileChecks().forEach(FileCheck::run));
        }
    }

    @Test
    void aCheckOfTheFilesPutsBackTheEndOfATable() throws IOException {
        Path table = files(".sst").getFirst();
        byte[] sound = Files.readAllBytes(table);
        try (RocksStore store = RocksStore.open(folder, lineage)) {
            List<StoreDamagedException> told = new CopyOnWriteArrayList<>();
            store.onDamage(told::add);
            new TableEnds(folder).review();
            flip(table, Byte.SIZE * sound.length - 1);

            store.fileChecks().forEach(FileCheck::run);

            assertEquals(List.of(), told);
            assertArrayEquals(sound, Files.readAllBytes(table));
        }
    }

    @Test
    void aCheckOfTheFilesFailsIfATablesDamagedEndHasNoCopy() throws IOException {
        Path table = files(".sst").getFirst();
        try (RocksStore store = RocksStore.open(folder, lineage)) {
            flip(table, Byte.SIZE * (int) Files.size(table) - 1);

            assertThrows(StoreDamagedException.class, () -> store.fileChecks().forEach(FileCheck::run));
        }
    }

    @Test
    void aCheckOfTheFilesPutsBackATablesEndButFailsIfItsRowsAreDamagedToo() throws IOException {
        Path table = files(".sst").getFirst();
        byte[] sound = Files.readAllBytes(table);
        int bitOfARow = Byte.SIZE * 1_000;
        try (RocksStore store = RocksStore.open(folder, lineage)) {
            new TableEnds(folder).review();
            flip(table, Byte.SIZE * sound.length - 1);
            flip(table, bitOfARow);

            assertThrows(StoreDamagedException.class, () -> store.fileChecks().forEach(FileCheck::run));

            flip(table, bitOfARow);
            assertArrayEquals(sound, Files.readAllBytes(table));
        }
    }

    @Test
    void aBadBlockRefusesHardlyAnyKeyThatOnlySortsWithinIt() throws IOException {
        flip(files(".sst").getFirst(), Byte.SIZE * 100);
        try (Store store = RocksStore.open(folder, lineage);
                View view = store.view()) {
            assertThrows(StoreDamagedException.class, () -> view.get(TestReplica.key("r0")));
            int refused = 0;
            for (int i = 0; i < 200; i++) {
                try {
                    view.get(TestReplica.key("r0-" + i));
                } catch (StoreDamagedException _) {
                    refused++;
                }
            }
            assertTrue(refused < 10, refused + " of 200");
        }
    }

    @Test
    void aSnapshotOfADamagedStoreNeverEnds() throws IOException {
        Path table = files(".sst").getFirst();
        flip(table, Byte.SIZE * (int) Files.size(table) / 2);
        try (Store store = RocksStore.open(folder, lineage);
                SnapshotReader reader = store.readSnapshot(ClockMap.EMPTY)) {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThrows(StoreDamagedException.class, () -> {
                    while (reader.nextChunk() != null) {}
                });
            }
        }
    }

    @Test
    void aStoreOpensAgainThoughItWasClosedAmidSnapshots() {
        try (Store store = RocksStore.open(folder, lineage)) {
            store.readSnapshot(ClockMap.EMPTY).nextChunk();
            store.stageSnapshot();
        }
        RocksStore.open(folder, lineage).close();
    }

    @Test
    void aStagedFileThatHasRottedIsNeverInstalled(@TempDir Path other) throws IOException {
        try (Store source = RocksStore.open(folder, lineage);
                Store store = RocksStore.open(other, lineage);
                SnapshotReader reader = source.readSnapshot(ClockMap.EMPTY);
                SnapshotInstaller installer = store.stageSnapshot()) {
            installer.begin(reader.map());
            while (reader.nextChunk() instanceof SnapshotChunk chunk) {
                installer.add(chunk.bytes());
            }
            while (FileTrees.children(other.resolve("incoming")).isEmpty()) {
                Thread.yield();
            }
            Path staged = FileTrees.children(other.resolve("incoming")).getFirst();
            flip(staged, Byte.SIZE * (int) Files.size(staged) / 2);

            assertThrows(MalformedException.class, () -> installer.install(reader.map()));
            assertEquals(ClockMap.EMPTY, store.applied());
        }
    }

    @Test
    void noFlippedLengthInTheManifestCostsATableThatTheLogCannotReplace() throws IOException {
        Path manifest = files("MANIFEST").getFirst();
        byte[] sound = Files.readAllBytes(manifest);
        ByteBuffer records = ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN);
        List<Path> tables = files(".sst");
        for (int at = 0; at < sound.length; at += 7 + records.getShort(at + 4)) {
            flip(manifest, Byte.SIZE * (at + 5) + 6);
            assertThrows(StoreDamagedException.class, () -> {
                StoreInspection.requireNoTableLost(folder, applied::equals);
                RocksStore.open(folder, lineage).close();
            });
            assertEquals(tables, files(".sst"));
            Files.write(manifest, sound);
        }
    }

    /** With a bound on open files, RocksDB opens only a few tables at the start, and would not miss the others. */
    @Test
    void aListedTableThatIsMissingIsDamageHoweverManyThereAre(@TempDir Path many) throws IOException {
        try (TestReplica replica = new TestReplica("bob", many, TestReplica.ORDINARY)) {
            for (int flush = 0; flush < 30; flush++) {
                replica.write(List.of(put("r" + (100 + flush), "n", "1")), 1);
                replica.store.flush();
            }
        }
        List<Path> tables = FileTrees.children(many).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
        for (Path table : tables) {
            // As if the lost record were a compaction's, which had put this one in its place.
            Path output = Files.move(table, many.resolve("999999.sst"));
            assertThrows(StoreDamagedException.class, () -> StoreInspection.requireNoTableLost(many, _ -> true));
            Files.move(output, table);
        }
    }

    @Test
    void aTornLastRecordOfTheManifestCostsOnlyItsFlush() throws IOException {
        try (var manifest = new RandomAccessFile(files("MANIFEST").getFirst().toFile(), "rw")) {
            manifest.seek(manifest.length() - 40);
            manifest.write(new byte[40]);
        }
        StoreInspection.requireNoTableLost(folder, _ -> true);
        try (Store store = RocksStore.open(folder, lineage)) {
            assertEquals(ClockMap.EMPTY, store.applied());
        }
    }

    /** As RocksDB leaves them if the fsync of the flush's record fails. */
    @Test
    void aLastFlushWhoseTablesAreGoneCostsOnlyItselfIfTheLogHasItsWrites(@TempDir Path two) throws IOException {
        List<Path> kept;
        ClockMap first;
        Lineage clocks;
        try (TestReplica replica = new TestReplica("bob", two, TestReplica.ORDINARY)) {
            replica.write(List.of(put("r1", "n", "1")), 1);
            replica.store.flush();
            kept = TableRemains.tablesIn(two);
            first = replica.store.applied();
            clocks = replica.lineage;
            replica.write(List.of(put("r2", "n", "1")), 2);
            replica.store.flush();
        }
        TableRemains.tablesIn(two).stream()
                .filter(table -> !kept.contains(table))
                .forEach(FileTrees::delete);

        // Twice, since it must leave the list as it was.
        for (int start = 0; start < 2; start++) {
            assertThrows(StoreDamagedException.class, () -> StoreInspection.requireNoTableLost(two, _ -> false));
        }
        StoreInspection.requireNoTableLost(two, first::equals);
        try (Store store = RocksStore.open(two, clocks)) {
            assertEquals(first, store.applied());
        }
    }

    @Test
    void aMissingTableIsDamage() throws IOException {
        Files.delete(files(".sst").getFirst());
        assertThrows(StoreDamagedException.class, () -> RocksStore.open(folder, lineage));
    }

    @Test
    void aFlippedBitInTheManifestIsDamage() throws IOException {
        flip(files("MANIFEST").getFirst(), Byte.SIZE * 20);
        assertThrows(StoreDamagedException.class, () -> RocksStore.open(folder, lineage));
    }

    @Test
    void aFlippedBitInTheManifestsNameIsDamage() throws IOException {
        flip(folder.resolve("CURRENT"), Byte.SIZE * 10);
        assertThrows(StoreDamagedException.class, () -> RocksStore.open(folder, lineage));
    }

    /** Largest first. */
    private List<Path> files(String namePart) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().contains(namePart))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
                    .toList();
        }
    }

    private static void flip(Path file, int bit) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        Files.write(file, bytes);
    }
}
