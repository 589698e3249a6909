package tideline.query.index;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The indexes that could serve a read, best first. A build reads what a scan would, but on several cores and without
 * merging whole records, so it is over several times sooner, and the read does better to wait for it.
 */
public final class WantedIndexes {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final List<IndexMaintainer> maintainers;
    private final Runnable wakeBuilder;

    WantedIndexes(List<IndexMaintainer> maintainers, Runnable wakeBuilder) {
        this.maintainers = maintainers;
        this.wakeBuilder = wakeBuilder;
    }

    /** Until one of them is built and has replayed the log, or none is being built. */
    public void await(BooleanSupplier isStillWanted) {
        while (!isAnyReady() && isStillWanted.getAsBoolean()) {
            IndexMaintainer best = maintainers.stream()
                    .filter(maintainer -> !maintainer.isPaused())
                    .findFirst()
                    .orElse(null);
            if (best == null) {
                return;
            }
            best.noteWanted();
            wakeBuilder.run();
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    /** A search takes the best that is built, and would wait for its replay with a reader's permit in hand. */
    private boolean isAnyReady() {
        return maintainers.stream()
                .map(IndexMaintainer::index)
                .filter(index -> index.state().isBuilt())
                .findFirst()
                .filter(index -> !index.isReplaying())
                .isPresent();
    }
}
