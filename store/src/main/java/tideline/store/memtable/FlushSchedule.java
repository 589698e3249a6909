package tideline.store.memtable;

import java.util.concurrent.TimeUnit;
import tideline.store.work.StoreHost;

/**
 * Decides when runs are flushed. A wider flush costs less for each write, and can wait while its runs are spilled. So it is
 * put off during a backlog, and while the machine has no cores to spare. See journal/packed-runs.md.
 */
public final class FlushSchedule {
    private static final long BACKLOG_LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final MemtableBudget budget;
    private final RunSpiller spiller;
    private final StoreHost host;
    private volatile long backlogUntilNanos;

    FlushSchedule(MemtableBudget budget, RunSpiller spiller, StoreHost host) {
        this.budget = budget;
        this.spiller = spiller;
        this.host = host;
        this.backlogUntilNanos = host.nanoTime();
    }

    /** Peers' writes are about to be applied, which take so much when decoded. */
    public void noteBatch(long rawBytes) {
        if (rawBytes >= budget.flushBytes() / 2) {
            backlogUntilNanos = host.nanoTime() + BACKLOG_LINGER_NANOS;
        }
    }

    public boolean isTakingBacklog() {
        return backlogUntilNanos - host.nanoTime() > 0;
    }

    public boolean isDue(StoreState now) {
        long backlogBytes = budget.backlogBytes() / 2;
        if (spiller.isFull(now.fresh().spilled())) {
            return true;
        }
        if (isTakingBacklog()) {
            return now.fresh().heapBytes() >= backlogBytes;
        }
        if (now.fresh().heapBytes() >= Math.max(backlogBytes, budget.flushBytes())) {
            return true;
        }
        long unspilledBytes = now.fresh().unspilledBytes();
        return unspilledBytes >= budget.flushBytes()
                || (unspilledBytes + now.fresh().spilled().fileBytes() >= budget.flushBytes() && !host.isBusy());
    }

    /** Whether even the flush that comes once a minute should wait. */
    public boolean isPutOff(StoreState now) {
        return now.fresh().spilled().fileBytes() > 0 && now.flushing().isEmpty() && wouldRatherWait() && !isDue(now);
    }

    boolean isUnhurried(StoreState now) {
        return now.fresh().spilled().fileBytes() > 0
                && !isTakingBacklog()
                && !spiller.isFull(now.fresh().spilled());
    }

    /** Whether peers' next runs should leave the heap. */
    boolean spills(StoreState now) {
        return now.fresh().heapBytes() >= budget.flushBytes() / 4 && wouldRatherWait();
    }

    private boolean wouldRatherWait() {
        return isTakingBacklog() || host.isBusy();
    }
}
