package tideline.files.link;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayWindowTest {
    private static final int RUN_MILLIS = 1_800_000;

    @ParameterizedTest
    @CsvSource({"190, 30, 0", "2500, 30, 0", "2500, 30, 500", "2500, 30, -500", "2500, 300, 0", "37500, 30, 0"})
    void forHalfAnHourItFillsALinkAndKeepsItsQueueShortThoughTheClocksDrift(
            int bytesAMilli, int oneWayMillis, int driftPartsAMillion) {
        var window = new DelayWindow();
        Queue<Long> arrivals = new ArrayDeque<>();
        double freeMillis = 0;
        double longestQueueMillis = 0;
        long sentBytes = 0;
        for (long now = 0; now < RUN_MILLIS; now++) {
            while (!arrivals.isEmpty() && arrivals.peek() + oneWayMillis <= now) {
                long arrived = arrivals.remove();
                window.confirm(arrived - 123_456 + arrived * driftPartsAMillion / 1_000_000, now);
            }
            for (int bytes; (bytes = window.nextPieceBytes(now, false)) > 0; sentBytes += bytes) {
                window.sent(bytes, now);
                freeMillis = Math.max(freeMillis, now) + (double) bytes / bytesAMilli;
                arrivals.add((long) freeMillis + oneWayMillis);
                longestQueueMillis = Math.max(longestQueueMillis, freeMillis - now);
            }
        }
        double share = (double) sentBytes / bytesAMilli / RUN_MILLIS;
        assertTrue(share > 0.95, share + " of the link was used");
        assertTrue(longestQueueMillis < 3 * DelayWindow.TARGET_MILLIS, longestQueueMillis + " ms of queue");
    }
}
