package tideline.files.link;

import tideline.base.budget.HeapShare;
import tideline.sync.host.Environment;

/** What all of a replica's links share: memory for replies that wait, and what records leave of a stated uplink. On the loop. */
final class SendBudget {
    static final long MOST_QUEUED_BYTES = HeapShare.FILES.bytes() / 4;

    private static final long BURST_MILLIS = 100;

    /** Less than backlogs may use, so that files stop while a backlog fills the uplink. */
    private static final double UPLINK_SHARE = 0.9;

    private final Environment env;
    private long queuedBytes;
    private double uplinkBytes;
    private long countedBytes;
    private long countedMillis;

    SendBudget(Environment env) {
        this.env = env;
        countedMillis = env.nowMillis();
    }

    boolean canQueue(long bytes) {
        return queuedBytes + bytes <= MOST_QUEUED_BYTES;
    }

    void addQueued(long bytes) {
        queuedBytes += bytes;
    }

    boolean uplinkHasRoom() {
        double bytesAMilli = UPLINK_SHARE * (double) env.tuning().uplinkBytesPerSecond() / 1000;
        double earned = bytesAMilli * (double) (env.nowMillis() - countedMillis);
        double spent = (double) (env.counters().bytesSent - countedBytes);
        countedMillis = env.nowMillis();
        countedBytes = env.counters().bytesSent;
        uplinkBytes = Math.clamp(uplinkBytes + earned - spent, -bytesAMilli * 1000, bytesAMilli * BURST_MILLIS);
        return uplinkBytes >= 0;
    }
}
