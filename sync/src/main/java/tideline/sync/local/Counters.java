package tideline.sync.local;

import tideline.sync.Status;

/** Totals since the process started. */
public final class Counters {
    public long deltasReceived;
    public long snapshotsInstalled;
    public long compactedInstalled;
    public long writesReceived;
    public long duplicates;
    public long bytesReceived;
    public long deltasSent;
    public long snapshotsSent;
    public long snapshotsResumed;
    public long leasesBroken;
    public long writesSent;
    public long bytesSent;
    public long highestStampReceived;

    public Status.Received received(long moreSnapshots, long moreCompacted) {
        return new Status.Received(
                deltasReceived,
                snapshotsInstalled + moreSnapshots,
                compactedInstalled + moreCompacted,
                writesReceived,
                duplicates,
                bytesReceived);
    }

    public Status.Sent sent() {
        return new Status.Sent(deltasSent, snapshotsSent, snapshotsResumed, leasesBroken, writesSent, bytesSent);
    }
}
