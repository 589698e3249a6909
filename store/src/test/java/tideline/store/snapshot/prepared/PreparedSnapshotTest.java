package tideline.store.snapshot.prepared;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.store.RocksStore;
import tideline.store.TestDepot;
import tideline.store.TestReplica;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotInstaller;

class PreparedSnapshotTest {
    private static final int RECORDS = 400;

    private final Random random = new Random(1);
    private TestDepot depot;
    private TestReplica train;

    @BeforeEach
    void open(@TempDir Path root) {
        depot = new TestDepot(root.resolve("depot"), 1 << 20, 100 << 10);
        train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY);
    }

    @AfterEach
    void close() {
        depot.close();
        train.close();
    }

    @Test
    void everyGapCostsLittleMoreThanASnapshotTrimmedForItAndTheFilesDoNotGrow() {
        List<ClockMap> departures = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            departures.add(depot.replica.store.applied());
            overwriteAndStep(1);
        }
        for (int gap : List.of(1, 2, 5, 11, 19, 30, 40)) {
            ClockMap base = departures.get(departures.size() - gap);
            long trimmedBytes = depot.replica.snapshot(base).stream()
                    .mapToLong(chunk -> chunk.length)
                    .sum();
            try (PreparedSnapshot snapshot = depot.prepared(base)) {
                assertEquals(
                        snapshot.sizeBytes(),
                        TestDepot.chunksOf(snapshot).stream()
                                .mapToLong(chunk -> chunk.bytes().length)
                                .sum());
                assertTrue(snapshot.sizeBytes() < 1.5 * trimmedBytes, snapshot.sizeBytes() + " for " + trimmedBytes);
            }
        }
        try (PreparedSnapshot all = depot.prepared(ClockMap.EMPTY)) {
            assertTrue(
                    files("").stream().mapToLong(file -> file.toFile().length()).sum() < 1.5 * all.sizeBytes());
        }
    }

    @Test
    void oneOldWriteThatATrainLacksCostsOnlyItsOwnBand(@TempDir Path root) {
        overwriteAndStep(1);
        try (TestReplica stranger = new TestReplica("stranger", root, TestReplica.ORDINARY)) {
            depot.replica.receive(stranger.write(List.of(TestReplica.put("old", "n", "1")), 0), stranger.lineage);
        }
        overwriteAndStep(10);
        train.receive(
                depot.replica.log.stream()
                        .filter(write -> !write.key().id().equals("old"))
                        .toList(),
                depot.replica.lineage);
        try (PreparedSnapshot one = depot.prepared(train.store.applied());
                PreparedSnapshot all = depot.prepared(ClockMap.EMPTY)) {
            assertTrue(one.sizeBytes() < all.sizeBytes() / 4);
        }
        requireTrainCatchesUp();
    }

    @Test
    void noSnapshotIsPreparedForATrainThatLeftTooLongAgoOrLacksNothingInIt() {
        overwriteAndStep(1);
        ClockMap departure = depot.replica.store.applied();
        overwrite();
        depot.stepAfter(TestDepot.RETENTION.multipliedBy(2));
        overwriteAndStep(12);
        assertNull(depot.prepared(ClockMap.EMPTY));
        assertNotNull(depot.prepared(departure));
        assertNull(depot.prepared(depot.replica.store.applied()));
    }

    @Test
    void aTransferGoesOnFromTheEndOfAnyShard() {
        overwriteAndStep(12);
        byte[] fromKey = {};
        int legs = 0;
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            for (; fromKey != null; legs++) {
                try (PreparedSnapshot snapshot =
                        depot.replica.store.preparedSnapshot(ClockMap.EMPTY, fromKey, RangeSet.ALL)) {
                    installer.begin(snapshot.map());
                    fromKey = null;
                    for (int number = 0; number < snapshot.chunks() && fromKey == null; number++) {
                        installer.add(snapshot.read(number).bytes());
                        fromKey = snapshot.read(number).completeBefore();
                    }
                }
            }
            installer.install(depot.replica.store.applied());
        }
        assertTrue(legs > 2);
        assertEquals(TestReplica.export(depot.replica.store), TestReplica.export(train.store));
    }

    @Test
    void anOpenSnapshotOutlivesItsShardsAndThenItsFilesGo() {
        overwriteAndStep(3);
        Set<Path> old = files("pages");
        try (PreparedSnapshot snapshot = depot.prepared(ClockMap.EMPTY)) {
            overwriteAndStep(12);
            depot.install(snapshot, train);
        }
        overwriteAndStep(1);
        assertFalse(old.removeAll(files("pages")));
        requireTrainCatchesUp();
    }

    @Test
    void aCrashBetweenStepsLosesNothingThatWasPrepared() {
        overwriteAndStep(8);
        Set<Path> before = files("pages");
        overwrite();
        depot.replica.store.flush();
        overwrite();
        depot.crash(() -> {});
        assertTrue(depot.sendTo(train));
        depot.step();
        before.retainAll(files("pages"));
        assertFalse(before.isEmpty());
        requireTrainCatchesUp();
    }

    @Test
    void aLostPageFailsOneTransferAndIsMadeAgainWithoutAnyNewWrite() throws IOException {
        overwriteAndStep(8);
        for (Path file : files("pages")) {
            Files.delete(file);
        }
        assertThrows(UncheckedIOException.class, () -> depot.sendTo(train));
        assertNull(depot.prepared(ClockMap.EMPTY));
        depot.step();
        requireTrainCatchesUp();
    }

    @Test
    void writesThatTheDepotGotByASnapshotAreNotPassedOver(@TempDir Path root) {
        overwriteAndStep(3);
        try (TestReplica other = new TestReplica("other", root, TestReplica.ORDINARY)) {
            other.write(List.of(TestReplica.put("by snapshot", "n", "1")), 0);
            depot.replica.installFrom(other, ClockMap.EMPTY);
        }
        assertNull(depot.prepared(ClockMap.EMPTY));
        overwriteAndStep(1);
        requireTrainCatchesUp();
    }

    @Test
    void writesThatWereAppliedByAVersionWhichPreparesNothingAreNotPassedOver() {
        overwriteAndStep(3);
        depot.crash(() -> {
            depot.replica.store = new RocksStore(depot.replica.folder, depot.replica.lineage, TestReplica.ORDINARY);
            overwrite();
            depot.replica.store.flush();
            depot.replica.store.close();
        });
        assertNull(depot.prepared(ClockMap.EMPTY));
        overwriteAndStep(1);
        requireTrainCatchesUp();
    }

    @Test
    void aRowThatIsTooLargeForTheSpoolIsReadFromTheStore() {
        overwriteAndStep(12);
        for (int i = 0; i < RECORDS; i += RECORDS / 4) {
            depot.replica.write(List.of(TestReplica.put("r" + i, "n", '"' + "x".repeat(600 << 10) + '"')), 0);
        }
        overwriteAndStep(1);
        requireTrainCatchesUp();
    }

    private void requireTrainCatchesUp() {
        assertTrue(depot.sendTo(train));
        assertEquals(TestReplica.export(depot.replica.store), TestReplica.export(train.store));
    }

    private void overwriteAndStep(int times) {
        for (int step = 0; step < times; step++) {
            overwrite();
            depot.step();
        }
    }

    /** A twentieth of the records, with values that will not compress. */
    private void overwrite() {
        depot.replica.write(
                IntStream.range(0, RECORDS / 20)
                        .mapToObj(_ -> new Edit(
                                Op.PATCH,
                                Merge.LATEST,
                                TestReplica.key("r" + random.nextInt(RECORDS)),
                                List.of(Field.of("noise", noise())),
                                List.of()))
                        .toList(),
                0);
    }

    private String noise() {
        return random.longs(200)
                .mapToObj(n -> Long.toUnsignedString(n, 36))
                .collect(Collectors.joining("", "\"", "\""));
    }

    private Set<Path> files(String subfolder) {
        try (Stream<Path> paths =
                Files.walk(depot.replica.folder.resolve("prepared").resolve(subfolder))) {
            return paths.filter(Files::isRegularFile).collect(Collectors.toCollection(HashSet::new));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
