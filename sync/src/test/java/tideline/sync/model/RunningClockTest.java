package tideline.sync.model;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;

/** A writer has used 20 ticks. */
class RunningClockTest {
    private final RunningClock clock = new RunningClock(7, 0);

    @BeforeEach
    void write() {
        clock.useThrough(20);
    }

    @Test
    void aClockIsSpentOnlyByTicksThatItHasYetToUse() {
        clock.notePeerHolds(through(20));
        assertFalse(clock.isSpent());

        clock.notePeerHolds(through(21));

        assertTrue(clock.isSpent());
    }

    @Test
    void eachRevocationSpendsOneClock() {
        clock.review(5);
        assertTrue(clock.isSpent());

        clock.replace(8);
        clock.useThrough(1);
        clock.review(5);

        assertFalse(clock.isSpent());
        assertTrue(clock.isOfThisBoot(7));
    }

    @Test
    void afterASignOfARevertOthersMayKnowMoreOfItThanThisProcessDoes() {
        clock.doubtBoot();

        assertTrue(clock.isSpent());
        assertFalse(clock.isOfThisBoot(7));
    }

    private static CausalContext through(long tick) {
        return new CausalContext(new Lineage(), ClockMap.of(List.of(new Tag(7, tick))));
    }
}
