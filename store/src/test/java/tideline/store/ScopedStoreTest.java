package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.range.RangeSet;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotRanges;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.api.StoreScope;
import tideline.store.api.View;
import tideline.store.snapshot.ChunkFrame;
import tideline.store.snapshot.RowSource;

class ScopedStoreTest {
    private static final RangeSet B = ranges("things/b");
    private static final RangeSet B_TO_D = ranges("things/b..d");
    private static final byte[] FIRST_KEY = {};

    private final Random random = new Random(1);
    private TestDepot preparing;
    private TestReplica depot;
    private TestReplica train;

    @BeforeEach
    void open(@TempDir Path root) {
        preparing = new TestDepot(root.resolve("depot"), 4 << 10, 20 << 10);
        depot = preparing.replica;
        train = new TestReplica("train", root.resolve("train"), TestReplica.SMALL_PAGES);
        overwriteAll(20);
    }

    @AfterEach
    void close() {
        preparing.close();
        train.close();
    }

    @Test
    void anEmptyStoreHoldsAnyScopeAtOnceAndDropsTheWritesOutsideIt() {
        scopeAndFill(B);
        train.write(List.of(put("a-own", "n", "1")), 0);
        requireJust(B);
        train.crash();
        requireJust(B);
    }

    @Test
    void aSnapshotOfRangesHasNoKeyFromOutsideThem() {
        train.store.rescope(B, ClockMap.EMPTY);
        List<SnapshotChunk> chunks = snapshot(SnapshotRanges.of(B), FIRST_KEY);
        install(chunks);
        requireJust(B);
        assertEquals(visibleIn(depot, B), contentsOf(chunks));
    }

    @Test
    void aPreparedSnapshotIsCutToTheRangesAndIsTheSameEachTimeItIsRead() {
        RangeSet ranges = ranges("things/a07", "things/b13..d21", "things/e3");
        train.store.rescope(ranges, ClockMap.EMPTY);
        for (int step = 0; step < 4; step++) {
            overwriteAll(20);
            preparing.step();
        }
        try (PreparedSnapshot cut = depot.store.preparedSnapshot(ClockMap.EMPTY, FIRST_KEY, ranges)) {
            List<SnapshotChunk> chunks = TestDepot.chunksOf(cut);
            for (int number = chunks.size() - 1; number >= 0; number--) {
                assertTrue(Arrays.equals(
                        chunks.get(number).bytes(), cut.read(number).bytes()));
            }
            install(chunks);
            assertEquals(visibleIn(depot, ranges), contentsOf(chunks));
        }
        requireJust(ranges);
    }

    @Test
    void aSnapshotThatLacksSomeOfTheStoresRangesIsRefusedRatherThanReadAsDeletions() {
        scopeAndFill(B_TO_D);
        deleteAndReclaim("b01");
        List<Merged> before = TestReplica.export(train.store);
        assertThrows(MalformedException.class, () -> install(snapshot(SnapshotRanges.of(B), FIRST_KEY)));
        assertEquals(before, TestReplica.export(train.store));
    }

    @Test
    void aCoverBelowTheReclaimedMapLosesTheRecordsThatWereDeleted() {
        scopeAndFill(B_TO_D);
        deleteAndReclaim("b00", "c07", "d39");
        install(snapshot(SnapshotRanges.of(B_TO_D), FIRST_KEY));
        requireJust(B_TO_D);
    }

