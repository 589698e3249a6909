package tideline.sync.delta;

import java.util.List;
import java.util.function.Consumer;

/**
 * Turns the payloads of one stream's messages into blocks that may be logged.
 *
 * @param <T> the outcome for one message
 */
public interface PayloadChecks<T> {
    /** @param then may run at once, and does not run after {@link #cancel} */
    void check(List<byte[]> payload, long sizeBytes, boolean isBacklog, Consumer<T> then);

    void cancel();
}
