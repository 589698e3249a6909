package tideline.sync.snapshot;

import org.jspecify.annotations.Nullable;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message.PeerStatus;

/**
 * Decides how long a staged snapshot is kept for a depot that lacks some of its writes, and so cannot go on with it yet. The
 * wait is counted across links, so that a link which comes and goes still ends it.
 */
public final class LaggingSource {
    /** A depot that is current for so long has all that the depots in its reach had before. */
    private static final long CURRENT_MILLIS = 7_000;

    /** A depot that is behind may be waiting for writes that are gone. */
    private static final long BEHIND_MILLIS = 40_000;

    /** A longer pause between two verdicts was spent without a link. */
    private static final long LONGEST_STEP_MILLIS = 5_000;

    private long waitedMillis;
    private @Nullable Long lastVerdictMillis;

    /**
     * Called at each such verdict. Returns whether to ask again later, in place of dropping the snapshot.
     *
     * @param status null until the depot's first heartbeat
     */
    public boolean mayCatchUp(@Nullable PeerStatus status, long nowMillis) {
        waitedMillis += lastVerdictMillis == null ? 0 : Math.min(nowMillis - lastVerdictMillis, LONGEST_STEP_MILLIS);
        lastVerdictMillis = nowMillis;
        if (status == null || status.state() == ReplicaState.CURRENT) {
            return waitedMillis < CURRENT_MILLIS;
        }
        return status.state() == ReplicaState.CATCHING_UP && waitedMillis < BEHIND_MILLIS;
    }

    /** The transfer goes on, with or without that snapshot. */
    public void endWait() {
        waitedMillis = 0;
        lastVerdictMillis = null;
    }
}
