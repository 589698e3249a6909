package tideline.query.scan;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import tideline.store.api.View;

/**
 * The threads that all long reads share, as one read may use them.
 *
 * @param view shows what the reader's own does, but never pauses, and several threads may scan it at once
 * @param places one for each part that is being read or waits for its reader
 * @param mostPlaces how many of those one read may hold at present
 * @param checkpoint lets the reader be paused or ended between parts
 * @param foresee is told how many more nanoseconds a read of everything is likely to take, and may end it
 */
public record ScanHelpers(
        View view,
        Executor threads,
        Semaphore places,
        IntSupplier mostPlaces,
        Runnable checkpoint,
        LongConsumer foresee) {
    /** What a part's results may take of the heap, but for its last record. */
    public static final int PART_BYTES = 1 << 20;
}
