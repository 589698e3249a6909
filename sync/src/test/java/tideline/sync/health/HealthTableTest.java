package tideline.sync.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.wire.HealthMessage;
import tideline.sync.wire.HealthMessage.Entry;

class HealthTableTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final String TRAIN = "train-1";
    private static final ReplicaHealth OLD =
            new ReplicaHealth(1L, 500, 1000, false, false, null, ReplicaHealth.EVERY_RECORD);
    private static final ReplicaHealth RENEWED =
            new ReplicaHealth(2L, 500, 1000, false, false, null, ReplicaHealth.EVERY_RECORD);

    private final AtomicLong otherWallMillis = new AtomicLong(NOW);
    private final HealthTable first = new HealthTable("depot-1", () -> NOW);
    private final HealthTable second = new HealthTable("depot-2", otherWallMillis::get);

    @Test
    void aRenewalReachesTheTrainsFormerDepotFromOneWhoseClockIsBehind() {
        otherWallMillis.addAndGet(-3_600_000);
        first.noteFirstHand(TRAIN, OLD);
        exchange();
        second.noteFirstHand(TRAIN, RENEWED);
        exchange();

        assertEquals(RENEWED, first.byName().get(TRAIN));
    }

    @Test
    void twoReportsOfTheSameMomentSettleOnOneAndAreThenNoLongerPassedOn() {
        first.noteFirstHand(TRAIN, OLD);
        second.noteFirstHand(TRAIN, RENEWED);
        exchange();
        long changes = first.changes() + second.changes();
        exchange();

        assertEquals(first.byName(), second.byName());
        assertEquals(changes, first.changes() + second.changes());
    }

    @Test
    void aReportFromAClockThatWasYearsAheadDoesNotOutliveThatError() {
        otherWallMillis.set(2 * NOW);
        second.noteFirstHand(TRAIN, OLD);
        exchange();
        otherWallMillis.set(NOW);
        first.noteFirstHand(TRAIN, RENEWED);
        exchange();

        assertEquals(RENEWED, first.byName().get(TRAIN));
        assertEquals(RENEWED, second.byName().get(TRAIN));
    }

    @Test
    void freeSpaceIsNewsOnlyOnceItHasMovedByATenthOrBecomeLow() {
        first.noteOwn(withRoom(500));
        first.noteOwn(withRoom(451));
        assertEquals(1, first.changes());

        first.noteOwn(withRoom(101));
        first.noteOwn(withRoom(99));
        assertEquals(
                List.of(withRoom(99)),
                first.changedAfter(2).stream().map(Entry::health).toList());
    }

    @Test
    void aFullTableTakesALinkedTrainButNoFurtherHearsay() {
        for (int i = 0; i <= HealthMessage.MOST_ENTRIES; i++) {
            first.noteRelayed(new Entry("other-" + i, NOW, OLD));
        }
        first.noteFirstHand(TRAIN, OLD);

        assertEquals(HealthMessage.MOST_ENTRIES, first.byName().size());
        assertTrue(first.byName().containsKey(TRAIN));
        assertFalse(first.byName().containsKey("other-" + HealthMessage.MOST_ENTRIES));
    }

    private static ReplicaHealth withRoom(long usableBytes) {
        return new ReplicaHealth(null, usableBytes, 1000, false, false, null, ReplicaHealth.EVERY_RECORD);
    }

    private void exchange() {
        first.changedAfter(0).forEach(second::noteRelayed);
        second.changedAfter(0).forEach(first::noteRelayed);
    }
}
