package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.log.LoggedWrites.KEEP_NOTHING;
import static tideline.log.LoggedWrites.readAll;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.base.disk.DiskFullException;
import tideline.clock.Lineage;
import tideline.record.block.Block;
import tideline.testkit.MemoryDisk;
import tideline.testkit.PowerCut;

class LogCrashTest {
    private static final LogLimits LIMITS = new LogLimits(30_000, Long.MAX_VALUE, 2048);

    @Test
    void noMixOfFaultsLosesAConfirmedWriteOrKeepsHalfAnAppend() {
        LongStream.range(0, 400).forEach(seed -> {
            try {
                new Run(seed).run();
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed, failure);
            }
        });
    }

    @Test
    void aPowerCutThatDestroysTheSectorsBeingWrittenLosesNoConfirmedWrite() {
        LongStream.range(0, 400).forEach(seed -> {
            try {
                Run run = new Run(seed);
                run.disk.sectorBytes(128 << seed % 4);
                run.run();
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed, failure);
            }
        });
    }

    @Test
    void nothingIsConfirmedAfterAFailedFsync() {
        MemoryDisk disk = new MemoryDisk();
        LoggedWrites history = new LoggedWrites(3, 3);
        Log log = Log.open(disk, new Lineage(), LIMITS);
        List<Block> blocks = history.next(1);

        disk.failNextSync();
        assertThrows(UncheckedIOException.class, () -> log.append(blocks, 0));
        assertThrows(IllegalStateException.class, () -> log.append(blocks, 0));
        assertEquals(0, log.extent().end());
    }

    @Test
    void aFullDiskRefusesCleanlyOpensAndResumes() {
        MemoryDisk disk = new MemoryDisk();
        LoggedWrites history = new LoggedWrites(4, 3);
        Log log = Log.open(disk, new Lineage(), LIMITS);
        log.append(history.next(20), 0);
        List<Block> blocks = history.next(20);

        disk.capacity(disk.usedBytes() + 30);
        assertThrows(DiskFullException.class, () -> log.append(blocks, 0));
        disk.capacity(0);
        Log reopened = Log.open(disk, new Lineage(), LIMITS);
        assertEquals(history.tags(0, 20), readAll(reopened));

        disk.capacity(Long.MAX_VALUE);
        reopened.append(blocks, 0);
        assertEquals(history.tags(0, 40), readAll(reopened));
    }

    /** Power cuts, kills, failed fsyncs and full disks at random steps, recovery included. */
    private static final class Run {
        private final MemoryDisk disk = new MemoryDisk();
        private final Random random;
        private final LoggedWrites history;
        private List<Block> pending = List.of();
        private long confirmed;
        private long wallMillis;

        Run(long seed) {
            random = new Random(seed);
            history = new LoggedWrites(seed, 4);
        }

        void run() {
            for (int life = 0; life < 12; life++) {
                disk.failAfter(random.nextInt(120));
                try {
                    live();
                } catch (PowerCut | UncheckedIOException _) {
                    disk.capacity(Long.MAX_VALUE);
                    disk.disarm();
                    if (random.nextBoolean()) {
                        disk.crash(random);
                    }
                }
            }
        }

        private void live() {
            Log log = Log.open(disk, new Lineage(), LIMITS);
            LogExtent extent = log.extent();
            assertTrue(extent.end() == confirmed || extent.end() == history.writes.size());
            assertEquals(history.mapAt(extent.start()), extent.oldest());
            assertEquals(history.mapAt(extent.end()), extent.newest());
            assertEquals(history.tags(extent.start(), extent.end()), readAll(log));
            confirmed = extent.end();
            while (true) {
                step(log);
            }
        }

        private void step(Log log) {
            wallMillis += 500;
            switch (random.nextInt(30)) {
                case 0 -> disk.failNextSync();
                case 1 -> disk.capacity(disk.usedBytes() + random.nextInt(300));
                case 2, 3, 4, 5 -> disk.capacity(Long.MAX_VALUE);
                case 6, 7, 8 -> log.repack(Block.MAX_WRITES / 2);
                case 9, 10, 11 -> log.truncate(wallMillis, KEEP_NOTHING);
                case 12, 13, 14 -> log.maintain(wallMillis);
                default -> append(log);
            }
        }

        private void append(Log log) {
            if (confirmed == history.writes.size()) {
                pending = new ArrayList<>();
                for (int left = random.nextInt(3); left >= 0; left--) {
                    pending.addAll(history.next(1 + random.nextInt(4)));
                }
            }
            try {
                log.append(pending, wallMillis);
                confirmed = history.writes.size();
            } catch (DiskFullException _) {
                assertEquals(confirmed, log.extent().end());
            }
        }
    }
}
