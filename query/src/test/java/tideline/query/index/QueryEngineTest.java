package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.budget.DiskBudget;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.log.memory.MemoryDisk;
import tideline.query.Query;
import tideline.query.Search;
import tideline.query.ViewSource;
import tideline.query.index.IndexStatus.Phase;
import tideline.query.index.QueryEngine.IfBuilding;
import tideline.query.index.QueryEngine.Result;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.store.RocksStore;
import tideline.store.View;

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
    private Log log;
    private RocksStore store;
    private QueryEngine engine;
    private long ticks;

    @TempDir
    Path dir;

    @BeforeEach
    void open() {
        log = Log.open(new MemoryDisk(), lineage, LogLimits.of(Long.MAX_VALUE, Long.MAX_VALUE));
        lineage.add(new Clock(1, "depot", List.of()));
        store = RocksStore.open(dir.resolve("store"), lineage);
        engine = new QueryEngine(dir.resolve("indexes"), store, log, lineage, disk);
        write(IntStream.range(0, RECORDS).mapToObj(id -> put("" + id, id % 10)).toList());
    }

    @AfterEach
    void close() {
        engine.close();
        store.close();
    }

    @Test
    void itIsNotBuiltOnADiskThatIsNearlyFull() {
        freeBytes.set(100 << 20);
        define();
        assertEquals(BY_SCAN, ask());
        assertEquals(0, indexBytes());
    }

    @Test
    void itGivesWayToAWriteAndIsBuiltAgainOnceThereIsRoom() throws Exception {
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
    void itGoesOnFromItsCheckpointAndTheLogWithoutABuild() {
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
    void aDefinitionIsFoundBehindAnyNumberOfDroppedOnes() {
        write(IntStream.range(0, 10_000)
                .mapToObj(i ->
                        new Edit(Op.DELETE, Merge.LATEST, IndexDefinition.keyOf("a", "i" + i), List.of(), List.of()))
                .toList());
        define();
        assertEquals(BY_INDEX, ask());
    }

    private void define() {
        write(List.of(IndexDefinition.toEdit(
                IndexDefinition.keyOf("c", "by-line"), "{\"fields\":[\"line\"]}".getBytes(UTF_8))));
        engine.refreshIndexes();
    }

    private Result<Long> ask() {
        engine.indexesFor(LINE_SEVEN).await(() -> true);
        List<Result<Long>> answers = new ArrayList<>();
        engine.search(
                LINE_SEVEN, Search::count, IfBuilding.SCAN, new Unpaced(store), (result, _) -> answers.add(result));
        return answers.getFirst();
    }

    private void write(List<Edit> edits) {
        List<Block> blocks = Blocks.encode(store.prepare(edits, "depot", new Tag(1, ticks + 1), 1), lineage);
        ticks += edits.size();
        log.append(blocks, 1);
        store.apply(blocks);
    }

    private long indexBytes() {
        return childrenOf(dir.resolve("indexes").toFile())
                .flatMap(QueryEngineTest::childrenOf)
                .filter(file -> file.getName().endsWith(".segment"))
                .mapToLong(File::length)
                .sum();
    }

    private static Stream<File> childrenOf(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }

    private static Edit put(String id, int line) {
        return new Edit(Op.PUT, Merge.KEEP, new Key("c", id), List.of(Field.of("line", "" + line)), List.of());
    }

    private record Unpaced(RocksStore store) implements ViewSource {
        @Override
        public View open() {
            return store.view();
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
