package tideline.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.clock.Verdict.Kind.AHEAD;
import static tideline.clock.Verdict.Kind.BELOW_CUTOFF;
import static tideline.clock.Verdict.Kind.CURRENT;
import static tideline.clock.Verdict.Kind.DELTA;
import static tideline.clock.Verdict.Kind.UNKNOWN;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source holds the depot's ticks to 100 and the train's to 10, and has truncated the depot's to 40. */
class VerdictTest {
    private static final long DEPOT = 1;
    private static final long TRAIN = 2;
    private static final long TRAIN_RESTARTED = 3;
    private static final long TRAIN_RESTORED = 4;

    private final Lineage lineage = new Lineage();

    VerdictTest() {
        lineage.add(new Clock(DEPOT, "depot", List.of()));
        lineage.add(new Clock(TRAIN, "train", List.of()));
        lineage.add(new Clock(TRAIN_RESTARTED, "train", List.of(new Tag(TRAIN, 10))));
        lineage.add(new Clock(TRAIN_RESTORED, "train", List.of(new Tag(TRAIN, 4))));
    }

    @Test
    void equalMapsAreCurrent() {
        assertEquals(new Verdict(CURRENT, 0), judge(new Tag(DEPOT, 100), new Tag(TRAIN, 10)));
    }

    @Test
    void aGapThatStartsAtTheCutoffIsADelta() {
        assertEquals(new Verdict(DELTA, 60), judge(new Tag(DEPOT, 40), new Tag(TRAIN, 10)));
    }

    @Test
    void oneTickEarlierIsRefused() {
        assertEquals(new Verdict(BELOW_CUTOFF, 61), judge(new Tag(DEPOT, 39), new Tag(TRAIN, 10)));
    }

    @Test
    void anEmptyMapIsRefused() {
        assertEquals(new Verdict(BELOW_CUTOFF, 110), judge());
    }

    @Test
    void aTrainThatWroteOfflineIsAheadAndIsStillServed() {
        assertEquals(new Verdict(AHEAD, 50), judge(new Tag(DEPOT, 50), new Tag(TRAIN, 15)));
    }

    @Test
    void beingFarAheadOnOneClockDoesNotMakeUpForAnother() {
        assertEquals(new Verdict(BELOW_CUTOFF, 61), judge(new Tag(DEPOT, 39), new Tag(TRAIN, 1_000_000)));
    }

    @Test
    void aRestartedTrainIsCreditedWithItsEarlierClock() {
        assertEquals(new Verdict(UNKNOWN, 50), judge(new Tag(DEPOT, 50), new Tag(TRAIN_RESTARTED, 3)));
    }

    @Test
    void aRestoredTrainIsOwedItsOwnLostWrites() {
        assertEquals(new Verdict(UNKNOWN, 6), judge(new Tag(DEPOT, 100), new Tag(TRAIN_RESTORED, 30)));
    }

    /** A walk allocates for each clock that it passes, which is a measure of work that no busy machine disturbs. */
    @Test
    void anEmptyReplicaIsJudgedWithoutWalkingTheLineage() {
        int restarts = 100_000;
        Tag head = new Tag(TRAIN, 10);
        for (long clock = 100; clock < 100 + restarts; clock++) {
            lineage.add(new Clock(clock, "train", List.of(head)));
            head = new Tag(clock, 3);
        }
        ClockMap newest = ClockMap.of(List.of(new Tag(DEPOT, 100), head));
        CausalContext nothing = new CausalContext(lineage, ClockMap.EMPTY);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        assertEquals(
                new Verdict(BELOW_CUTOFF, 110 + 3 * restarts), Verdict.of(ClockMap.EMPTY, nothing, newest, newest));
        assertEquals(ClockMap.EMPTY, newest.meet(nothing));

        long allocated = threads.getCurrentThreadAllocatedBytes() - before;
        assertTrue(allocated < 20 * restarts, allocated + " bytes were allocated");
    }

    private Verdict judge(Tag... heads) {
        ClockMap requester = ClockMap.of(List.of(heads));
        ClockMap oldest = ClockMap.of(List.of(new Tag(DEPOT, 40)));
        ClockMap newest = ClockMap.of(List.of(new Tag(DEPOT, 100), new Tag(TRAIN, 10)));
        return Verdict.of(requester, new CausalContext(lineage, requester), oldest, newest);
    }
}
