package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.testkit.MemoryDisk;

class LogDamageTest {
    private static final LogLimits LIMITS = new LogLimits(100_000, Long.MAX_VALUE, 1024);

    private final MemoryDisk disk = new MemoryDisk();
    private final LoggedWrites history = new LoggedWrites(5, 3);

    @BeforeEach
    void writeRepackedRawAndOpenSegments() {
        Log log = Log.open(disk, new Lineage(), LIMITS);
        for (int i = 0; i < 20; i++) {
            log.append(history.next(2), 0);
        }
        log.repack(Block.MAX_WRITES / 2);
    }

    @Test
    void noFlippedBitIsServedOrTakenForATornTail() {
        int noticed = 0;
        for (String file : disk.list()) {
            for (int offset = 0; offset < disk.sizeOf(file); offset++) {
                MemoryDisk flipped = disk.copy();
                flipped.flipBit(file, offset);
                noticed += isNoticed(flipped, file + " at " + offset) ? 1 : 0;
            }
        }
        // The rest fall in sync markers, or in the mark of a sealed segment's last commit, which nothing needs. Nor
        // does
        // a sound log need its spans.
        assertTrue(noticed > 0.9 * (disk.usedBytes() - disk.sizeOf("open-spans")));
    }

    @Test
    void anyOneWrongByteIsRepaired() {
        Random random = new Random(7);
        for (String file : disk.list()) {
            for (int offset = 0; offset < disk.sizeOf(file); offset++) {
                MemoryDisk damaged = disk.copy();
                Disk.File contents = damaged.open(file);
                contents.write(offset, new byte[] {(byte) (contents.read(offset, 1)[0] ^ random.nextInt(1, 256))});
                ByteRepair.repair(damaged);
                assertFalse(isNoticed(damaged, file + " at " + offset));
            }
        }
    }

    /** A refusal may pass, and the segment may have writes that no peer has. */
    @Test
    void anUnreadableSectorOfASealedSegmentIsNotServedUntilItAnswersAndNothingIsCut() {
        Log log = Log.open(disk, new Lineage(), LIMITS);
        disk.refuseReadsAt("000000000001.packed", disk.sizeOf("000000000001.packed") / 2);

        var damage = assertInstanceOf(LogRead.Damaged.class, log.read(0, Long.MAX_VALUE, history.heldAt(0), 1 << 20));
        assertEquals(SegmentCheck.Condition.DAMAGED, log.checkSegmentAfter(0).condition());
        assertFalse(log.repair(damage));
        assertFalse(log.canServe(history.heldAt(0)));
        assertTrue(log.canServe(history.heldAt(damage.through())));
        log.maintain(0);

        assertEquals(0, log.extent().start());
        assertFalse(isNoticed(disk.copy(), "once the disk reads again"));
        disk.stopRefusingReads();
        log.readRefusedAgain();
        assertTrue(log.canServe(history.heldAt(0)));
        assertEquals(history.tags(0, 40), LoggedWrites.readAll(log));
    }

    @Test
    void anUnreadableSectorAtTheEndIsNotTakenForATornTail() {
        Log log = Log.open(disk, new Lineage(), new LogLimits(100_000, Long.MAX_VALUE, 1 << 20));
        String last = SegmentName.among(disk.list()).getLast().file();
        while (disk.sizeOf(last) < 50_000) {
            log.append(history.next(2), 0);
        }
        log.close();
        disk.refuseReadsAt(last, disk.sizeOf(last) - 1);

        assertThrows(UncheckedIOException.class, () -> Log.open(disk, new Lineage(), LIMITS));
        assertThrows(UncheckedIOException.class, () -> ByteRepair.repair(disk));
        assertFalse(isNoticed(disk.copy(), "once the disk reads again"));
    }

