package tideline.sync.send;

import org.jspecify.annotations.Nullable;

/** The sending of what a verdict promised. */
sealed interface Transfer permits DeltaSender, SnapshotSender {
    /** A receiver that confirms nothing for this long stops renewing its lease. */
    long STALL_MILLIS = 300_000;

    /** Sends more, if there is more and there is room. */
    void pump();

    void onAck(long messages);

    /** Called about twice a second. */
    void renewLease();

    /** Whether it can go no further, so that the receiver must ask again. */
    boolean isStuck();

    long sentBytes();

    /** Whether it could send no more just now, because its window or its socket is full. */
    boolean awaitsPeer();

    long missingWrites();

    @Nullable
    Long etaSeconds();

    /** Leaves the lease to expire, since the receiver may be back in a moment. */
    void close();
}
