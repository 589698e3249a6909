package tideline.sync.stream;

import org.jspecify.annotations.Nullable;
import tideline.sync.uplink.BacklogSender;

/** The sending of what a verdict promised. */
public interface StreamSender extends BacklogSender {
    /** A receiver that confirms nothing for this long stops renewing its lease. */
    long STALL_MILLIS = 300_000;

    void onAck(long messages);

    /** Called about twice a second. */
    void renewLease();

    /** Whether it can go no further, so that the receiver must ask again. */
    boolean isStuck();

    long missingWrites();

    @Nullable
    Long etaSeconds();

    /** Leaves the lease to expire, since the receiver may be back in a moment. */
    void close();
}
