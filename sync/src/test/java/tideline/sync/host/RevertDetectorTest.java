package tideline.sync.host;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tideline.sync.model.RunningClock;

class RevertDetectorTest implements Loop {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final RunningClock clock = new RunningClock(7, 0);
    private final RevertDetector detector = new RevertDetector(this, Hypervisor.NONE, clock);
    private long nowMillis;

    @Test
    void aSlowStartIsNoGap() {
        assertFalse(opensAClockAfter(60_000));
    }

    @Test
    void aReplicaThatNeverStopsStallingOpensAboutOneClockADay() {
        detector.onTimer();
        int clocks = 0;
        while (nowMillis < 30 * DAY_MILLIS) {
            clocks += opensAClockAfter(10_000) ? 1 : 0;
        }
        assertEquals(3 + 29, clocks);
    }

    @Test
    void calmDaysMakeShortGapsCountAgain() {
        detector.onTimer();
        assertTrue(opensAClockAfter(3_000));
        assertFalse(opensAClockAfter(3_000));

        for (long endMillis = nowMillis + DAY_MILLIS; nowMillis < endMillis; ) {
            assertFalse(opensAClockAfter(500));
        }
        assertTrue(opensAClockAfter(3_000));
    }

    private boolean opensAClockAfter(long millis) {
        nowMillis += millis;
        detector.onTimer();
        boolean isSpent = clock.isSpent();
        clock.replace(7);
        return isSpent;
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMillis() {
        return nowMillis;
    }

    @Override
    public void requireCurrent() {}

    @Override
    public void schedule(long delayMillis, Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <T> void offload(Lane lane, Supplier<T> work, Consumer<T> then) {
        throw new UnsupportedOperationException();
    }
}
