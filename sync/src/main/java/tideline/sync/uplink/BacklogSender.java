package tideline.sync.uplink;

import tideline.sync.wire.Peer;

/** A stream that has a backlog to send, as the {@link UplinkScheduler} sees it. */
public interface BacklogSender {
    Peer peer();

    long stream();

    /** Roughly. */
    long bytesLeft();

    /** Whether it goes before every train's catch-up: it is for a depot, or is a live stream that has fallen behind. */
    boolean isUrgent();

    boolean isSnapshot();

    /** Whether it is filtered for a scope, and so takes far more of the depot's cores than of its link. */
    default boolean isFiltered() {
        return false;
    }

    /** Whether it is reading a message that it was let send. */
    boolean isReading();

    /** Whether the peer has confirmed all that it was sent, and only this end's reading keeps it waiting. */
    boolean isLimitedBySource();

    /** Forgets how much its link took before, since others share it now. */
    void startSlowly();

    /** Sends more, if it may. */
    void pump();
}
