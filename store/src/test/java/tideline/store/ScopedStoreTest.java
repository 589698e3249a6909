package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.range.Scope;

class ScopedStoreTest {
    private static final Scope B_TO_C = Scope.parse(List.of("things/b..c"));

    private TestReplica depot;
    private TestReplica train;

    @BeforeEach
    void open(@TempDir Path root) {
        depot = new TestReplica("depot", root.resolve("depot"), TestReplica.SMALL_PAGES);
        train = new TestReplica("train", root.resolve("train"), TestReplica.SMALL_PAGES);
        train.store.restrictTo(B_TO_C);
        depot.write(
                Stream.of("a1", "b1", "c9", "d1").map(id -> put(id, "n", "1")).toList(), 0);
        var index = new Key(Key.INDEXES, "things/n");
        depot.write(List.of(new Edit(Op.PUT, Merge.LATEST, index, List.of(Field.of("n", "1")), List.of())), 0);
    }

    @AfterEach
    void close() {
        depot.close();
        train.close();
    }

    @Test
    void peersWritesOutsideTheScopeOnlyAdvanceTheMap() {
        train.receive(train.missingFrom(depot), depot.lineage);
        assertHoldsItsPart();
    }

    @Test
    void aSnapshotIsCutToTheScope() {
        train.installFrom(depot, ClockMap.EMPTY);
        assertHoldsItsPart();
    }

    @Test
    void theScopeOutlivesACrashBeforeAnyFlushAndAReclaim() {
        train.receive(train.missingFrom(depot), depot.lineage);
        train.crash();
        train.store.reclaim(train.store.applied());
        train.crash();
        assertHoldsItsPart();
    }

    @Test
    void ownWritesOutsideTheScopeAreNotKeptAndReplaceNothing() {
        train.receive(train.missingFrom(depot), depot.lineage);
        for (int round = 0; round < 4; round++) {
            List<Write> writes = train.write(List.of(put("a1", "f" + round, "2")), 0);
            assertEquals(List.of(), writes.getFirst().replaces());
            depot.receive(writes, train.lineage);
        }
        assertHoldsItsPart();
    }

    @Test
    void aStoreWithWritesCannotBeGivenMoreRanges() {
        train.installFrom(depot, ClockMap.EMPTY);
        train.store.close();
        train.store = new RocksStore(train.folder, train.lineage, TestReplica.SMALL_PAGES);
        assertThrows(IllegalStateException.class, () -> train.store.restrictTo(Scope.ALL));
        assertHoldsItsPart();
    }

    @Test
    void narrowingDeletesTheOtherRecordsForGoodAndFreesTheirDisk() {
        var random = new Random(1);
        // The last is large enough for an overflow.
        for (int bytes : new int[] {50_000, 2_000_000}) {
            for (int i = 0; i < 4_000_000 / bytes; i++) {
                byte[] noise = new byte[bytes];
                random.nextBytes(noise);
                String json = '"' + Base64.getEncoder().encodeToString(noise) + '"';
                depot.write(List.of(put("e" + bytes + "-" + i, "text", json)), 0);
            }
        }
        depot.store.flush();
        depot.store.close();
        depot.store = new RocksStore(depot.folder, depot.lineage, TestReplica.SMALL_PAGES);
        long fullBytes = FileTrees.sizeBytes(depot.folder);

        depot.store.restrictTo(B_TO_C);
        depot.store.sweep();
        depot.crash();

        train.installFrom(depot, ClockMap.EMPTY);
        assertHoldsItsPart();
        assertEquals(TestReplica.export(train.store), TestReplica.export(depot.store));
        assertTrue(FileTrees.sizeBytes(depot.folder) < fullBytes / 4);
    }

    private void assertHoldsItsPart() {
        assertEquals(B_TO_C, train.store.scope());
        assertEquals(depot.store.applied(), train.store.applied());
        assertEquals(
                List.of("b1", "c9", "things/n"),
                TestReplica.export(train.store).stream()
                        .map(record -> record.key().id())
                        .toList());
    }
}
