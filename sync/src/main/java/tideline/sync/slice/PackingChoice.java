package tideline.sync.slice;

import tideline.sync.stream.SendWindow.Flow;

/**
 * Whether a stream's next message from the index is packed for its scope, or goes as it is stored. That takes about twice the
 * bytes, and next to none of the depot's time. So a link never waits long for a core, and a depot does less work for each
 * train as more of them come.
 */
final class PackingChoice {
    /** A link that carries so many usual messages a second would gain too little from packing, even with a core to itself. */
    private static final int FAST_READS_A_SECOND = 4;

    /** A slower link gains the most from a core, so its stream waits for one, and the others give way. */
    private static final int SLOW_READS_A_SECOND = 1;

    /** The depot's load changes, so a stream that found packing slow tries again after so many times as long as it took. */
    private static final int RETRY_AFTER = 4;

    private final int readBytes;
    private double packedBytesPerSecond;
    private long retryMillis = Long.MIN_VALUE;

    PackingChoice(int readBytes) {
        this.readBytes = readBytes;
    }

    /** A link that has run dry seems slower than it is. A stored message keeps it busy, and shows what it can do. */
    boolean packs(Flow flow, boolean hasThreadToSpare, long nowMillis) {
        int mostReads = hasThreadToSpare ? FAST_READS_A_SECOND : SLOW_READS_A_SECOND;
        return !flow.hasRunDry()
                && flow.bytesPerSecond() < (double) mostReads * readBytes
                && (flow.bytesPerSecond() < packedBytesPerSecond || nowMillis >= retryMillis);
    }

    /** @param askedMillis when the work was asked for, so that its wait for a core counts */
    void notePacked(long storedBytes, long askedMillis, long nowMillis) {
        long tookMillis = Math.max(1, nowMillis - askedMillis);
        packedBytesPerSecond = 1000.0 * storedBytes / tookMillis;
        retryMillis = nowMillis + RETRY_AFTER * tookMillis;
    }
}
