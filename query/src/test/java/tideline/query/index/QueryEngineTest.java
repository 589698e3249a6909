package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.budget.DiskBudget;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.query.FieldPath;
import tideline.query.Query;
import tideline.query.QueryExecutor;
import tideline.query.ViewSource;
import tideline.query.index.IndexStatus.Phase;
import tideline.query.index.QueryEngine.IfBuilding;
import tideline.query.index.QueryEngine.Result;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.range.Scope;
import tideline.store.RocksStore;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.View;
import tideline.store.memtable.MemtableBudget;
import tideline.store.row.SortedRun;
import tideline.store.row.StoreListener;
import tideline.store.work.SystemHost;
import tideline.store.work.WorkerPool;
import tideline.testkit.MemoryDisk;

/** An index on a real store, large enough to need files, on a disk whose free space the test decides. */
@Timeout(120)
class QueryEngineTest {
    private static final int RECORDS = 40_000;
    private static final long PLENTY = 1L << 40;
    private static final Query LINE_SEVEN =
            Query.parse("{\"collection\":\"c\",\"selector\":{\"line\":7},\"count\":true}".getBytes(UTF_8));
    private static final Result<Long> BY_INDEX = new Result<>(RECORDS / 10L, "by-line");
    private static final Result<Long> BY_SCAN = new Result<>(RECORDS / 10L, null);