    @Test
    void widerDamageIsServedRoundToWhoeverHoldsWhatItTookAndNothingIsCut() {
        disk.open("000000000002.log")
                .write(disk.sizeOf("000000000002.log") / 2, new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9});
        assertEquals(
                1, LogInspection.of(disk, new Lineage(), _ -> {}).problems().size());
        Log log = Log.open(disk, new Lineage(), LIMITS);
        LogRead.Found sound = (LogRead.Found) log.read(0, Long.MAX_VALUE, history.heldAt(0), 1 << 20);
        LogRead.Damaged damage = (LogRead.Damaged) log.read(sound.next(), Long.MAX_VALUE, history.heldAt(0), 1 << 20);

        assertFalse(log.repair(damage));
        assertEquals(0, log.extent().start());
        long gap = sound.next();
        assertFalse(log.canServe(history.heldAt(gap)));
        assertFalse(history.heldAt(gap).covers(log.servable().oldest()));
        assertEquals(new LogRead.Gone(), log.readAroundDamage(gap, Long.MAX_VALUE, history.heldAt(gap), 1));

        CausalContext held = history.heldAt(gap + 2);
        assertTrue(gap + 2 < damage.through() && log.canServe(held));
        List<Write> served = new ArrayList<>();
        for (long position = gap; position < 40; ) {
            var found = (LogRead.Found) log.readAroundDamage(position, Long.MAX_VALUE, held, 1);
            found.blocks().forEach(block -> served.addAll(block.writes()));
            found.blocks().forEach(block -> held.add(block.ranges()));
            position = found.next();
        }
        assertEquals(history.writes.subList((int) gap + 2, 40), served);
    }

    @Test
    void aLostEndIsDamageAndIsLeftAsItIs() {
        String last = SegmentName.among(disk.list()).getLast().file();
        long size = disk.sizeOf(last);
        List<Consumer<MemoryDisk>> losses = List.of(
                copy -> copy.open(last).write(size - 60, new byte[60]),
                copy -> copy.open(last).truncate(size - 60),
                copy -> copy.delete(last),
                copy -> SegmentName.among(copy.list()).forEach(name -> copy.delete(name.file())));
        for (Consumer<MemoryDisk> loss : losses) {
            MemoryDisk damaged = disk.copy();
            loss.accept(damaged);
            long usedBytes = damaged.usedBytes();
            assertThrows(LogDamagedException.class, () -> LogInspection.of(damaged, new Lineage(), _ -> {}));
            assertThrows(LogDamagedException.class, () -> Log.open(damaged, new Lineage(), LIMITS));
            assertEquals(usedBytes, damaged.usedBytes());
        }
    }

    @Test
    void aMissingOrShortenedFileIsDamage() {
        for (String file : List.of("000000000002.log", "lineage")) {
            MemoryDisk without = disk.copy();
            without.delete(file);
            assertTrue(isNoticed(without, file));

            MemoryDisk shortened = disk.copy();
            shortened.open(file).truncate(disk.sizeOf(file) / 4);
            assertTrue(isNoticed(shortened, file));
        }
    }

    @Test
    void aLaterFormatIsRefusedAndNotTakenForDamage() {
        ByteWriter later = new ByteWriter();
        new LogFrame(LogFrame.Kind.HEAD, 0, new byte[] {2}).writeTo(later, 2, 0);
        disk.replace("000000000002.log", later.toBytes());
        assertThrows(UnknownFormatException.class, () -> Log.open(disk, new Lineage(), LIMITS));
    }

    /** Fails if the log serves anything but its true writes, or has quietly become shorter. */
    private boolean isNoticed(MemoryDisk damaged, String where) {
        Log log;
        try {
            log = Log.open(damaged, new Lineage(), LIMITS);
        } catch (LogDamagedException _) {
            return true;
        }
        assertEquals(history.writes.size(), log.extent().end(), where);
        List<Write> served = new ArrayList<>();
        while (served.size() < history.writes.size()
                && log.read(served.size(), Long.MAX_VALUE, history.heldAt(0), 1) instanceof LogRead.Found found) {
            found.blocks().forEach(block -> served.addAll(block.writes()));
        }
        assertEquals(history.writes.subList(0, served.size()), served, where);
        return served.size() < history.writes.size();
    }
}
