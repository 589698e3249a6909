package tideline.log;

import tideline.clock.ClockMap;

/**
 * What the log held at one instant, all of it fsynced.
 *
 * @param oldest the cutoff: the log has every write that {@code newest} covers and this does not
 * @param start the position of the first write kept
 * @param end the position that the next write will get
 * @param raisedAt the position at which a snapshot was last installed. It means nothing once it is before {@code start}.
 * @param oldestArrivalMillis when the first write kept was logged, or 0 if there is none
 */
public record LogExtent(
        ClockMap oldest,
        ClockMap newest,
        long start,
        long end,
        long raisedAt,
        long sizeBytes,
        long oldestArrivalMillis) {
    public double bytesPerWrite() {
        return (double) sizeBytes / Math.max(1, end - start);
    }
}
