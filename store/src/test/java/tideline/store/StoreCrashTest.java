package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.put;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.ClockMap;
import tideline.record.Merged;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.Store;

/**
 * Reopens the folder as a crash would leave it. An ingest writes files, links them in, writes a new manifest and
 * makes that current. So its steps are: files that are cut short, files that are whole, and the manifest at any length.
 */
class StoreCrashTest {
    private static final int MANIFEST_CUTS = 24;

    private record State(ClockMap map, List<Merged> records) {
        static State of(Store store) {
            return new State(store.applied(), TestReplica.export(store));
        }
    }

    @TempDir
    Path root;

    private TestReplica depot;
    private TestReplica train;

    @BeforeEach
    void writeOnBoth() {
        depot = new TestReplica("depot", root.resolve("depot"), TestReplica.SMALL_PAGES);
        train = new TestReplica("train", root.resolve("train"), TestReplica.SMALL_PAGES);
        depot.write(IntStream.range(0, 20).mapToObj(i -> put("r" + i, "n", "1")).toList(), 1);
        train.write(List.of(put("r1", "n", "2"), put("own", "n", "2")), 2);
        train.store.flush();
    }

    @AfterEach
    void close() {
        depot.close();
        train.close();
    }

    @Test
    void aBulkApplyIsAllThereOrNotAtAll() throws IOException {
        // Enough to be flushed as several files.
        String large = '"' + "x".repeat(1 << 20) + '"';
        depot.write(
                IntStream.range(0, 17)
                        .mapToObj(i -> put("large" + i, "n", large))
                        .toList(),
                3);
        State before = State.of(train.store);
        train.receive(train.missingFrom(depot), depot.lineage);
        crashAtEveryStepOf(train.store::flush, before);
    }

    @Test
    void aSnapshotIsAllThereOrNotAtAll() throws IOException {
        State before = State.of(train.store);
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            installer.begin(depot.store.applied());
            for (byte[] chunk : depot.snapshot(train.store.applied())) {
                installer.add(chunk);
                assertEquals(before, State.of(train.store));
            }
            crashAtEveryStepOf(() -> installer.install(depot.store.applied()), before);
        }
        assertEquals(21, TestReplica.export(train.store).size());
    }

    private void crashAtEveryStepOf(Runnable ingest, State before) throws IOException {
        Path old = copy(train.folder, root.resolve("old"));
        ingest.run();
        State after = State.of(train.store);
        List<Path> newTables = files(train.folder).stream()
                .filter(file -> file.toString().endsWith(".sst") && !Files.exists(old.resolve(file.getFileName())))
                .toList();
        assertTrue(newTables.size() > 1);

        Path staged = copy(old, root.resolve("crashed"));
        for (Path table : newTables) {
            cut(table, Files.size(table) / 2, Files.createDirectories(staged.resolve("staging")));
        }
        assertEquals(before, reopen(staged));

        Path manifest = manifestOf(train.folder);
        // A power cut may destroy a whole sector that is being written, so no file that is in use may be.
        assertFalse(Files.exists(old.resolve(manifest.getFileName())), "the manifest was appended to");
        for (int step = 0; step <= MANIFEST_CUTS; step++) {
            Path crashed = copy(old, copy(train.folder, root.resolve("crashed")));
            cut(manifest, Files.size(manifest) * step / MANIFEST_CUTS, crashed);
            assertEquals(before, reopen(crashed));
        }
        assertEquals(after, reopen(copy(train.folder, copy(old, root.resolve("crashed")))));

        // Earlier releases appended, so a crash can have left their last record at any length.
        long from = lastRecordIn(manifest);
        Set<State> seen = new HashSet<>();
        for (int step = 0; step <= MANIFEST_CUTS; step++) {
            Path crashed = copy(train.folder, root.resolve("crashed"));
            cut(manifest, from + (Files.size(manifest) - from) * step / MANIFEST_CUTS, crashed);
            seen.add(reopen(crashed));
        }
        assertTrue(seen.equals(Set.of(before, after)), "a crash left a state that is neither the old nor the new");
    }

    private static Path manifestOf(Path folder) throws IOException {
        return folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    }

    /** A record is {@code checksum:4 length:2 type:1}, and then its bytes. */
    private static int lastRecordIn(Path manifest) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        int last = 0;
        for (int at = 0; at < bytes.limit(); at += 7 + bytes.getShort(at + 4)) {
            last = at;
        }
        return last;
    }

    private State reopen(Path folder) throws IOException {
        try (Store store = RocksStore.open(folder, train.lineage)) {
            assertEquals(List.of(), files(folder.resolve("staging")));
            return State.of(store);
        } finally {
            TestReplica.deleteTree(folder);
        }
    }

    private static void cut(Path file, long size, Path into) throws IOException {
        Files.write(into.resolve(file.getFileName()), Arrays.copyOf(Files.readAllBytes(file), (int) size));
    }

    private static Path copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        for (Path file : files(from)) {
            Files.copy(file, to.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
        return to;
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
