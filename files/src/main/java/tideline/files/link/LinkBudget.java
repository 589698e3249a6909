package tideline.files.link;

import tideline.base.budget.HeapShare;
import tideline.files.host.FileEnvironment;

/** What all of a replica's links share: memory for replies and chunks that wait, and what records leave of a stated uplink. On the loop. */
public final class LinkBudget {
    private static final long MOST_QUEUED_BYTES = HeapShare.FILES.bytes() / 4;
    private static final long MOST_UNWRITTEN_BYTES = HeapShare.FILES.bytes() / 10;

    private static final long BURST_MILLIS = 100;

    /** Less than backlogs may use, so that files stop while a backlog fills the uplink. */
    private static final double UPLINK_SHARE = 0.9;

    private final FileEnvironment env;
    private long queuedBytes;
    private long unwrittenBytes;
    private double uplinkBytes;
    private long countedBytes;
    private long countedMillis;

    LinkBudget(FileEnvironment env) {
        this.env = env;
        countedMillis = env.nowMillis();
    }

    /** For chunks that have arrived, and that the disk has yet to take. */
    public void addUnwritten(long bytes) {
        unwrittenBytes += bytes;
    }

    boolean isDiskBehind() {
        return unwrittenBytes > MOST_UNWRITTEN_BYTES;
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
        double spent = (double) (env.replica().sentBytes() - countedBytes);
        countedMillis = env.nowMillis();
        countedBytes = env.replica().sentBytes();
        uplinkBytes = Math.clamp(uplinkBytes + earned - spent, -bytesAMilli * 1000, bytesAMilli * BURST_MILLIS);
        return uplinkBytes >= 0;
    }
}
