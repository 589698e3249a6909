package tideline.sync.commit;

import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;

/**
 * The one map of the writes that are both readable and logged, by which the state and every {@code wait_for} are judged.
 *
 * <p>Writes reach the log first, so this is nearly always the store's map. A snapshot reaches the store first, and is
 * withheld here until the log's maps and the counters have it too, since a client may look at those next.
 */
public final class VisibleMap {
    private final Environment env;
    private final Confirmations confirmations;
    private volatile @Nullable ClockMap withoutSnapshot;

    public VisibleMap(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
    }

    /** From any thread. */
    public ClockMap map() {
        // In this order: if the store's map has a snapshot that is still withheld, the second read will say so.
        ClockMap applied = env.store().applied();
        return withoutSnapshot instanceof ClockMap earlier ? earlier : applied;
    }

    /** Until {@link #release} the map grows only by local writes, each time that this is called. */
    public void withhold() {
        withoutSnapshot = map().join(confirmations.written(), env.lineage());
    }

    public void release() {
        withoutSnapshot = null;
    }
}
