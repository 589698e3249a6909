package tideline.log;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import tideline.clock.Lineage;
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

        assertThrows(UncheckedIOException.class, () -> new SalvagedLog(disk).next(history.heldAt(0), false));

        assertTrue(disk.list().stream().anyMatch(name -> name.startsWith(SEGMENT)), disk.list()::toString);
    }
}
