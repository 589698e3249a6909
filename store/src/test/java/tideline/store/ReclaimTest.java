package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.export;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.store.api.RecordCursor;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.View;
import tideline.store.row.RowKeys;

class ReclaimTest {
    private Path root;
    private TestReplica depot;
    private TestReplica train;

    @BeforeEach
    void open(@TempDir Path folder) {
        root = folder;
        depot = new TestReplica("depot", root.resolve("depot"), TestReplica.ORDINARY);
        train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY);
    }

    @AfterEach
    void close() {
        depot.close();
        train.close();
    }

    @Test
    void aQueueLeavesNoRowsBehind() {
        depot.write(edits(5_000, i -> put("q" + i, "n", "1")), 0);
        depot.store.flush();
        depot.write(edits(5_000, i -> delete("q" + i)), 0);
        assertEquals(5_000, rowsOf(depot));

        reclaimAll(depot);
        depot.crash();
        assertEquals(0, rowsOf(depot));
        assertEquals(depot.store.applied(), depot.store.reclaimed());
    }

    /** As that of a disputed delete's copy does. */
    @Test
    void aTombstoneThatCameBeforeItsValueIsKeptUntilThatHasCome() {
        List<Write> value = depot.write(List.of(put("D1", "n", "1")), 0);
        try (var other = new TestReplica("other", root.resolve("other"), TestReplica.ORDINARY)) {
            other.receive(value, depot.lineage);
            train.receive(other.write(List.of(delete("D1")), 0), other.lineage);
        }
        reclaimAll(train);

        train.receive(value, depot.lineage);

        assertEquals(List.of(), export(train.store));
        reclaimAll(train);
        assertEquals(0, rowsOf(train));
    }

    @Test
    void aWriteThatIsFlushedDuringASweepSurvivesIt() {
        depot.write(edits(20_000, i -> put("r" + i, "n", "0")), 0);
        int written = 0;
        for (int round = 0; round < 3; round++) {
            depot.startClock(round);
            // Each replaces another clock's value, and so leaves a tombstone in its row.
            depot.write(edits(20_000, i -> patch("r" + i, Field.of("n", "1"))), 0);
            depot.store.reclaim(depot.store.applied());
            for (var sweep = CompletableFuture.runAsync(depot.store::sweep); !sweep.isDone(); ) {
                depot.write(List.of(patch("r0", Field.of("f" + written++, "1"))), 0);
                depot.store.flush();
            }
        }
        depot.crash();
        assertEquals(1 + written, export(depot.store).getFirst().body().size());
    }

    /** Whether the sweeper comes to them first, or the flush of the deletes has the overflows rewritten. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(60)
    void theSpaceOfDeletedLargeRecordsIsFreed(boolean isSwept) throws Exception {
        Random random = new Random();
        for (int field = 0; field < 30; field++) {
            String name = "f" + field;
            depot.write(edits(50, i -> patch("large" + i, Field.of(name, noise(random)))), 0);
        }
        depot.store.flush();
        assertTrue(tableBytesOf(depot) > 18_000_000);
        depot.write(edits(50, i -> delete("large" + i)), 0);
        if (isSwept) {
            reclaimAll(depot);
        }
        while (tableBytesOf(depot) > 3_000_000) {
            depot.store.flush();
            Thread.sleep(20);
        }
    }

    @Test
    void aReaderThatOutlastsASweepLeavesNoDeletedRowsInTheFiles() throws Exception {
        depot.write(edits(20_000, i -> put("q" + i, "n", "1")), 0);
        depot.store.flush();
        depot.write(edits(20_000, i -> delete("q" + i)), 0);
        try (View _ = depot.store.view()) {
            reclaimAll(depot);
        }
        depot.store.sweep();
        depot.crash();
        assertTrue(tableBytesOf(depot) < 20_000, tableBytesOf(depot) + " bytes");
    }

    @Test
    void aStaleSourceBringsNothingBack() {
        depot.write(List.of(put("r", "n", "1")), 0);
        train.installFrom(depot, ClockMap.EMPTY);
        depot.write(List.of(delete("r")), 0);
        reclaimAll(depot);

        depot.installFrom(train, ClockMap.EMPTY);
        assertEquals(List.of(), export(depot.store));
    }

    @Test
    void aStaleSecondPassBringsNothingBackThatTheFirstLeftOut() {
        depot.write(List.of(put("r", "n", "1")), 0);
        ClockMap staleMap = depot.store.applied();
        List<SnapshotChunk> stale = depot.snapshot(ClockMap.EMPTY, new byte[0]);
        depot.write(List.of(delete("r")), 0);
        reclaimAll(depot);

        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            installer.begin(depot.store.applied());
            TestReplica.stage(depot.snapshot(ClockMap.EMPTY, new byte[0]), installer);
            installer.begin(staleMap, depot.store.applied());
            TestReplica.stage(stale, installer);
            installer.install(depot.store.applied());
        }
        assertEquals(List.of(), export(train.store));
    }

    @Test
    void aReplicaThatJoinedAWholeSnapshotGivesNoTrimmedOneBelowIt() {
        try (TestReplica third = new TestReplica("third", root.resolve("third"), TestReplica.ORDINARY)) {
            depot.write(List.of(put("r", "n", "1")), 0);
            third.installFrom(depot, ClockMap.EMPTY);
            depot.write(List.of(delete("r")), 0);
            reclaimAll(depot);

            train.installFrom(depot, ClockMap.EMPTY);
            third.installFrom(train, third.store.applied());
            assertEquals(List.of(), export(third.store));
        }
    }

    @Test
    void aJoinThatIsCutOffAndGoesOnKeepsUnsentWritesAndLearnsEveryDelete() {
        Random random = new Random();
        depot.write(edits(1_200, i -> put("r%04d".formatted(i), "noise", noise(random))), 0);
        train.installFrom(depot, ClockMap.EMPTY);
        depot.write(edits(400, i -> delete("r%04d".formatted(3 * i))), 0);
        reclaimAll(depot);
        train.write(List.of(patch("r0003", Field.of("own", "1")), put("unsent", "n", "1")), 0);

        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            List<SnapshotChunk> all = depot.snapshot(train.store.applied(), new byte[0]);
            List<SnapshotChunk> some = all.subList(0, all.size() * 3 / 4);
            installer.begin(depot.store.applied());
            TestReplica.stage(some, installer);
            byte[] reached = some.reversed().stream()
                    .filter(chunk -> chunk.completeBefore() != null)
                    .findFirst()
                    .orElseThrow()
                    .completeBefore();
            installer.begin(depot.store.applied());
            TestReplica.stage(depot.snapshot(train.store.applied(), reached), installer);
            train.write(List.of(patch("r0006", Field.of("own", "2"))), 0);
            installer.install(depot.store.applied());
        }

        depot.receive(depot.missingFrom(train), train.lineage);
        assertEquals(803, export(train.store).size());
        assertTrue(export(depot.store).equals(export(train.store)));
        train.store.sweep();
        assertEquals(803, rowsOf(train));
    }

    /** The word that a snapshot has ended can be lost with the link, after its last chunk has arrived. */
    @Test
    void aJoinThatGoesOnAfterItsLastChunkRemovesNothingBeforeThatKey() {
        depot.write(List.of(put("a", "n", "1"), put("b", "n", "1"), put("c", "n", "1")), 0);
        train.installFrom(depot, ClockMap.EMPTY);
        depot.write(List.of(delete("c")), 0);
        reclaimAll(depot);

        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            for (byte[] fromKey : List.of(new byte[0], RowKeys.of(key("b")))) {
                installer.begin(depot.store.applied());
                TestReplica.stage(depot.snapshot(train.store.applied(), fromKey), installer);
            }
            installer.install(depot.store.applied());
        }
        assertEquals(export(depot.store), export(train.store));
    }

    @Test
    void aRecordOfManyPagesIsJoinedAndSwept() {
        Random random = new Random();
        depot.write(edits(800, i -> patch("wide", Field.of("f" + i, noise(random)))), 0);
        train.installFrom(depot, ClockMap.EMPTY);
        depot.write(edits(100, i -> patch("wide", Field.tombstone("f" + 8 * i))), 0);
        depot.write(edits(60_000, i -> patch("tombstones", Field.of("f" + i, "1"))), 0);
        depot.write(edits(59_999, i -> patch("tombstones", Field.tombstone("f" + (i + 1)))), 0);
        reclaimAll(depot);

        train.installFrom(depot, train.store.applied());
        try (View own = train.store.view();
                View theirs = depot.store.view()) {
            assertEquals(700, own.get(key("wide")).body().size());
            assertEquals(theirs.get(key("tombstones")), own.get(key("tombstones")));
            assertTrue(theirs.find(key("tombstones")) instanceof RecordState state && state.bytes().length < 100);
        }
    }

    private static void reclaimAll(TestReplica replica) {
        replica.store.reclaim(replica.store.applied());
        replica.store.sweep();
    }

    private static long tableBytesOf(TestReplica replica) throws IOException {
        try (Stream<Path> files = Files.list(replica.folder)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    /** Those of deleted records too. */
    private static int rowsOf(TestReplica replica) {
        int rows = 0;
        try (View view = replica.store.view();
                RecordCursor cursor = view.all(null)) {
            while (cursor.next()) {
                rows++;
            }
        }
        return rows;
    }

    private static List<Edit> edits(int count, IntFunction<Edit> edit) {
        return IntStream.range(0, count).mapToObj(edit).toList();
    }

    private static Edit patch(String id, Field field) {
        return new Edit(Op.PATCH, Merge.KEEP, key(id), List.of(field), List.of());
    }

    private static Edit delete(String id) {
        return new Edit(Op.DELETE, Merge.KEEP, key(id), List.of(), List.of());
    }

    /** About 13 KB that will not compress. */
    private static String noise(Random random) {
        return random.longs(1_000)
                .mapToObj(n -> Long.toUnsignedString(n, 36))
                .collect(Collectors.joining("", "\"", "\""));
    }
}
