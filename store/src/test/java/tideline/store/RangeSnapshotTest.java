package tideline.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;

class RangeSnapshotTest {
    private static final Scope SCOPE = Scope.parse(List.of("things/r10..r12", "things/r30"));
    private static final byte[] FIRST_KEY = {};

    private final Random random = new Random(1);
    private TestDepot depot;
    private TestReplica train;

    @BeforeEach
    void open(@TempDir Path root) {
        depot = new TestDepot(root.resolve("depot"), 4 << 10, 20 << 10);
        train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY);
        overwriteAndStep(4);
    }

    @AfterEach
    void close() {
        depot.close();
        train.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aScopedStoreIsSentOnlyItsRangesAndThenOnlyTheirChanges(boolean isPrepared) {
        train.store.restrictTo(SCOPE);
        for (int round = 0; round < 2; round++) {
            overwriteAndStep(3);
            List<SnapshotChunk> chunks = chunksOf(SCOPE.stored(), FIRST_KEY, isPrepared);
            assertTrue(sizeOf(chunks) < sizeOf(chunksOf(RangeSet.ALL, FIRST_KEY, isPrepared)) / 4);

            install(chunks);

            assertTrainHasItsScope();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransferGoesOnFromEveryKeyThatItReaches(boolean isPrepared) {
        train.store.restrictTo(SCOPE);
        int legs = 0;
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            for (byte[] fromKey = FIRST_KEY; fromKey != null; legs++) {
                List<SnapshotChunk> chunks = chunksOf(SCOPE.stored(), fromKey, isPrepared);
                installer.begin(depot.replica.store.applied());
                fromKey = null;
                for (int number = 0; number < chunks.size() && fromKey == null; number++) {
                    TestReplica.stage(chunks.subList(number, number + 1), installer);
                    fromKey = chunks.get(number).completeBefore();
                }
            }
            installer.install(depot.replica.store.applied());
        }
        assertTrue(legs > 2);
        assertTrainHasItsScope();
    }

    @Test
    void pagesThatAreCutAheadGiveTheSameChunks() {
        try (PreparedSnapshot prepared =
                depot.replica.store.preparedSnapshot(ClockMap.EMPTY, FIRST_KEY, SCOPE.stored())) {
            List<SnapshotChunk> plain = TestDepot.chunksOf(prepared);
            List<Runnable> first = prepared.workAfter(0, 2);
            assertEquals(2, first.size());
            assertEquals(List.of(), prepared.workAfter(0, 2));
            first.getFirst().run();

            for (int number = 0; number < plain.size(); number++) {
                prepared.workAfter(number, 2).forEach(Runnable::run);
                assertArrayEquals(
                        plain.get(number).bytes(), prepared.read(number).bytes());
            }
        }
    }

    @Test
    void aRecordWhoseTombstoneWasReclaimedIsRemovedByTheWholeRanges() {
        train.store.restrictTo(SCOPE);
        install(chunksOf(SCOPE.stored(), FIRST_KEY, false));
        int before = TestReplica.export(train.store).size();
        depot.replica.write(List.of(new Edit(Op.DELETE, Merge.KEEP, TestReplica.key("r115"), List.of(), List.of())), 0);
        depot.replica.store.reclaim(depot.replica.store.applied());

        install(chunksOf(SCOPE.stored(), FIRST_KEY, false));

        assertEquals(before - 1, TestReplica.export(train.store).size());
        assertTrainHasItsScope();
    }

    @Test
    void aStoreThatKeepsMoreRefusesItAlthoughAllRecordsWereAskedFor(@TempDir Path root) {
        train.store.restrictTo(SCOPE);
        install(chunksOf(SCOPE.stored(), FIRST_KEY, false));

        try (var full = new TestReplica("full", root, TestReplica.ORDINARY)) {
            assertThrows(MalformedException.class, () -> full.installFrom(train, ClockMap.EMPTY));
            assertEquals(ClockMap.EMPTY, full.store.applied());
        }
    }

    private void assertTrainHasItsScope() {
        assertEquals(depot.replica.store.applied(), train.store.applied());
        assertEquals(
                TestReplica.export(depot.replica.store).stream()
                        .filter(record -> SCOPE.contains(record.key()))
                        .toList(),
                TestReplica.export(train.store));
    }

    private List<SnapshotChunk> chunksOf(RangeSet ranges, byte[] fromKey, boolean isPrepared) {
        ClockMap base = train.store.applied();
        if (isPrepared) {
            try (PreparedSnapshot prepared = depot.replica.store.preparedSnapshot(base, fromKey, ranges)) {
                return TestDepot.chunksOf(prepared);
            }
        }
        try (SnapshotReader reader =
                depot.replica.store.readSnapshot(new SnapshotRequest(base, fromKey, ClockMap.EMPTY, ranges))) {
            return Stream.generate(reader::nextChunk)
                    .takeWhile(Objects::nonNull)
                    .toList();
        }
    }

    private void install(List<SnapshotChunk> chunks) {
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            installer.begin(depot.replica.store.applied());
            TestReplica.stage(chunks, installer);
            installer.install(depot.replica.store.applied());
        }
    }

    private static long sizeOf(List<SnapshotChunk> chunks) {
        return chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
    }

    private void overwriteAndStep(int times) {
        for (int step = 0; step < times; step++) {
            depot.replica.write(
                    IntStream.range(100, 500)
                            .mapToObj(id -> TestReplica.put("r" + id, "noise", noise()))
                            .toList(),
                    0);
            depot.step();
        }
    }

    private String noise() {
        return random.longs(30).mapToObj(Long::toHexString).collect(Collectors.joining("", "\"", "\""));
    }
}