    private final Lineage lineage = new Lineage();
    private final AtomicLong freeBytes = new AtomicLong(PLENTY);
    private final DiskBudget disk = new DiskBudget(PLENTY, freeBytes::get);
    private BiConsumer<List<Write>, List<Block>> apply;
    private Log log;
    private RocksStore store;
    private QueryEngine engine;
    private long ticks;

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        engine.close();
        store.close();
    }

    @Nested
    class WithPeersWritesAndRealThreads extends EitherWay {
        @BeforeEach
        void start() {
            open(RocksStore.open(dir.resolve("store"), lineage), (_, blocks) -> store.apply(blocks));
        }

        @Test
        void aTombstoneThatCameBeforeItsValueStillRemovesIt() {
            define();
            ask();
            store.apply(earlyDelete());
            ask();
            assertOnlyTheOtherRecordIsAdded();
        }

        @Test
        void anEarlyTombstoneRemovesItsValueFromAnIndexThatWasBuiltInBetween() {
            store.apply(earlyDelete());
            define();
            ask();
            assertOnlyTheOtherRecordIsAdded();
        }

        @Test
        void anEarlyTombstoneRemovesItsValueAfterARestartInBetween() {
            define();
            ask();
            store.apply(earlyDelete());
            engine.close();
            // With no room, a build could not finish.
            freeBytes.set(0);
            engine = new QueryEngine(dir.resolve("indexes"), store, log, lineage, disk);
            assertOnlyTheOtherRecordIsAdded();
        }

        @Test
        void anEarlyTombstoneThatCameInASnapshotRemovesItsValue() {
            define();
            ask();
            freeBytes.set(0);
            install(earlyDelete());
            ask();
            assertOnlyTheOtherRecordIsAdded();
        }

        @Test
        void anEarlyTombstoneRemovesAValueThatComesInASnapshot() {
            define();
            ask();
            store.apply(earlyDelete());
            ask();
            freeBytes.set(0);
            install(latePuts());
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }

        private void assertOnlyTheOtherRecordIsAdded() {
            store.apply(latePuts());
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }

        /** Of the first of {@link #latePuts}, as the copy of a disputed write or a forged one can be. */
        private List<Block> earlyDelete() {
            lineage.add(new Clock(2, "early", List.of()));
            lineage.add(new Clock(3, "late", List.of()));
            var replaces = List.of(new Replaced(new Tag(3, 2), List.of(), true));
            var delete = new Write(new Tag(2, 1), 9, Op.DELETE, Merge.KEEP, new Key("c", "gone"), List.of(), replaces);
            List<Block> blocks = Blocks.encode(List.of(delete), lineage);
            log.append(blocks, 1);
            return blocks;
        }

        private List<Block> latePuts() {
            List<Field> seven = List.of(Field.of("line", "7"));
            return Blocks.encode(
                    List.of(
                            new Write(new Tag(3, 1), 1, Op.PUT, Merge.KEEP, new Key("c", "gone"), seven, List.of()),
                            new Write(new Tag(3, 2), 2, Op.PUT, Merge.KEEP, new Key("c", "other"), seven, List.of())),
                    lineage);
        }

        private void install(List<Block> blocks) {
            try (RocksStore source = RocksStore.open(dir.resolve("source"), lineage)) {
                source.apply(blocks);
                try (SnapshotReader reader = source.readSnapshot(ClockMap.EMPTY, new byte[0]);
                        SnapshotInstaller installer = store.stageSnapshot()) {
                    installer.begin(source.applied());
                    Stream.generate(reader::nextChunk)
                            .takeWhile(Objects::nonNull)
                            .forEach(chunk -> installer.add(chunk.bytes()));
                    installer.install(source.applied());
                }
            }
        }
    }

    @Nested
    class WithClientsWritesAndInlineWork extends EitherWay {
        private final Host host = new Host();

        @BeforeEach
        void start() {
            var budget = new MemtableBudget(48 << 20, 256 << 20, 4 << 20);
            open(
                    new RocksStore(dir.resolve("store"), lineage, budget, host),
                    (writes, blocks) -> store.applyLocal(
                            writes, blocks.stream().map(Block::ranges).toList()));
        }

        @Test
        void anIndexThatFallsTooFarBehindPausesSoThatNoQueryWaitsForIt() {
            reopenWith(4 << 20);
            define();
            ask();
            host.stopTime();
            assertEquals(BY_SCAN, askOvertakenBy(() -> writeMegabytes(4, "line")));
            assertEquals(List.of(Phase.PAUSED), phases());
        }

        @Test
        void writesToOtherFieldsDoNotPileUpDuringABuild() {
            reopenWith(4 << 20);
            List<Long> waitingRows = new CopyOnWriteArrayList<>();
            host.aroundIndexing = work -> {
                writeMegabytes(1, "note");
                work.run();
                engine.refreshIndexes().forEach(status -> waitingRows.add(status.waitingChanges()));
            };
            define();
            ask();
            assertEquals(Set.of(0L), Set.copyOf(waitingRows));
        }

        @Test
        void aReplayHoldsOneBatchOfWritesThatPackWell() {
            var saved = new CausalContext(lineage, store.applied());
            writeMegabytes(4, "line");
            List<Long> held = new ArrayList<>();
            Consumer<List<SortedRun>> note = runs ->
                    held.add(runs.stream().mapToLong(SortedRun::sizeBytes).sum());
            UnaryOperator<List<SortedRun>> sift = runs -> {
                note.accept(runs);
                return runs;
            };
            assertTrue(
                    new LogReplay(log, Scope.ALL, saved, log.extent().end(), host.newLock()).run(sift, 500_000, note));
            assertTrue(Collections.max(held) < 1_000_000, held::toString);
        }

        @Test
        void aReplayUnpacksBlocksOnlyInItsTurn() {
            var saved = new CausalContext(lineage, store.applied());
            writeMegabytes(1, "line");
            var turn = new ReentrantLock();
            Set<Boolean> hadTurn = new HashSet<>();
            UnaryOperator<List<SortedRun>> sift = runs -> {
                hadTurn.add(turn.isHeldByCurrentThread());
                return runs;
            };
            assertTrue(new LogReplay(log, Scope.ALL, saved, log.extent().end(), turn).run(sift, 500_000, _ -> {}));
            assertEquals(Set.of(true), hadTurn);
            assertFalse(turn.isLocked());
        }

        @Test
        void aQueryWaitsForAReplayBeforeItTakesAnything() {
            define();
            ask();
            engine.close();
            write(List.of(put("late", 7)));
            var waited = new CompletableFuture<Void>();
            host.beforeBackgroundWork = waited::join;
            engine = new QueryEngine(dir.resolve("indexes"), store, log, lineage, disk);

            engine.indexesFor(LINE_SEVEN).await(() -> waited.complete(null) || waited.isDone());
            assertFalse(waited.complete(null), "it did not wait");
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }
    }

    abstract class EitherWay {
        @Test
        void anIndexIsNotBuiltOnADiskThatIsNearlyFull() {
            freeBytes.set(100 << 20);
            define();
            assertEquals(BY_SCAN, ask());
            assertEquals(0, indexBytes());
        }

        @Test
        void anIndexGivesWayToAWriteAndIsBuiltAgainOnceThereIsRoom() throws Exception {
            define();
            assertEquals(BY_INDEX, ask());
            assertTrue(indexBytes() > 0);

            freeBytes.set(0);
            assertFalse(disk.makingRoom(() -> indexBytes() > 0, isFull -> isFull));
            assertEquals(Phase.PAUSED, engine.refreshIndexes().getFirst().phase());
            assertEquals(BY_SCAN, ask());

            freeBytes.set(PLENTY);
            while (engine.refreshIndexes().getFirst().phase() == Phase.PAUSED) {
                Thread.sleep(20);
            }
            assertEquals(BY_INDEX, ask());
        }

        @Test
        void anIndexGoesOnFromItsCheckpointAndTheLogWithoutABuild() {
            define();
            ask();
            engine.close();
            write(List.of(put("new", 7), put("7", 8), put("8", 7)));

            // With no room, a build could not finish.
            freeBytes.set(0);
            engine = new QueryEngine(dir.resolve("indexes"), store, log, lineage, disk);
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }

        @Test
        void aFileThatCannotBeReadCostsNoWrite() throws Exception {
            define();
            ask();
            engine.close();
            engine = new QueryEngine(dir.resolve("indexes"), store, log, lineage, disk);
            assertEquals(BY_INDEX, ask());
            // Only the optimising compiler, which the tests leave off, lets a mapped page's fault slip past a catch.
            assertFalse(Files.readString(Path.of("/proc/self/maps")).contains(dir.resolve("indexes") + "/"));
            assertTrue(indexBytes() > 0);
            for (File segment : segmentFiles().toList()) {
                Files.write(segment.toPath(), new byte[0]);
            }

            write(List.of(put("8", 7)));
            assertEquals(BY_SCAN.found() + 1, askOvertakenBy(() -> {}).found());
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }

        @Test
        void aDefinitionIsFoundBehindAnyNumberOfDroppedOnes() {
            write(IntStream.range(0, 10_000)
                    .mapToObj(i -> new Edit(
                            Op.DELETE, Merge.LATEST, IndexDefinition.keyOf("a", "i" + i), List.of(), List.of()))
                    .toList());
            define();
            assertEquals(BY_INDEX, ask());
        }

        @Test
        void anIndexThatIsDroppedAsAQueryBeginsDoesNotAnswerIt() {
            define();
            ask();
            var answer = askOvertakenBy(() -> {
                write(List.of(new Edit(
                        Op.DELETE, Merge.LATEST, IndexDefinition.keyOf("c", "by-line"), List.of(), List.of())));
                engine.refreshIndexes();
                write(List.of(put("new", 7)));
            });
            assertEquals(BY_SCAN.found() + 1, answer.found());
        }

        @Test
        void aNewIndexHasTheWriteThatWasUnderWayWhenItBegan() throws Exception {
            var isUnderWay = new Semaphore(0);
            var mayEnd = new Semaphore(0);
            store.listen(StoreListener.NONE);
            write(List.of(definition("by-line")));
            store.listen(new StoreListener() {
                @Override
                public void beforeWrites(Step step, List<SortedRun> runs) {
                    isUnderWay.release();
                    mayEnd.acquireUninterruptibly();
                }
            });
            Thread writer = Thread.ofPlatform().start(() -> write(List.of(put("new", 7))));
            isUnderWay.acquire();
            Thread definer = Thread.ofPlatform().start(engine::refreshIndexes);
            while (definer.getState() != Thread.State.BLOCKED) {
                Thread.sleep(1);
            }
            ask();
            mayEnd.release();
            writer.join();
            definer.join();
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }

        @Test
        void sixteenIndexesAreBuiltOnASmallHeap() throws Exception {
            reopenWith(4 << 20);
            write(IntStream.range(0, 16).mapToObj(i -> definition("i" + i)).toList());
            while (phases().contains(Phase.BUILDING)) {
                Thread.sleep(20);
            }
            assertEquals(Collections.nCopies(16, Phase.READY), phases());
        }

        @Test
        void aLargeArrayIsNotParsed() {
            byte[] array = ("[" + "1,".repeat(500_000) + "1]").getBytes(UTF_8);
            var values = new IndexedValues(List.of(new FieldPath(List.of("line"))));
            var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long before = threads.getCurrentThreadAllocatedBytes();
            values.keep(0, array, 0, array.length);
            assertTrue(threads.getCurrentThreadAllocatedBytes() - before < array.length);

            define();
            Field large = Field.of("line", new String(array, UTF_8).replace("1]", "7]"));
            write(List.of(new Edit(Op.PUT, Merge.KEEP, new Key("c", "large"), List.of(large), List.of())));
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }

        @Test
        void anIndexFollowsASnapshotThatGoesOnFromCachedFiles() {
            define();
            ask();
            lineage.add(new Clock(2, "source", List.of()));
            try (RocksStore source = RocksStore.open(dir.resolve("source"), lineage)) {
                source.apply(
                        Blocks.encode(source.prepare(List.of(put("new", 7)), "source", new Tag(2, 1), 1), lineage));
                List<byte[]> chunks = new ArrayList<>();
                try (SnapshotReader reader = source.readSnapshot(ClockMap.EMPTY, new byte[0])) {
                    Stream.generate(reader::nextChunk)
                            .takeWhile(Objects::nonNull)
                            .forEach(chunk -> chunks.add(chunk.bytes()));
                }
                // With no room, a build could not finish.
                freeBytes.set(0);
                for (boolean isInterrupted : List.of(true, false)) {
                    try (SnapshotInstaller installer = store.stageSnapshot()) {
                        installer.begin(source.applied());
                        chunks.forEach(installer::add);
                        if (!isInterrupted) {
                            installer.install(source.applied());
                        }
                    }
                }
            }
            assertEquals(new Result<>(BY_INDEX.found() + 1, "by-line"), ask());
        }
    }

    private void open(RocksStore opened, BiConsumer<List<Write>, List<Block>> applying) {
        store = opened;
        apply = applying;
        log = Log.open(new MemoryDisk(), lineage, LogLimits.of(Long.MAX_VALUE, Long.MAX_VALUE));
        lineage.add(new Clock(1, "depot", List.of()));
        engine = new QueryEngine(dir.resolve("indexes"), store, log, lineage, disk);
        write(IntStream.range(0, RECORDS).mapToObj(id -> put("" + id, id % 10)).toList());
    }

    private void reopenWith(long heapBytes) {
        engine.close();
        engine = new QueryEngine(dir.resolve("indexes"), store, log, lineage, disk, heapBytes);
    }

    private List<Phase> phases() {
        return engine.refreshIndexes().stream().map(IndexStatus::phase).toList();
    }

    private void define() {
        write(List.of(definition("by-line")));
        engine.refreshIndexes();
    }

    private static Edit definition(String name) {
        return IndexDefinition.toEdit(IndexDefinition.keyOf("c", name), "{\"fields\":[\"line\"]}".getBytes(UTF_8));
    }

    private void writeMegabytes(int megabytes, String field) {
        List<Field> tenth = List.of(Field.of(field, '"' + "x".repeat(100_000) + '"'));
        for (int i = 0; i < 10 * megabytes; i++) {
            write(List.of(new Edit(Op.PATCH, Merge.KEEP, new Key("c", "large-" + i), tenth, List.of())));
        }
    }

    private Result<Long> ask() {
        engine.indexesFor(LINE_SEVEN).await(() -> true);
        return askOvertakenBy(() -> {});
    }

    /** The work comes just before the query's first view is taken. */
    private Result<Long> askOvertakenBy(Runnable work) {
        var once = new FutureTask<>(work, true);
        var views = new Unpaced(() -> {
            once.run();
            assertTrue(once.resultNow());
            return store.view();
        });
        List<Result<Long>> answers = new ArrayList<>();
        engine.search(LINE_SEVEN, QueryExecutor::count, IfBuilding.SCAN, views, (result, _) -> answers.add(result));
        return answers.getFirst();
    }

    private synchronized void write(List<Edit> edits) {
        var writes = store.prepare(edits, "depot", new Tag(1, ticks + 1), 1);
        List<Block> blocks = Blocks.encode(writes, lineage);
        ticks += edits.size();
        log.append(blocks, 1);
        apply.accept(writes, blocks);
    }

    private long indexBytes() {
        return segmentFiles().mapToLong(File::length).sum();
    }

    private Stream<File> segmentFiles() {
        return childrenOf(dir.resolve("indexes").toFile())
                .flatMap(QueryEngineTest::childrenOf)
                .filter(file -> file.getName().endsWith(".segment"));
    }

    private static Stream<File> childrenOf(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }

    private static Edit put(String id, int line) {
        return new Edit(Op.PUT, Merge.KEEP, new Key("c", id), List.of(Field.of("line", "" + line)), List.of());
    }

    /** Runs the indexes' heavy work on the thread that asks for it. */
    private static final class Host extends SystemHost {
        volatile Consumer<Runnable> aroundIndexing = Runnable::run;
        volatile Runnable beforeBackgroundWork = () -> {};
        private volatile LongSupplier time = System::nanoTime;

        void stopTime() {
            long now = nanoTime();
            time = () -> now;
        }

        @Override
        public long nanoTime() {
            return time.getAsLong();
        }

        @Override
        public Runner start(String name, long firstMillis, LongSupplier work) {
            return super.start(name, firstMillis, () -> {
                beforeBackgroundWork.run();
                return work.getAsLong();
            });
        }

        @Override
        public WorkerPool workers(String name, int count) {
            var inline = new ThreadPoolExecutor(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>()) {
                @Override
                public void execute(Runnable work) {
                    aroundIndexing.accept(work);
                }
            };
            return name.equals("index") ? new WorkerPool(inline, 8) : super.workers(name, count);
        }
    }

    private record Unpaced(Supplier<View> views) implements ViewSource {
        @Override
        public View open() {
            return views.get();
        }

        @Override
        public View paced(View view) {
            return view;
        }

        @Override
        public void checkpoint() {}

        @Override
        public void requireWanted() {}

        @Override
        public <T> T withoutPausing(Supplier<T> work) {
            return work.get();
        }
    }
}
