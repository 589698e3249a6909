package tideline.sync.retention;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.log.LogLimits;

class RetentionEstimateTest {
    private static final long HOUR = 3_600_000;
    private static final long MAX_BYTES = 1L << 30;

    @Test
    void aRoomyLogKeepsAGapForTheRetention() {
        assertEquals(5 * HOUR, twoHoursOfLog(MAX_BYTES / 10).millisLeft(HOUR));
        assertEquals(0, twoHoursOfLog(MAX_BYTES / 10).millisLeft(7 * HOUR));
    }

    @Test
    void aLogAtItsSizeLimitKeepsOnlyWhatItHoldsNow() {
        assertEquals(HOUR, twoHoursOfLog(MAX_BYTES).millisLeft(HOUR));
    }

    @Test
    void aTrainThatLeftWithHalfTheLogUnsentWasAlreadyAnHourBehind() {
        assertEquals(HOUR, twoHoursOfLog(MAX_BYTES).millisToLog(500));
    }

    private static RetentionEstimate twoHoursOfLog(long sizeBytes) {
        var extent = new LogExtent(ClockMap.EMPTY, ClockMap.EMPTY, 4000, 5000, 0, sizeBytes, 8 * HOUR);
        return new RetentionEstimate(extent, LogLimits.of(6 * HOUR, MAX_BYTES), 10 * HOUR);
    }
}
