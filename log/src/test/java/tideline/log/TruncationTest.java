package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.log.LoggedWrites.KEEP_NOTHING;
import static tideline.log.LoggedWrites.readAll;

import org.junit.jupiter.api.Test;
import tideline.clock.Lineage;
import tideline.testkit.MemoryDisk;

/** One write a second, and a retention of 100 seconds. */
class TruncationTest {
    private static final long YEAR_MILLIS = 365L * 24 * 3_600_000;

    private final MemoryDisk disk = new MemoryDisk();
    private final LoggedWrites history = new LoggedWrites(2, 4);
    private Log log = open(Long.MAX_VALUE);
    private long wallMillis = 50 * YEAR_MILLIS;

    @Test
    void cutsWithinATenthOfTheRetentionAndMovesTheCutoffWithTheStart() {
        run(100, KEEP_NOTHING);
        for (int second = 0; second < 100; second++) {
            run(1, KEEP_NOTHING);
            LogExtent extent = log.extent();
            assertTrue(kept() >= 100 && kept() <= 111, "kept " + kept());
            assertEquals(history.mapAt(extent.start()), extent.oldest());
            assertEquals(history.tags(extent.start(), extent.end()), readAll(log));
        }
        assertEquals(new LogRead.Gone(), log.read(0, 1, history.heldAt(0), 1));
        assertTrue(disk.list().size() <= 13);
    }

    @Test
    void ageSurvivesARestart() {
        run(50, KEEP_NOTHING);
        log = open(Long.MAX_VALUE);
        wallMillis += 101_000;
        log.maintain(wallMillis);
        log.truncate(wallMillis, KEEP_NOTHING);
        assertEquals(0, kept());
    }

    @Test
    void aLeaseHoldsAgainstAgeButNotAgainstAFullDisk() {
        run(300, new Retention(_ -> true, _ -> true, 40, false));
        assertTrue(log.extent().start() > 25 && log.extent().start() <= 40);

        run(1, new Retention(_ -> true, _ -> true, 40, true));
        assertTrue(kept() <= 11);
    }

    @Test
    void theSizeLimitOverridesLeasesAndPreferences() {
        log = open(10_000);
        run(300, new Retention(_ -> true, _ -> false, 0, false));
        assertTrue(log.extent().sizeBytes() <= 10_000 && log.extent().sizeBytes() > 7_000);
    }

    @Test
    void nothingOverridesWritesThatWouldBeLost() {
        log = open(1);
        run(50, new Retention(_ -> false, _ -> true, Long.MAX_VALUE, true));
        run(300, new Retention(history.heldAt(50)::covers, _ -> true, Long.MAX_VALUE, true));
        assertTrue(log.extent().start() > 35 && log.extent().start() <= 50);
    }

    @Test
    void aWallClockThatWasYearsAheadDoesNotPinTheLog() {
        run(50, KEEP_NOTHING);
        wallMillis -= 3 * YEAR_MILLIS;
        run(120, KEEP_NOTHING);
        assertTrue(kept() >= 100 && kept() <= 111, "kept " + kept());
    }

    private void run(int seconds, Retention keep) {
        for (int i = 0; i < seconds; i++) {
            wallMillis += 1000;
            log.append(history.next(1), wallMillis);
            log.truncate(wallMillis, keep);
            log.maintain(wallMillis);
        }
    }

    private long kept() {
        return log.extent().end() - log.extent().start();
    }

    private Log open(long maxBytes) {
        return Log.open(disk, new Lineage(), new LogLimits(100_000, maxBytes, 1 << 20));
    }

    @Test
    void aLogWhoseIndexOutgrowsItsHeapCountsAsOverItsSize() {
        MemoryDisk own = new MemoryDisk();
        LoggedWrites writes = new LoggedWrites(1, 3);
        Log bounded = Log.open(own, new Lineage(), new LogLimits(Long.MAX_VALUE, Long.MAX_VALUE, 1, 5_500));
        for (int segment = 0; segment < 20; segment++) {
            bounded.append(writes.next(1), 0);
        }

        bounded.truncate(0, new Retention(_ -> false, _ -> true, 0, false));
        assertEquals(0, bounded.extent().start());
        bounded.truncate(0, LoggedWrites.KEEP_NOTHING);
        assertEquals(14, bounded.extent().start());
    }
}
