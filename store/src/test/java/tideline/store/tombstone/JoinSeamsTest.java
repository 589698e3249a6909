package tideline.store.tombstone;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static tideline.store.TestReplica.export;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.store.TestDepot;
import tideline.store.TestReplica;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.View;
import tideline.store.memtable.MemtableBudget;
import tideline.store.memtable.MemtableSet;
import tideline.store.row.RowKeys;

/** Where the join of a whole snapshot meets the sweeper, and what an earlier snapshot left staged. */
class JoinSeamsTest {
    @Test
    void aJoinThatLandsWhileALargeRecordIsSweptStillDeletesIt(@TempDir Path root) throws Exception {
        try (TestReplica depot = new TestReplica("depot", root.resolve("depot"), TestReplica.ORDINARY);
                TestReplica train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY)) {
            depot.write(List.of(put("large", "photo", '"' + "x".repeat(280_000) + '"')), 0);
            depot.write(List.of(patchOfManyFields("1")), 0);
            depot.write(List.of(patchOfManyFields(null)), 0);
            train.installFrom(depot, ClockMap.EMPTY);
            CachedCausalContext swept =
                    new CachedCausalContext(new CausalContext(train.lineage, train.store.applied()));
            depot.write(List.of(delete("large")), 0);
            reclaimAll(depot);

            // The train's sweep reads the record, and then waits for its turn to ingest behind the install.
            OverflowCompactor overflows = field(train.store, "overflows", OverflowCompactor.class);
            ReentrantLock ingesting =
                    field(field(train.store, "memtables", MemtableSet.class), "ingesting", ReentrantLock.class);
            Thread sweep = new Thread(() -> overflows.reclaim(RowKeys.of(key("large")), swept, train.lineage));
            ingesting.lock();
            try {
                sweep.start();
                while (!ingesting.hasQueuedThread(sweep) && sweep.isAlive()) {
                    LockSupport.parkNanos(1_000_000);
                }
                train.installFrom(depot, train.store.applied());
                assertEquals(0, export(train.store).size());
            } finally {
                ingesting.unlock();
            }
            sweep.join();
            assertEquals(0, export(train.store).size(), "the deleted record is back");
        }
    }

    @Test
    void halfAShardBringsNothingBackWhenTheTransferGoesOnWhole(@TempDir Path root) {
        Random random = new Random(1);
        // 20 KB of pages make a file here. With the shipped heap on four cores it takes 20 MB, and on sixteen 6 MB.
        MemtableBudget small = new MemtableBudget(1 << 30, 80 << 10, 100);
        try (TestDepot depot = new TestDepot(root.resolve("depot"), 8 << 10, 1 << 30);
                TestReplica train = new TestReplica("train", root.resolve("train"), small)) {
            depot.replica.write(noisy("z", 2_500, random), 0);
            depot.step();
            train.installFrom(depot.replica, ClockMap.EMPTY);
            depot.replica.write(List.of(put("a-defect", "open", "true")), 0);
            depot.replica.write(noisy("b", 100, random), 0);
            depot.step();
            depot.replica.write(List.of(delete("a-defect")), 0);
            // Makes another shard the one that is read again.
            depot.replica.write(noisy("zz", 2_000, random), 0);
            depot.step();

            try (PreparedSnapshot prepared = depot.prepared(train.store.applied());
                    SnapshotInstaller installer = train.store.stageSnapshot()) {
                assertNotNull(prepared);
                List<SnapshotChunk> firstShard = TestDepot.chunksOf(prepared).stream()
                        .takeWhile(chunk -> chunk.completeBefore() == null)
                        .toList();
                installer.begin(prepared.map());
                TestReplica.stage(firstShard.subList(0, firstShard.size() * 2 / 3), installer);

                reclaimAll(depot.replica);
                // Both snapshots have one map, so no tail is needed.
                assertEquals(prepared.map(), depot.replica.store.applied());
                installer.begin(prepared.map());
                TestReplica.stage(depot.replica.snapshot(train.store.applied(), new byte[0]), installer);
                installer.install(prepared.map());
            }
            try (View view = train.store.view()) {
                assertEquals(null, view.get(key("a-defect")), "the deleted record is back");
            }
        }
    }

    @Test
    void noPartOfALongRowOutlivesItsSnapshot(@TempDir Path root) {
        try (TestReplica depot = new TestReplica("depot", root.resolve("depot"), TestReplica.SMALL_PAGES);
                TestReplica train = new TestReplica("train", root.resolve("train"), TestReplica.SMALL_PAGES)) {
            depot.write(List.of(put("a", "n", "1")), 0);
            for (int field = 0; field < 50; field++) {
                depot.write(
                        List.of(new Edit(
                                Op.PATCH, Merge.KEEP, key("long"), List.of(Field.of("f" + field, "1")), List.of())),
                        0);
            }
            List<SnapshotChunk> chunks = depot.snapshot(ClockMap.EMPTY, new byte[0]);
            try (SnapshotInstaller installer = train.store.stageSnapshot()) {
                installer.begin(depot.store.applied());
                TestReplica.stage(chunks.subList(0, chunks.size() - 3), installer);
                // Stands for a source that has nothing from there on.
                installer.begin(depot.store.applied());
                TestReplica.stage(depot.snapshot(ClockMap.EMPTY, RowKeys.after(key("long"))), installer);
                installer.install(depot.store.applied());
            }
            assertEquals(
                    List.of(key("a")),
                    export(train.store).stream().map(Merged::key).toList());
        }
    }

    @Test
    void aStagedFileThatRottedWhileTheReplicaWasDownIsMadeAgain(@TempDir Path root) throws IOException {
        try (TestReplica depot = new TestReplica("depot", root.resolve("depot"), TestReplica.ORDINARY);
                TestReplica train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY)) {
            depot.write(noisy("r", 100, new Random(1)), 0);
            List<SnapshotChunk> chunks = depot.snapshot(ClockMap.EMPTY, new byte[0]);
            try (SnapshotInstaller installer = train.store.stageSnapshot()) {
                installer.begin(depot.store.applied());
                TestReplica.stage(chunks, installer);
            }
            try (Stream<Path> cached = Files.list(train.folder.resolve("incoming"))) {
                Path file = cached.findFirst().orElseThrow();
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
            try (SnapshotInstaller installer = train.store.stageSnapshot()) {
                installer.begin(depot.store.applied());
                TestReplica.stage(chunks, installer);
                installer.install(depot.store.applied());
            }
            assertEquals(export(depot.store), export(train.store));
        }
    }

    private static void reclaimAll(TestReplica replica) {
        replica.store.reclaim(replica.store.applied());
        replica.store.sweep();
    }

    private static List<Edit> noisy(String prefix, int count, Random random) {
        return IntStream.range(0, count)
                .mapToObj(i -> put(
                        "%s%05d".formatted(prefix, i),
                        "noise",
                        random.longs(120)
                                .mapToObj(n -> Long.toUnsignedString(n, 36))
                                .collect(Collectors.joining("", "\"", "\""))))
                .toList();
    }

    private static Edit patchOfManyFields(String json) {
        List<Field> fields = IntStream.range(1_000, 3_000)
                .mapToObj(i -> json == null ? Field.tombstone("f" + i) : Field.of("f" + i, json))
                .toList();
        return new Edit(Op.PATCH, Merge.KEEP, key("large"), fields, List.of());
    }

    private static Edit delete(String id) {
        return new Edit(Op.DELETE, Merge.KEEP, key(id), List.of(), List.of());
    }

    private static <T> T field(Object owner, String name, Class<T> type) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return type.cast(field.get(owner));
    }
}
