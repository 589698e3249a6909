package tideline.sync.local;

import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;

/**
 * The one map of the writes that are both readable and logged, by which the state and every {@code wait_for} are judged.
 *
 * <p>Writes reach the log first, so this is nearly always the store's map. A snapshot reaches the store first, and is
 * withheld here until the log's maps and the counters have it too, since a client may look at those next.
 */
public final class Shown {
    private final Context context;
    private final Confirmations confirmations;
    private volatile @Nullable ClockMap withoutSnapshot;

    public Shown(Context context, Confirmations confirmations) {
        this.context = context;
        this.confirmations = confirmations;
    }

    /** From any thread. */
    public ClockMap map() {
        // In this order: if the store's map has a snapshot that is still withheld, the second read will say so.
        ClockMap applied = context.store().applied();
        return withoutSnapshot instanceof ClockMap earlier ? earlier : applied;
    }

    /** Until {@link #release} the map grows only by local writes, each time that this is called. */
    public void withhold() {
        withoutSnapshot = map().join(confirmations.written(), context.lineage());
    }

    public void release() {
        withoutSnapshot = null;
    }
}
