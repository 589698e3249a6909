package tideline.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.store.rocks.Database;
import tideline.store.rocks.Edition;
import tideline.store.rocks.Staging;
import tideline.store.run.KeyRange;
import tideline.store.run.Run;
import tideline.store.work.Workers;

/**
 * Moves rows down: from small runs to larger ones, and from those to the disk. Adding and reading take no lock, so
 * neither ever waits for the disk.
 */
final class Tiers implements AutoCloseable {
    private static final int FAN_IN = 4;

    /** Larger runs are left as they are, so that a merge holds up its caller for a millisecond or two at most. */
    private static final long MERGE_BELOW_BYTES = 512 << 10;

    private static final long FILE_BYTES = 12 << 20;

    private final Database database;
    private final Lineage lineage;
    private final Workers workers;
    private final AtomicReference<Contents> contents;
    private final ReentrantLock ingesting = new ReentrantLock(true);
    private volatile boolean closed;

    Tiers(Database database, Lineage lineage, Workers workers) {
        this.workers = workers;
        this.database = database;
        this.lineage = lineage;
        Edition disk = database.edition();
        try {
            contents = new AtomicReference<>(Contents.of(disk));
        } catch (RuntimeException e) {
            disk.release();
            database.close();
            throw e;
        }
    }

    Contents contents() {
        return Objects.requireNonNull(contents.get());
    }

    ContentsView view() {
        while (!closed) {
            Contents now = contents();
            if (now.disk().tryRetain()) {
                return new ContentsView(now);
            }
        }
        throw new IllegalStateException("the store is closed");
    }

    /** Shows more runs, and the map that goes with them, at one instant. */
    void add(List<Run> runs, UnaryOperator<Applied> advance) {
        update(now -> now.adding(runs, advance.apply(now.applied())));
        for (List<Run> crowd = crowd(); crowd != null; crowd = crowd()) {
            List<Run> parts = crowd;
            Run merged = Run.merge(parts);
            update(now -> now.replacing(parts, merged));
        }
    }

    void flush() {
        whileIngesting(this::flushRuns);
    }

    /** Waits for a flush that is under way, and makes another only if that one did not free enough. */
    void flushWhileAbove(long heapBytes) {
        if (contents().heapBytes() > heapBytes) {
            whileIngesting(() -> {
                if (contents().heapBytes() > heapBytes) {
                    flushRuns();
                }
            });
        }
    }

    Staging stage() {
        return database.stage();
    }

    /** Merges in a snapshot. The runs go first, as they may hold some of what the snapshot left out. */
    void install(Staging snapshot, Applied label) {
        whileIngesting(() -> {
            flushRuns();
            ingest(snapshot, contents().flushed().join(label, lineage), applied -> applied.join(label, lineage));
        });
    }

    /** Waits for an ingest that is under way, and drops the runs. */
    @Override
    public void close() {
        ingesting.lock();
        try {
            if (!closed) {
                closed = true;
                contents().disk().release();
                database.close();
            }
        } finally {
            ingesting.unlock();
        }
    }

    private void flushRuns() {
        Contents start = update(Contents::startingFlush);
        if (start.flushing().isEmpty()) {
            return;
        }
        try (Staging staging = database.stage()) {
            List<KeyRange> ranges = KeyRange.split(start.flushing(), (int) (1 + start.heapBytes() / FILE_BYTES));
            workers.forEach(ranges, range -> staging.write(range.of(start.flushing())));
            ingest(staging, start.applied(), UnaryOperator.identity());
        }
    }

    private void ingest(Staging staging, Applied label, UnaryOperator<Applied> advance) {
        database.ingest(staging, label.toLabel());
        Edition before = contents().disk();
        Edition after = database.edition();
        update(now -> now.afterIngest(after, label, advance.apply(now.applied())));
        before.release();
    }

    /** Some small runs of about one size, if there are enough to be worth merging. */
    private @Nullable List<Run> crowd() {
        List<Run> fresh = contents().fresh();
        for (long below = MERGE_BELOW_BYTES / 1024; below <= MERGE_BELOW_BYTES; below *= FAN_IN) {
            List<Run> crowd = new ArrayList<>();
            for (Run run : fresh) {
                if (run.sizeBytes() < below
                        && (run.sizeBytes() >= below / FAN_IN || below == MERGE_BELOW_BYTES / 1024)) {
                    crowd.add(run);
                }
            }
            if (crowd.size() >= FAN_IN) {
                return crowd.subList(0, FAN_IN);
            }
        }
        return null;
    }

    private Contents update(UnaryOperator<Contents> change) {
        return contents.updateAndGet(change);
    }

    private void whileIngesting(Runnable work) {
        ingesting.lock();
        try {
            if (closed) {
                throw new IllegalStateException("the store is closed");
            }
            work.run();
        } finally {
            ingesting.unlock();
        }
    }
}
