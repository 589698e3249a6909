package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.log.LoggedWrites.KEEP_NOTHING;
import static tideline.log.LoggedWrites.readAll;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.testkit.MemoryDisk;

class LogTest {
    private static final LogLimits LIMITS = new LogLimits(100_000, Long.MAX_VALUE, 4096);

    private final MemoryDisk disk = new MemoryDisk();
    private final LoggedWrites history = new LoggedWrites(1, 6);
    private Lineage lineage = new Lineage();
    private Log log = Log.open(disk, lineage, LIMITS);

    @Test
    void readsBackWhatWasAppendedBeforeAndAfterARestart() {
        append(300);
        LogExtent before = log.extent();
        assertEquals(history.mapAt(1500), before.newest());
        assertEquals(history.tags(0, 1500), readAll(log));

        reopen();
        assertEquals(before.newest(), log.extent().newest());
        assertEquals(history.tags(0, 1500), readAll(log));
        assertEquals(history.lineage.size(), lineage.size());
    }

    @Test
    void refusesAHoleAndARepeatAndCarriesOn() {
        List<Block> first = history.next(5);
        List<Block> second = history.next(50);
        List<Block> third = history.next(50);
        log.append(first, 0);

        assertThrows(RuntimeException.class, () -> log.append(third, 0));
        assertThrows(IllegalArgumentException.class, () -> log.append(List.of(second.getFirst(), first.getFirst()), 0));
        log.append(second, 0);
        assertEquals(history.tags(0, 55), readAll(log));
    }

    @Test
    void givesExactlyTheBlocksThatAReaderLacks() {
        append(300);
        for (int held = 0; held <= 1500; held += 35) {
            long start = log.find(history.heldAt(held));
            assertTrue(start <= held && held - start < 200, "starts in the right segment");
            assertEquals(history.tags(held, 1500), readAll(log, start, history.heldAt(held)));
        }
        assertEquals(1500, log.find(history.heldAt(1500)));
    }

    @Test
    void aReadStopsAtItsLimit() {
        append(300);
        LogRead.Found found = assertInstanceOf(LogRead.Found.class, log.read(12, 21, history.heldAt(0), 1 << 20));
        assertEquals(3, found.blocks().size());
        assertEquals(25, found.next());
    }

    @Test
    void oneOldMissingWriteReadsOneSegment() {
        append(100);
        log.append(history.nextBy(0), 0);
        append(2000);
        reopen();
        List<Tag> allButOne = new ArrayList<>(history.tags(0, history.writes.size()));
        Tag missing = allButOne.remove(500);
        CausalContext held = new CausalContext(lineage, ClockMap.of(allButOne));

        long readBefore = disk.bytesRead();
        assertEquals(List.of(missing), readAll(log, log.find(held), held));
        assertTrue(disk.bytesRead() - readBefore < 2L * LIMITS.segmentBytes());
    }

    @Test
    void liveReadersAreServedFromMemory() {
        append(300);
        long readBefore = disk.bytesRead();
        assertEquals(history.tags(1480, 1500), readAll(log, 1480, history.heldAt(1480)));
        assertEquals(readBefore, disk.bytesRead());
    }

    @Test
    void aCrowdOfReadersSharesOnePassOverTheFilesWhileItLasts() {
        append(100);
        readAll(log);
        readAll(log);
        long readBefore = disk.bytesRead();
        assertEquals(history.tags(0, 500), readAll(log));
        assertEquals(readBefore, disk.bytesRead());

        for (int second = 0; second < 10; second++) {
            log.maintain(0);
        }
        assertEquals(history.tags(0, 500), readAll(log));
        assertTrue(disk.bytesRead() > readBefore);
    }

