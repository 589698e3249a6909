package tideline.simulator.model;

import java.util.Locale;

/** Situations worth reaching. A batch of seeds that never reached one of them has said nothing about it. */
public enum Milestone {
    FORGERY,
    VERDICT_CURRENT,
    VERDICT_DELTA,
    VERDICT_UNKNOWN,
    VERDICT_AHEAD,
    VERDICT_BELOW_CUTOFF,
    SNAPSHOT_INSTALLED,

    /** A replica on an empty disk has ended its roll call, and been held against what its last disk had. */
    ROLL_CALL_CHECKED,

    SNAPSHOT_RESUMED,
    SWITCHED_TO_COMPACTED,
    COMPACTED_INSTALLED,
    /** An interrupted transfer went on with another snapshot. */
    TRANSFER_CONTINUED,
    TAIL_FETCHED,
    TRANSFER_DIVERGED,
    PAYLOAD_RESUMED,
    RECLAIMED,
    /** A replica below its source's reclaimed map worked out which of its values had been removed. */
    SNAPSHOT_JOINED,
    TRANSFER_STALE,
    LEASE_BROKEN,
    TRAIN_SENT_ON,
    FOLLOWED_NEIGHBOUR,
    /** A train gave a depot writes of another train's that no depot had. */
    DELIVERED_FOR_NEIGHBOUR,
    /** Writes were logged that had been parked in the outbox. */
    PARCEL_ADMITTED,
    /** A replica that was below its shown map took a write. */
    BLIND_WRITE,
    OLD_DISK_NOTICED,
    COMPARED_AMID_WRITES,
    FORK,
    FORK_JOINED,
    /** A reverted machine found other writes under its tags, and wrote its own again. */
    FORK_REISSUED,
    POWER_CUT_MID_WRITE,
    FAILED_SYNC,
    WRITE_REFUSED,
    /** A replica gave up its copy of a file, because enough depots keep it. */
    FILE_HANDED_OVER,
    FILE_RECLAIMED,

    // These need scoped trains.
    /** A depot lacked writes that a scoped train's slices covered. */
    BELOW_SCOPED_CUTOFF,
    PARCEL_FROM_SCOPED_TRAIN,
    STRANDED_TRAIN_REPLACED,
    SLICE_FROM_INDEX,
    SCOPE_WIDENED,
    /** A {@code keep} write, while a train wrote blind. */
    REFUSED_OUTSIDE_SCOPE,

    // These and all that follow need the shipped store.
    PREPARED_INSTALLED,
    PREPARED_AND_TRIMMED,
    PREPARED_THEN_WHOLE,
    CUT_INSIDE_A_SHARD,
    CUT_INSIDE_A_ROW,
    CUT_INSIDE_A_JOIN,
    SECOND_PASS,
    INSTALLED_DURING_A_SWEEP,
    CRASHED_DURING_A_SWEEP,
    FILE_COMPACTED,
    LARGE_RECORD_READ,
    WRITES_PASSED_A_DRAFT,
    DRAFT_CAME_IN_SHARES,
    LOG_SALVAGED,
    INDEX_ANSWERED,
    /** It answered at once, and so had not been built again. */
    INDEX_SURVIVED_AN_INSTALL,
    INDEX_SURVIVED_A_RESTART;

    public boolean needsScopes() {
        return compareTo(BELOW_SCOPED_CUTOFF) >= 0 && !needsShippedStore();
    }

    public boolean needsShippedStore() {
        return compareTo(PREPARED_INSTALLED) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
