package tideline.files.host;

import java.time.Duration;
import tideline.record.range.RangeSet;

/**
 * How a replica keeps files.
 *
 * @param copies how many depots keep each file
 * @param cacheBytes the most that a train holds of files that depots keep
 * @param prefetch the records whose files a train fetches before they are asked for
 * @param graceMillis how long a file outlives its last reference, in running time
 */
public record FileSettings(int copies, long cacheBytes, RangeSet prefetch, long graceMillis) {
    /** A file is safe from the loss of a disk once so many depots hold it. */
    public static final int SAFE_COPIES = 2;

    public static final Duration SHORTEST_GRACE = Duration.ofSeconds(10);

    public static final FileSettings DEFAULT =
            new FileSettings(3, 5L << 30, RangeSet.NONE, Duration.ofDays(30).toMillis());
}
