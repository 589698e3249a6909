package tideline.sync.host;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RateEstimatorTest {
    private static final int FRAME_BYTES = 1 << 20;
    private static final int READ_BYTES = 16 << 10;
    private static final long SLOW_LINK = 500_000;
    private static final long FAST_LINK = 37_500_000;

    private final RateEstimator estimator = new RateEstimator();
    private long nowNanos;

    @Test
    void aSlowLinkIsKnownWithinTwoSecondsAndNotFromItsFirstBytes() {
        receive(SLOW_LINK / 2, SLOW_LINK);
        assertTrue(estimator.bytesPerSecond().isEmpty());
        receive(SLOW_LINK * 3 / 2, SLOW_LINK);
        assertEstimateIs(SLOW_LINK);
    }

    @Test
    void timeBetweenFramesDoesNotCount() {
        for (int i = 0; i < 40; i++) {
            receive(FRAME_BYTES, FAST_LINK);
            passMillis(700);
        }
        assertEstimateIs(FAST_LINK);
    }

    @Test
    void neitherAPauseInReadingNorTheBytesThatPiledUpMeanwhileCount() {
        for (int i = 0; i < 100; i++) {
            estimator.onDrained(nowNanos, true);
            estimator.onPaused();
            passMillis(700);
            estimator.onRead(4 * FRAME_BYTES);
            estimator.onDrained(nowNanos, true);
            receive(FRAME_BYTES / 2, FAST_LINK);
        }
        assertEstimateIs(FAST_LINK);
    }

    @Test
    void aSenderThatStallsInsideAFrameDoesNotMakeTheLinkSlow() {
        receive(2 * FAST_LINK, FAST_LINK);
        estimator.onDrained(nowNanos, true);
        passMillis(9_000);
        receive(FRAME_BYTES, FAST_LINK);
        assertEstimateIs(FAST_LINK);
    }

    @Test
    void oneBurstFromAProxyDoesNotMakeTheLinkFast() {
        receive(SLOW_LINK, SLOW_LINK);
        receive(4 * FRAME_BYTES, 100 * FAST_LINK);
        receive(SLOW_LINK, SLOW_LINK);
        assertEstimateIs(SLOW_LINK);
    }

    @Test
    void aLinkOnWhichMostFramesComeWholeIsNotJudgedByTheOthers() {
        for (int i = 0; i < 100; i++) {
            estimator.onRead(FRAME_BYTES);
            estimator.onDrained(nowNanos, false);
            receive(2 * READ_BYTES, 10 * SLOW_LINK);
            passMillis(50);
        }
        assertTrue(estimator.bytesPerSecond().orElseThrow() > FAST_LINK);
    }

    @Test
    void aLinkThatSlowsDownIsSeenTo() {
        receive(10 * FAST_LINK, FAST_LINK);
        receive(10 * SLOW_LINK, SLOW_LINK);
        assertEstimateIs(SLOW_LINK);
    }

    /** One frame, at an even pace. */
    private void receive(long frameBytes, long bytesPerSecond) {
        for (long left = frameBytes; left > 0; left -= READ_BYTES) {
            nowNanos += READ_BYTES * 1_000_000_000L / bytesPerSecond;
            estimator.onRead(READ_BYTES);
            estimator.onDrained(nowNanos, left > READ_BYTES);
        }
    }

    private void passMillis(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    }

    private void assertEstimateIs(long bytesPerSecond) {
        assertEquals(bytesPerSecond, estimator.bytesPerSecond().orElseThrow(), 0.05 * bytesPerSecond);
    }
}
