package tideline.sync.uplink;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A depot's link is full, and three live streams lag on it. None is far enough behind to report a rate of its own. */
class LinkMeterTest {
    private static final double LINK_BYTES_PER_SECOND = 400_000;

    private long sentBytes;
    private final LinkMeter meter = new LinkMeter(() -> sentBytes, 0, 0);

    @BeforeEach
    void fillLink() {
        for (int second = 1; second <= 120; second++) {
            sentBytes += (long) LINK_BYTES_PER_SECOND;
            meter.endPeriod(List.of(), new StreamCount(4, 3), second * 1_000L);
        }
    }

    @Test
    void theRateThatLaggingStreamsLeaveToAReturningTrainIsNotTakenForItsOwnLink() {
        assertEquals(LINK_BYTES_PER_SECOND, meter.ownRate("train-1", LINK_BYTES_PER_SECOND / 4, false), 20_000);
    }

    @Test
    void aTrainThatGetsFarLessThanEachLaggingStreamHasASlowLink() {
        assertEquals(4_000, meter.ownRate("train-1", 4_000, false));
    }
}
