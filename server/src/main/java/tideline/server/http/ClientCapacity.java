package tideline.server.http;

import tideline.base.budget.HeapShare;
import tideline.base.budget.Limit;

/** How many clients this process's heap can serve. A small one has room for fewer subscribers, and for all else. */
public final class ClientCapacity {
    /** A connection with the longest head and a stalled body holds about this much. So does a feed in a large fleet. */
    private static final int CONNECTION_BYTES = 70 << 10;

    private static final int MOST_CONNECTIONS = 4_096;
    private static final int LEAST_SUBSCRIBERS = 512;
    private static final int OTHER_READS = Limit.READS.max() - Limit.FEEDS.max();

    /** Writes find a connection beside all reads. */
    private static final int OTHER_CONNECTIONS = OTHER_READS + Limit.HEAVY_CONDITIONAL_WRITES.max() + 200;

    public static final int CONNECTIONS = Math.clamp(
            HeapShare.CONNECTIONS.bytes() / CONNECTION_BYTES, OTHER_CONNECTIONS + LEAST_SUBSCRIBERS, MOST_CONNECTIONS);

    /** Change feeds and live queries together. */
    public static final int SUBSCRIBERS = Math.min(Limit.FEEDS.max(), CONNECTIONS - OTHER_CONNECTIONS);

    public static final int READS = OTHER_READS + SUBSCRIBERS;

    private ClientCapacity() {}
}
