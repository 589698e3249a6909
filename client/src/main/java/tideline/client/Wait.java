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

    Target addTo(Target target) {
        Target allowing = allowsPartial ? target.with("allow_partial", true) : target;
        return condition == null
                ? allowing
                : allowing.with("wait_for", condition).with("timeout", timeout.toMillis() + "ms");
    }
}
