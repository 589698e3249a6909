package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Lineage;
import tideline.record.block.Blocks;
import tideline.testkit.MemoryDisk;

/** What the disk refuses today it may give tomorrow, and it may be the only copy. */
class UnreadableSalvageTest {
    private static final LogLimits LIMITS = new LogLimits(100_000, Long.MAX_VALUE, 1 << 20);
    private static final String SEGMENT = "000000000001.log";

    private final MemoryDisk disk = new MemoryDisk();
    private final LoggedWrites history = new LoggedWrites(8, 4);

    @Test
    void aSegmentThatCouldNotBeReadIsNotDeleted() {
        try (Log log = Log.open(disk, new Lineage(), LIMITS)) {
            log.append(history.next(3), 0);
        }
        disk.refuseReadsAt(SEGMENT, 0);
        assertThrows(UncheckedIOException.class, () -> Log.open(disk, new Lineage(), LIMITS));

        SalvagedLog salvage = new SalvagedLog(disk);
        assertEquals(List.of(), salvage.next(history.heldAt(0)));
        salvage.deleteIfHeld(history.heldAt(0));
        assertFalse(salvage.isHeld(history.heldAt(0)));
        salvage.deleteIfHeld(history.heldAt(3));

        assertTrue(disk.list().stream().anyMatch(name -> name.startsWith(SEGMENT)), disk.list()::toString);

        disk.stopRefusingReads();
        salvage.readRefusedAgain();
        assertEquals(3, Blocks.writeCount(salvage.next(history.heldAt(0))));
    }
}
