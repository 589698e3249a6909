package tideline.store;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.block.Block;
import tideline.store.api.StoreFailedException;
import tideline.store.api.View;
import tideline.store.memtable.MemtableBudget;
import tideline.store.work.SystemHost;

/** A backlog whose runs have left the heap for a scratch file, held against a store that took it in small batches. */
class SpilledBacklogTest {
    /** Every batch is a backlog, and a few would fill the heap. */
    private static final MemtableBudget SMALL = new MemtableBudget(1_300 << 10, 6 << 20, 4 << 20);

    /** Its clock stands still, and the flusher runs only when the test says so. */
    private static final class StillHost extends SystemHost {
        long nanos;
        long freeBytes = 1L << 40;
        boolean isFull;
        boolean isBusy;
        boolean isFlushWanted;
        LongSupplier flusher = () -> 0;

        @Override
        public Runner start(String name, long firstMillis, LongSupplier work) {
            boolean isFlusher = name.equals("store-flush");
            flusher = isFlusher ? work : flusher;
            return new Runner() {
                @Override
                public void wake() {
                    isFlushWanted |= isFlusher;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public boolean isBusy() {
            return isBusy;
        }

        @Override
        public long freeBytes(Path folder) {
            return freeBytes;
        }

        @Override
        public void beforeNewFile() {
            if (isFull) {
                throw new DiskFullException("the test's disk is full");
            }
        }
    }

    @TempDir
    Path folder;

    private final RandomBacklog backlog = new RandomBacklog(new Random(1));
    private final List<Block> log = new ArrayList<>();
    private final StillHost host = new StillHost();
    private RocksStore store;
    private RocksStore reference;

    @BeforeEach
    void open() {
        store = new RocksStore(folder.resolve("train"), backlog.lineage, SMALL, host);
        reference = new RocksStore(folder.resolve("reference"), backlog.lineage, TestReplica.SMALL_PAGES);
    }

    @AfterEach
    void close() {
        store.close();
        reference.close();
    }

    @Test
    void itIsReadableAtOnceAndFlushedOnlyWhenItIsOver() {
        receive(8);
        host.flusher.getAsLong();
        assertFalse(host.isFlushWanted);
        assertEquals(ClockMap.EMPTY, store.flushed());
        assertEquals(1, runFiles().size());
        assertSameRecords();

        host.nanos += MINUTES.toNanos(1);
        host.flusher.getAsLong();
        assertEquals(store.applied(), store.flushed());
        assertEquals(List.of(), runFiles());
        assertSameRecords();
    }

    @Test
    void aBusyMachinePutsTheFlushOffForAFewMinutes() {
        host.isBusy = true;
        receive(3);
        host.nanos += MINUTES.toNanos(4);
        host.flusher.getAsLong();
        assertEquals(ClockMap.EMPTY, store.flushed());

        host.nanos += MINUTES.toNanos(1);
        host.flusher.getAsLong();
        assertEquals(store.applied(), store.flushed());
    }

    @Test
    void readersWhoPayMuchForItBringTheFlushForward() {
        receive(3);
        for (int scan = 0; scan < 20; scan++) {
            TestReplica.export(store);
        }
        receive(1);
        assertTrue(host.isFlushWanted);
    }

    @Test
    void aViewKeepsTheFileThroughLaterFlushes() {
        receive(3);
        List<Merged> then = TestReplica.export(reference);
        try (View view = store.view()) {
            store.flush();
            receive(2);
            store.flush();
            assertEquals(1, runFiles().size());
            assertEquals(then, TestReplica.records(view.all(null)));
        }
        assertEquals(List.of(), runFiles());
    }

    @Test
    void aDamagedPageIsReportedAndAReplayMendsIt() throws IOException {
        receive(3);
        Path file = runFiles().getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        Queue<StoreFailedException> heard = new ConcurrentLinkedQueue<>();
        store.onScratchFailure(heard::add);

        assertTrue(assertThrows(StoreFailedException.class, () -> TestReplica.export(store))
                .isOfScratchFile());
        assertEquals(1, heard.size());
        assertThrows(StoreFailedException.class, store::flush);
        store.close();
        // As a crash would have left it.
        Files.write(file, bytes);
        store = new RocksStore(folder.resolve("train"), backlog.lineage, SMALL, host);
        assertEquals(List.of(), runFiles());
        store.replay(log);
        assertSameRecords();
    }

    @Test
    void aDiskThatRunsShortBringsTheFlushForward() {
        receive(3);
        long spilledBytes = FileTrees.sizeBytes(runFiles().getFirst());
        host.freeBytes = 1 << 30;
        receive(1);
        assertTrue(host.isFlushWanted);
        assertEquals(spilledBytes, FileTrees.sizeBytes(runFiles().getFirst()));
        host.flusher.getAsLong();
        assertEquals(store.applied(), store.flushed());
    }

    @Test
    void runsThatTheDiskRefusesStayOnTheHeap() {
        host.isFull = true;
        receive(3);
        assertEquals(List.of(), runFiles());
        assertSameRecords();
    }

    private void receive(int batches) {
        for (int i = 0; i < batches; i++) {
            List<Block> blocks = backlog.nextBatch();
            log.addAll(blocks);
            store.apply(blocks);
            blocks.forEach(block -> reference.applyLocal(block.writes(), List.of(block.ranges())));
        }
    }

    private void assertSameRecords() {
        assertEquals(TestReplica.export(reference), TestReplica.export(store));
        try (View wanted = reference.view();
                View view = store.view()) {
            for (int i = 0; i < 200; i++) {
                Key key = backlog.anyKey();
                assertEquals(TestReplica.onHeap(wanted.get(key)), TestReplica.onHeap(view.get(key)));
            }
        }
    }

    private List<Path> runFiles() {
        return FileTrees.children(folder.resolve("train/staging")).stream()
                .filter(file -> file.toString().endsWith(".runs"))
                .toList();
    }
}
