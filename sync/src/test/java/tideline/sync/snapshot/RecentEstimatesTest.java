package tideline.sync.snapshot;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.store.api.SnapshotCost;
import tideline.sync.snapshot.RecentEstimates.Gap;

class RecentEstimatesTest {
    private final RecentEstimates estimates = new RecentEstimates(twoWriters());
    private int samples;

    @Test
    void trainsThatLeaveAndReturnWithinAMinuteAfterTenCostOneSample() {
        for (int second = 1; second <= 60; second++) {
            estimate(map(second, second), map(600 + second, 600 + second), false);
        }

        assertEquals(1, samples);
    }

    @Test
    void aGapOfAsManyWritesByAnotherWriterIsSampledAfresh() {
        estimate(map(1, 600), map(600, 600), false);
        estimate(map(600, 1), map(600, 600), false);

        assertEquals(2, samples);
    }

    @Test
    void aGapThatHasGrownOrNowNeedsAWholeSnapshotIsSampledAfresh() {
        estimate(map(1, 1), map(600, 600), false);
        estimate(map(1, 1), map(900, 900), false);
        estimate(map(1, 1), map(900, 900), true);

        assertEquals(3, samples);
    }

    private void estimate(ClockMap base, ClockMap applied, boolean needsWhole) {
        estimates.costOf(new Gap(base, applied, needsWhole), () -> new SnapshotCost(++samples, 0));
    }

    private static ClockMap map(long firstWritersTick, long secondWritersTick) {
        return ClockMap.of(List.of(new Tag(1, firstWritersTick), new Tag(2, secondWritersTick)));
    }

    private static Lineage twoWriters() {
        var lineage = new Lineage();
        lineage.add(new Clock(1, "first", List.of()));
        lineage.add(new Clock(2, "second", List.of()));
        return lineage;
    }
}
