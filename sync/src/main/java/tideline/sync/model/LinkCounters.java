package tideline.sync.model;

import java.util.List;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/** Totals since the process started. */
public final class LinkCounters {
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
    public long writesRepacked;
    public long writesFromIndex;
    public long bytesSent;
    public long snapshotBytesSent;
    public long highestStampReceived;

    /** For remote blocks that have been logged. */
    public void countReceived(List<Block> fresh, long duplicateWrites) {
        writesReceived += Blocks.writeCount(fresh);
        duplicates += duplicateWrites;
        highestStampReceived = fresh.stream().mapToLong(Block::highestStamp).reduce(highestStampReceived, Math::max);
    }

    public ReplicaStatus.Received received(long moreSnapshots, long moreCompacted) {
        return new ReplicaStatus.Received(
                deltasReceived,
                snapshotsInstalled + moreSnapshots,
                compactedInstalled + moreCompacted,
                writesReceived,
                duplicates,
                bytesReceived);
    }

    public ReplicaStatus.Sent sent() {
        return new ReplicaStatus.Sent(
                deltasSent, snapshotsSent, snapshotsResumed, leasesBroken, writesSent, writesRepacked, bytesSent);
    }
}
