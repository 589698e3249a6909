package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.log.LoggedWrites.readAll;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.Lineage;
import tideline.record.block.Block;
import tideline.testkit.MemoryDisk;

/** A last sector with several confirmed commits in it. {@link LogCrashTest} cuts the power at every other moment. */
class SectorCopyTest {
    private static final LogLimits LIMITS = new LogLimits(100_000, Long.MAX_VALUE, 1 << 20);
    private static final String SEGMENT = "000000000001.log";
    private static final int SECTOR_BYTES = 4096;

    private final MemoryDisk disk = new MemoryDisk();
    private final LoggedWrites history = new LoggedWrites(8, 4);
    private long end;

    @BeforeEach
    void write() {
        disk.sectorBytes(SECTOR_BYTES);
        Log log = open();
        while (end < SECTOR_BYTES * 3 / 2) {
            log.append(history.next(1), 0);
            end = log.extent().sizeBytes();
        }
    }

    @Test
    void aDestroyedSectorIsPutBackThoughNothingSaysThatItIsMissing() {
        disk.open(SEGMENT).write(SECTOR_BYTES, new byte[SECTOR_BYTES]);
        disk.open(LineageFile.NAME).write(0, new byte[(int) disk.sizeOf(LineageFile.NAME)]);
        disk.delete(OpenSpans.NAME);

        Log log = open();
        assertTrue(log.wasRestored());
        assertEquals(history.tags(0, history.writes.size()), readAll(log));
        assertFalse(open().wasRestored());
    }

    @Test
    void aSectorThatTheDiskRefusesIsSalvagedFromItsCopy() {
        disk.refuseReadsAt(SEGMENT, end - 1);

        assertThrows(ReadRefusedException.class, this::open);
        assertEquals(
                history.writes,
                new SalvagedLog(disk)
                        .next(history.heldAt(0)).stream()
                                .flatMap(block -> block.writes().stream())
                                .toList());
    }

    @Test
    void theCopyOfATornCommitNeverReplacesWhatAnOlderReleasePutInItsPlace() {
        MemoryDisk torn = disk.copy();
        int confirmed = history.writes.size();
        Log.open(torn, new Lineage(), LIMITS).append(history.next(1), 0);
        disk.sectorBytes(1);
        history.next(1);
        open().append(history.blocksFrom(confirmed), 0);
        disk.sectorBytes(SECTOR_BYTES);
        disk.replace(CopiedBytes.OF_SEGMENTS, Objects.requireNonNull(torn.readAll(CopiedBytes.OF_SEGMENTS)));

        assertEquals(history.tags(0, confirmed + 2), readAll(open()));
    }

    @Test
    void anOlderReleasesLogOpensWithNoRoomForTheCopyAndTakesWritesOnceThereIs() {
        disk.delete(CopiedBytes.OF_SEGMENTS);
        disk.capacity(disk.usedBytes());
        Log log = open();
        List<Block> blocks = history.next(1);

        assertThrows(DiskFullException.class, () -> log.append(blocks, 0));
        disk.capacity(Long.MAX_VALUE);
        log.append(blocks, 0);
        assertEquals(history.tags(0, history.writes.size()), readAll(open()));
    }

    /** With some amounts of room the commit fits, and the zeros after it do not. */
    @Test
    void aCommitThatAFullDiskCannotCutOffIsFoundAfterACrashOnlyIfItWasNotRefused() {
        int before = history.writes.size();
        List<Block> blocks = history.next(1);
        for (int roomBytes = 0; roomBytes < 1_000; roomBytes += 7) {
            MemoryDisk full = disk.copy();
            Log log = Log.open(full, new Lineage(), LIMITS);
            full.makeCutsNeedRoom();
            full.capacity(full.usedBytes() + roomBytes);
            int saved = before;
            try {
                log.append(blocks, 0);
                saved++;
            } catch (DiskFullException _) {
                // The client is told that nothing was saved.
            }
            assertEquals(history.tags(0, saved), readAll(Log.open(full.copy(), new Lineage(), LIMITS)));

            full.capacity(Long.MAX_VALUE);
            if (saved == before) {
                log.append(blocks, 0);
            }
            full.crash(new Random(roomBytes));
            assertEquals(history.tags(0, before + 1), readAll(Log.open(full, new Lineage(), LIMITS)));
        }
    }

    @Test
    void noCommitReadsAnything() {
        Log log = open();
        long bytesRead = disk.bytesRead();

        log.raise(history.mapAt(history.writes.size()));
        log.rewriteLineage();
        for (int commit = 0; commit < 200; commit++) {
            log.append(history.next(1), 0);
        }

        assertEquals(bytesRead, disk.bytesRead());
    }

    private Log open() {
        return Log.open(disk, new Lineage(), LIMITS);
    }
}
