package tideline.store.memtable;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;
import tideline.store.row.SortedRun;

/** Tells readers that wait for a change when a step is shown, and which collections it may have changed. Thread-safe. */
public final class StoreChanges {
    /** Collections whose names hash alike share a slot. */
    private static final int SLOTS = 256;

    private static final int MOST_COLLECTIONS_IN_A_RUN = 32;

    private final AtomicLongArray changedAtSteps = new AtomicLongArray(SLOTS);
    private volatile long allChangedAtStep;
    private volatile long shownStep;
    private volatile Runnable listener = () -> {};

    /** Replaces the listener, which holds up every writer and so must be quick. */
    public void listen(Runnable onStep) {
        listener = onStep;
    }

    /** Every view that is taken from now on shows at least this step. */
    public long shownStep() {
        return shownStep;
    }

    public boolean mayHaveChanged(String collection, long sinceStep) {
        return shownStep > sinceStep && Math.max(allChangedAtStep, changedAtSteps.get(slotOf(collection))) > sinceStep;
    }

    /** Before the step is shown, as is the next. */
    void noteWrites(long step, List<SortedRun> runs) {
        for (SortedRun run : runs) {
            RowCursor rest = run.cursor(RowKeys.first(), null);
            for (int count = 0; allChangedAtStep < step && rest.next(); count++) {
                String collection = rest.key().collection();
                changedAtSteps.set(slotOf(collection), step);
                rest = run.cursor(
                        Objects.requireNonNull(KeyRange.ofCollection(collection).until()), null);
                if (count == MOST_COLLECTIONS_IN_A_RUN) {
                    noteUnseenWrites(step);
                }
            }
        }
    }

    void noteUnseenWrites(long step) {
        allChangedAtStep = step;
    }

    void noteShown(long step) {
        if (step != shownStep) {
            shownStep = step;
            listener.run();
        }
    }

    private static int slotOf(String collection) {
        return Math.floorMod(collection.hashCode(), SLOTS);
    }
}