    @Test
    void narrowingDeletesTheOtherRowsForGoodAndFreesTheirDisk() {
        overwriteAll(20_000);
        depot.write(List.of(put("a-large", "text", text(600_000))), 0);
        scopeAndFill(RangeSet.ALL);
        train.store.flush();
        long fullBytes = FileTrees.sizeBytes(train.folder);
        train.store.rescope(B, ClockMap.EMPTY);
        requireJust(B);
        train.store.sweep();
        train.crash();
        requireJust(B);
        assertTrue(FileTrees.sizeBytes(train.folder) < fullBytes / 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wideningKeepsOwnWritesThatTheSnapshotLacks(boolean isBelowReclaimedMap) {
        scopeAndFill(B);
        train.store.rescope(B_TO_D, ClockMap.EMPTY);
        depot.receive(train.write(List.of(put("c-gone", "n", "1")), 0), train.lineage);
        overwriteAll(20);
        if (isBelowReclaimedMap) {
            deleteAndReclaim("b01", "c01", "c-gone");
        }
        List<Write> later = train.write(List.of(put("c-later", "n", "1")), 0);
        train.crash();
        assertEquals(B, train.store.scope().held());
        install(snapshot(new SnapshotRanges(B_TO_D, B), FIRST_KEY));
        depot.receive(later, train.lineage);
        train.crash();
        requireJust(B_TO_D);
    }

    @Test
    void aSnapshotThatLacksAWriteWhichTheStoreDroppedDoesNotEndTheWidening() {
        scopeAndFill(B);
        List<Write> dropped = train.write(List.of(put("c-dropped", "n", "1")), 0);
        train.store.rescope(B_TO_D, ClockMap.EMPTY);
        install(snapshot(new SnapshotRanges(B_TO_D, B), FIRST_KEY));
        assertEquals(B, train.store.scope().held());

        depot.receive(dropped, train.lineage);
        install(snapshot(SnapshotRanges.of(B_TO_D), FIRST_KEY));
        assertEquals(B, train.store.scope().held());
        install(snapshot(new SnapshotRanges(B_TO_D, B), FIRST_KEY));
        requireJust(B_TO_D);
    }

    @Test
    void aStoreThatBecomesFullKnowsWhichTombstonesItsNewRangesLack() {
        deleteAndReclaim("c01");
        scopeAndFill(B);
        train.store.rescope(RangeSet.ALL, ClockMap.EMPTY);
        install(snapshot(new SnapshotRanges(RangeSet.ALL, B), FIRST_KEY));
        requireJust(RangeSet.ALL);
        assertEquals(depot.store.reclaimed(), train.store.reclaimed());
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aStoreThatHasJustBeenNarrowedCanBeCutIntoSmallRanges() {
        scopeAndFill(B_TO_D);
        try (View _ = train.store.lastingView()) {
            train.store.rescope(B, ClockMap.EMPTY);
            try (RowSource rows = train.store.rows()) {
                assertTrue(rows.ranges(100).size() < 1_000);
            }
        }
    }

    private static RangeSet ranges(String... texts) {
        return RangeSet.parse(List.of(texts));
    }

    private void scopeAndFill(RangeSet ranges) {
        train.store.rescope(ranges, ClockMap.EMPTY);
        train.receive(train.missingFrom(depot), depot.lineage);
    }

    private void overwriteAll(int valueBytes) {
        for (char line = 'a'; line <= 'e'; line++) {
            String prefix = String.valueOf(line);
            depot.write(
                    IntStream.range(0, 40)
                            .mapToObj(n -> put("%s%02d".formatted(prefix, n), "text", text(valueBytes)))
                            .toList(),
                    0);
        }
    }

    private String text(int length) {
        return '"' + new String(random.ints(length, 'a', 'z').toArray(), 0, length) + '"';
    }

    private void deleteAndReclaim(String... ids) {
        depot.write(
                Stream.of(ids)
                        .map(id -> new Edit(Op.DELETE, Merge.KEEP, key(id), List.of(), List.of()))
                        .toList(),
                0);
        depot.store.reclaim(depot.store.applied());
        depot.store.sweep();
    }

    private List<SnapshotChunk> snapshot(SnapshotRanges ranges, byte[] fromKey) {
        try (SnapshotReader reader =
                depot.store.readSnapshot(new SnapshotRequest(train.store.applied(), fromKey, ClockMap.EMPTY, ranges))) {
            return Stream.generate(reader::nextChunk)
                    .takeWhile(Objects::nonNull)
                    .toList();
        }
    }

    private void install(List<SnapshotChunk> chunks) {
        install(chunks, train);
    }

    private void install(List<SnapshotChunk> chunks, TestReplica into) {
        try (SnapshotInstaller installer = into.store.stageSnapshot()) {
            installer.begin(depot.store.applied());
            TestReplica.stage(chunks, installer);
            installer.install(depot.store.applied());
        }
    }

    /** All that a receiver could read from the chunks, if it took no notice of their ranges. */
    private List<Merged> contentsOf(List<SnapshotChunk> chunks) {
        List<SnapshotChunk> unmarked = new ArrayList<>();
        for (SnapshotChunk chunk : chunks) {
            ChunkFrame frame = ChunkFrame.parse(chunk.bytes());
            if (frame.kind() != ChunkFrame.Kind.RANGES) {
                unmarked.add(new SnapshotChunk(
                        new ChunkFrame(frame.kind(), 0, unmarked.size(), frame.payload()).toBytes(), null));
            }
        }
        try (var full = new TestReplica("full", train.folder.resolveSibling("full"), TestReplica.ORDINARY)) {
            install(unmarked, full);
            return TestReplica.export(full.store);
        }
    }

    private static List<Merged> visibleIn(TestReplica replica, RangeSet ranges) {
        return TestReplica.export(replica.store).stream()
                .filter(record -> ranges.contains(record.key()))
                .toList();
    }

    private void requireJust(RangeSet ranges) {
        assertEquals(StoreScope.of(ranges), train.store.scope());
        assertFalse(visibleIn(depot, ranges).isEmpty());
        assertEquals(visibleIn(depot, ranges), TestReplica.export(train.store));
    }
}