    @Test
    void aReadStopsRatherThanGiveAWriteFromBothBeforeAndAfterARepacking() {
        append(100);
        log.read(0, 10, history.heldAt(0), 1 << 20);
        log.read(0, 10, history.heldAt(0), 1 << 20);
        while (log.repack(Block.MAX_WRITES / 2)) {}

        LogRead.Found found = assertInstanceOf(LogRead.Found.class, log.read(0, 500, history.heldAt(0), 1 << 20));
        assertEquals(found.next(), Blocks.writeCount(found.blocks()));
    }

    @Test
    void repackingShrinksSegmentsAndKeepsPositions() {
        append(300);
        long sizeBefore = log.extent().sizeBytes();
        while (log.repack(Block.MAX_WRITES / 2)) {}
        assertTrue(log.extent().sizeBytes() < sizeBefore / 2);

        reopen();
        assertFalse(log.repack(Block.MAX_WRITES / 2));
        assertEquals(history.tags(0, 1500), readAll(log));
        LogRead.Found found = assertInstanceOf(LogRead.Found.class, log.read(700, 701, history.heldAt(700), 1));
        Block block = found.blocks().getFirst();
        assertEquals(
                history.writes.subList((int) found.next() - block.writeCount(), (int) found.next()), block.writes());
    }

    @Test
    void aSnapshotRaisesBothMapsForGoodAndLeavesEarlierBlocksReadable() {
        append(10);
        history.next(500);
        for (int ordinal = 0; ordinal < history.lineage.size(); ordinal++) {
            lineage.add(history.lineage.get(ordinal));
        }
        log.raise(history.mapAt(550));
        append(1);

        reopen();
        assertEquals(history.mapAt(550), log.extent().oldest());
        assertEquals(history.mapAt(555), log.extent().newest());
        assertEquals(50, log.extent().raisedAt());
        assertEquals(history.tags(0, 50), readAll(log).subList(0, 50));
        assertEquals(history.tags(550, 555), readAll(log).subList(50, 55));
    }

    @Test
    void aRaiseThatFindsNoRoomShowsAtOnceAndIsSavedBeforeTheNextWrite() {
        raiseOnAFullDisk();
        assertEquals(history.mapAt(550), log.extent().oldest());
        assertEquals(history.mapAt(550), log.extent().newest());
        List<Block> next = history.next(5);
        assertThrows(DiskFullException.class, () -> log.append(next, 0));

        disk.lackRoomFor(_ -> false);
        log.append(next, 0);
        reopen();
        assertEquals(history.mapAt(550), log.extent().oldest());
        assertEquals(history.mapAt(555), log.extent().newest());
        assertEquals(50, log.extent().raisedAt());
    }

    @Test
    void aRaiseThatWasNeverSavedLeavesASoundLog() {
        raiseOnAFullDisk();
        disk.lackRoomFor(_ -> false);
        reopen();
        assertEquals(history.mapAt(50), log.extent().newest());
        assertEquals(history.tags(0, 50), readAll(log));
    }

    private void raiseOnAFullDisk() {
        append(10);
        history.next(500);
        for (int ordinal = 0; ordinal < history.lineage.size(); ordinal++) {
            lineage.add(history.lineage.get(ordinal));
        }
        disk.lackRoomFor(_ -> true);
        log.raiseEvenIfFull(history.mapAt(550));
    }

    @Test
    void lineageOutlivesTheBlocksThatBroughtIt() {
        append(300);
        log.maintain(20_000);
        log.truncate(200_000, KEEP_NOTHING);
        log.maintain(200_000);

        reopen();
        assertEquals(1500, log.extent().start());
        assertEquals(history.mapAt(1500), log.extent().oldest());
        assertTrue(new CausalContext(lineage, log.extent().oldest())
                .covers(history.writes.getFirst().tag()));
    }

    private void append(int commits) {
        for (int i = 0; i < commits; i++) {
            log.append(history.next(5), 0);
        }
    }

    private void reopen() {
        lineage = new Lineage();
        log = Log.open(disk, lineage, LIMITS);
    }
}
