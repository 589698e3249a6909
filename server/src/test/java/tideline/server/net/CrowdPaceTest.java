package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import tideline.server.net.CrowdPace.Traffic;

/** The cases in which pacing would do harm. {@link FullLinkTest} has the one that it is for. */
class CrowdPaceTest {
    private static final int SOCKETS = 20;
    private static final long RADIO_BYTES_PER_SECOND = 1_000_000;

    private final CrowdPace pace = new CrowdPace(0);
    private long nowMillis;
    private long rate = CrowdPace.UNLIMITED;

    @Test
    void radiosThatLoseAsMuchAtAnyRateAreNotSlowedWithoutEnd() {
        for (int period = 0; period < 200; period++) {
            pass(SOCKETS, CrowdPaceTest::overARadio);
            assertTrue(period < 20 || rate > 0.4 * RADIO_BYTES_PER_SECOND, () -> rate + " bytes a second");
        }
    }

    @Test
    void trainsThatEnterATunnelTogetherAreNoCrowd() {
        for (int period = 0; period < 20; period++) {
            pass(SOCKETS, _ -> new Traffic(60_000, 60_000, 0));
            assertEquals(CrowdPace.UNLIMITED, rate);
        }
    }

    @Test
    void theLimitEndsWithTheCrowd() {
        pass(SOCKETS, CrowdPaceTest::overARadio);
        pass(SOCKETS, CrowdPaceTest::overARadio);
        assertTrue(rate < RADIO_BYTES_PER_SECOND);

        pass(1, CrowdPaceTest::overARadio);
        pass(1, CrowdPaceTest::overARadio);

        assertEquals(CrowdPace.UNLIMITED, rate);
    }

    @Test
    void aSocketThatWasFarFasterThanTheCrowdKeepsHalfItsRate() {
        assertEquals(6_000_000, CrowdPace.limitFor(25_000, 12_000_000));
        assertEquals(25_000, CrowdPace.limitFor(25_000, 250_000));
    }

    private static Traffic overARadio(long rate) {
        long sent = Math.min(rate, RADIO_BYTES_PER_SECOND) * CrowdPace.PERIOD_MILLIS / 1000;
        return new Traffic(sent, sent / 4, sent - sent / 4);
    }

    private void pass(int sockets, LongFunction<Traffic> atRate) {
        nowMillis += CrowdPace.PERIOD_MILLIS;
        Traffic each = atRate.apply(rate);
        for (int i = 0; i < sockets; i++) {
            rate = pace.report(each, nowMillis);
        }
    }
}
