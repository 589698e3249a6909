package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.record.merge.RecordState;
import tideline.record.origin.WritePreparer;
import tideline.store.api.View;
import tideline.store.memtable.MemtableBudget;
import tideline.store.row.OperandList;
import tideline.store.row.RowKeys;
import tideline.store.row.SortedRun;
import tideline.store.row.WriteSorter;

class ContentionTest {
    private static final int WRITERS = 2_400;

    @TempDir
    Path root;

    @Test
    void aRecordThatEveryWriterKeepsChangingStopsGrowing() {
        Lineage fleet = new Lineage();
        IntStream.range(0, WRITERS).forEach(writer -> fleet.add(new Clock(writer, "w" + writer, List.of())));
        try (TestReplica depot = new TestReplica("depot", root, TestReplica.ORDINARY)) {
            RecordState shown = RecordState.EMPTY;
            List<Integer> sizes = new ArrayList<>();
            for (int round = 1; round <= 10; round++) {
                List<Write> writes = new ArrayList<>();
                for (int writer = 0; writer < WRITERS; writer++) {
                    RecordState held = shown;
                    writes.addAll(new WritePreparer(_ -> held)
                            .prepare(
                                    List.of(put("hot", "n", "" + round)),
                                    new Tag(writer, round),
                                    round * WRITERS + writer,
                                    0));
                    shown = RecordState.of(writes.getLast());
                }
                depot.receive(writes, fleet);
                depot.store.flush();
                sizes.add(depot.snapshot(ClockMap.EMPTY).stream()
                        .mapToInt(chunk -> chunk.length)
                        .sum());
            }
            assertEquals(List.of(shown.visible(key("hot"))), TestReplica.export(depot.store));
            assertTrue(sizes.getLast() < sizes.get(1) * 1.05, sizes::toString);
        }
    }

    /** The flush of the second batch writes the record whole, and must not hide what the first left on the disk. */
    @Test
    void aContendedRecordKeepsWhatEarlierFlushesHeldOfIt() {
        Lineage fleet = new Lineage();
        List<Write> writes = new ArrayList<>();
        for (int writer = 0; writer < 400; writer++) {
            fleet.add(new Clock(writer, "w" + writer, List.of()));
            writes.addAll(firstWriteOf(writer, fleet));
        }
        try (TestReplica depot = new TestReplica("depot", root, TestReplica.ORDINARY)) {
            for (List<Write> batch :
                    List.of(writes.subList(0, 10), writes.subList(10, 390), writes.subList(390, 400))) {
                depot.receive(batch, fleet);
                depot.store.flush();
            }
            assertEquals(
                    399, TestReplica.export(depot.store).getFirst().conflicts().size());
        }
    }

    @Test
    void everyWritersConcurrentValueSurvivesUntilOneDeleteRemovesThemAll() {
        Lineage fleet = new Lineage();
        List<Write> writes = new ArrayList<>();
        for (int writer = 0; writer < WRITERS; writer++) {
            fleet.add(new Clock(writer, "w" + writer, List.of()));
            writes.addAll(firstWriteOf(writer, fleet));
        }
        try (TestReplica depot = new TestReplica("depot", root.resolve("depot"), TestReplica.ORDINARY);
                TestReplica train = new TestReplica("train", root.resolve("train"), TestReplica.ORDINARY)) {
            depot.receive(writes, fleet);
            train.installFrom(depot, ClockMap.EMPTY);
            assertEquals(
                    WRITERS - 1,
                    TestReplica.export(train.store).getFirst().conflicts().size());
            depot.write(List.of(new Edit(Op.DELETE, Merge.KEEP, key("hot"), List.of(), List.of())), 0);
            train.installFrom(depot, train.store.applied());
            assertEquals(List.of(), TestReplica.export(train.store));
        }
    }

    @Test
    void aLargeRecordThatIsWrittenOverAndOverIsNotCopiedWholeAndKeepsItsOtherFields() {
        try (TestReplica replica = new TestReplica("ann", root, TestReplica.SMALL_PAGES)) {
            List<Field> last = List.of();
            for (int round = 0; round < 25; round++) {
                last = List.of(Field.of("large", (round + 1) + "0".repeat(1 << 20)), Field.of("round" + round, "1"));
                replica.write(List.of(new Edit(Op.PATCH, Merge.LATEST, key("r"), last, List.of())), 0);
            }
            OperandList operands = new OperandList();
            SortedRun.appendStates(
                    replica.log.stream()
                            .map(write -> WriteSorter.writes(List.of(write)))
                            .toList(),
                    RowKeys.of(key("r")),
                    operands);
            ByteWriter copied = new ByteWriter();
            operands.appendTo(copied);
            assertTrue(copied.size() < 12 << 20, copied.size() + " bytes were copied");
            Merged record = TestReplica.export(replica.store).getFirst();
            assertTrue(record.equals(operands.toRecord().visible(key("r"))));
            assertTrue(record.body().size() == 26 && record.body().containsAll(last));
            replica.store.flush();
            assertTrue(List.of(record).equals(TestReplica.export(replica.store)));
        }
    }

    /** Each write makes one new record, so a view's map says exactly how many it must show. */
    @Test
    void localWritesRemoteWritesAndFlushesRaceAndEveryViewMatchesItsMap() {
        try (TestReplica depot = new TestReplica("depot", root.resolve("depot"), TestReplica.ORDINARY);
                TestReplica train =
                        new TestReplica("train", root.resolve("train"), new MemtableBudget(4 << 10, 16 << 10, 100))) {
            List<Write> remote = depot.write(
                    IntStream.range(0, 2_000)
                            .mapToObj(i -> put("remote" + i, "n", "1"))
                            .toList(),
                    0);
            train.lineage.add(depot.lineage.get(0));
            CompletableFuture<Void> writers = CompletableFuture.allOf(
                    onItsOwnThread(() -> IntStream.range(0, 2_000)
                            .forEach(i -> train.write(List.of(put("local" + i, "n", "1")), 0))),
                    onItsOwnThread(() -> IntStream.range(0, 200)
                            .forEach(i -> train.store.apply(
                                    Blocks.encode(remote.subList(10 * i, 10 * i + 10), depot.lineage)))));
            while (!writers.isDone()) {
                try (View view = train.store.view()) {
                    List<Merged> shown = TestReplica.records(view.all(null));
                    assertEquals(
                            view.applied().heads().stream().mapToLong(Tag::tick).sum(), shown.size());
                }
            }
            writers.join();
            assertEquals(4_000, TestReplica.export(train.store).size());
            train.store.close();
            train.store = RocksStore.open(train.folder, train.lineage);
            long flushed =
                    train.store.flushed().heads().stream().mapToLong(Tag::tick).sum();
            assertTrue(flushed > 0);
            assertEquals(flushed, TestReplica.export(train.store).size());
        }
    }

    private static CompletableFuture<Void> onItsOwnThread(Runnable work) {
        return CompletableFuture.runAsync(work, task -> Thread.ofPlatform().start(task));
    }

    private static List<Write> firstWriteOf(int writer, Lineage fleet) {
        return new WritePreparer(_ -> RecordState.EMPTY)
                .prepare(List.of(put("hot", "n", "" + writer)), new Tag(writer, 1), 0, writer);
    }
}
