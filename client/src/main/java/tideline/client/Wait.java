package tideline.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What must hold before the replica answers, and how long it may take. */
record Wait(@Nullable String condition, Duration timeout) {
    static final Wait NONE = new Wait(null, Duration.ZERO);

    Target addTo(Target target) {
        return condition == null
                ? target
                : target.with("wait_for", condition).with("timeout", timeout.toMillis() + "ms");
    }
}
