package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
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
        // The rest fall in receipts, or in the mark of a sealed segment's last commit, which nothing needs.
        assertTrue(noticed > 0.9 * disk.usedBytes());
    }

    @Test
    void anyOneWrongByteIsRepaired() {
        Random random = new Random(7);
        for (String file : disk.list()) {
            for (int offset = 0; offset < disk.sizeOf(file); offset++) {
                MemoryDisk damaged = disk.copy();
                Disk.File contents = damaged.open(file);
                contents.write(offset, new byte[] {(byte) (contents.read(offset, 1)[0] ^ random.nextInt(1, 256))});
                ByteRepair.mend(damaged);
                assertFalse(isNoticed(damaged, file + " at " + offset));
            }
        }
    }

    /** Damage has the log cut, but a refusal may pass, and what is cut may be writes that no peer has. */
    @Test
    void anUnreadableSectorOfASealedSegmentIsNotTakenForDamage() {
        Log log = Log.open(disk, new Lineage(), LIMITS);
        disk.refuseReadsAt("000000000001.packed", disk.sizeOf("000000000001.packed") / 2);

        assertThrows(UncheckedIOException.class, () -> log.read(0, Long.MAX_VALUE, history.heldAt(0), 1 << 20));
        assertThrows(UncheckedIOException.class, () -> log.checkSegmentAfter(0));
        assertThrows(UncheckedIOException.class, () -> log.repair(new LogRead.Damaged(1)));

        assertEquals(0, log.extent().start());
        assertFalse(isNoticed(disk.copy(), "once the disk reads again"));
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
        assertThrows(UncheckedIOException.class, () -> ByteRepair.mend(disk));
        assertFalse(isNoticed(disk.copy(), "once the disk reads again"));
    }

    @Test
    void widerDamageIsCutOutOnceTheStoreHasFlushedIt() {
        disk.open("000000000002.log")
                .write(disk.sizeOf("000000000002.log") / 2, new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9});
        assertEquals(
                1, LogInspection.of(disk, new Lineage(), _ -> {}).problems().size());
        Log log = Log.open(disk, new Lineage(), LIMITS);
        LogRead.Found sound = (LogRead.Found) log.read(0, Long.MAX_VALUE, history.heldAt(0), 1 << 20);
        LogRead.Damaged damage = (LogRead.Damaged) log.read(sound.next(), Long.MAX_VALUE, history.heldAt(0), 1 << 20);

        assertFalse(log.repair(damage));
        log.discard(damage, _ -> false);
        assertEquals(0, log.extent().start());
        log.discard(damage, _ -> true);
        assertEquals(history.mapAt(damage.through()), log.extent().oldest());
        assertEquals(history.tags(damage.through(), 40), LoggedWrites.readAll(log));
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
