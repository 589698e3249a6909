package tideline.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What must hold before the replica answers, and how long it may take.
 *
 * @param allowsPartial whether it need not have finished restoring
 */
record Wait(@Nullable String condition, Duration timeout, boolean allowsPartial) {
    static final Wait NONE = new Wait(null, Duration.ZERO, false);

    Wait until(@Nullable String condition, Duration timeout) {
        return new Wait(condition, timeout, allowsPartial);
    }

    /** A write does not wait for what a view's reads do. */
    Wait forWrite() {
        return until(null, Duration.ZERO);
    }

    /** For a call that a restoring replica never answers. */
    Wait withoutPartial() {
        return new Wait(condition, timeout, false);
    }

    Wait forPeer(Duration timeout) {
        return until("peer", timeout);
    }

    /** Whether a write that was answered with this status is known to be on a peer. */
    boolean wasMet(int status) {
        return condition != null && status == 200;
    }

    Target addTo(Target target) {
        Target allowing = allowsPartial ? target.with("allow_partial", true) : target;
        return condition == null
                ? allowing
                : allowing.with("wait_for", condition).with("timeout", timeout.toMillis() + "ms");
    }
}
