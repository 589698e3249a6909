package tideline.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.record.Thresholds;
import tideline.store.Contents.Layer;
import tideline.store.prepared.FlushSpool;
import tideline.store.rocks.Database;
import tideline.store.rocks.Edition;
import tideline.store.rocks.PlannedCompaction;
import tideline.store.rocks.RowWriter;
import tideline.store.rocks.Staging;
import tideline.store.run.KeyRange;
import tideline.store.run.Run;
import tideline.store.work.StoreHost;
import tideline.store.work.Workers;

/**
 * Moves rows down: from small runs to larger ones, and from those to the disk. Reading takes no lock and adding only a
 * brief one, so neither ever waits for the disk.
 */
final class Tiers implements AutoCloseable {
    private static final int FAN_IN = 4;

    /** Larger runs are left as they are, so that a merge holds up its caller for a millisecond or two at most. */
    private static final long MERGE_BELOW_BYTES = 512 << 10;

    private static final long LEAST_CLASS_BYTES = 512;
    private static final long LEAST_FILE_BYTES = Thresholds.of(12 << 20, 2_000);
    private static final long BACKLOG_LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Database database;
    private final Lineage lineage;
    private final Workers workers;
    private final StoreHost host;
    private final LongAdder appliedBytes = new LongAdder();
    private final AtomicLong installs = new AtomicLong();
    private volatile Contents contents;
    private final Lock ingesting;
    private volatile long backlogUntilNanos;
    private volatile boolean hasBlobs;

    private volatile boolean closed;
    private volatile StoreListener listener = StoreListener.NONE;
    private volatile @Nullable FlushSpool spool;

    Tiers(Database database, Lineage lineage, Workers workers, StoreHost host) {
        this.host = host;
        this.ingesting = host.newLock();
        this.backlogUntilNanos = host.nanoTime();
        this.workers = workers;
        this.database = database;
        this.lineage = lineage;
        Edition disk = database.edition();
        try {
            contents = Contents.of(disk);
            hasBlobs = Applied.allowsBlobs(disk.label());
        } catch (RuntimeException e) {
            disk.release();
            database.close();
            throw e;
        }
    }

    Contents contents() {
        return contents;
    }

    /** The contents now, with a share of their disk's edition that the caller must release. */
    Contents retain() {
        while (!closed) {
            Contents now = contents();
            if (now.disk().rows().tryRetain()) {
                return now;
            }
        }
        throw new IllegalStateException("the store is closed");
    }

    /** Shows more runs, and the map that goes with them, at one instant. */
    void add(List<Run> runs, UnaryOperator<Applied> advance) {
        runs.forEach(run -> appliedBytes.add(run.inputBytes()));
        update(now -> {
            Contents next = now.adding(runs, advance.apply(now.applied()));
            listener.beforeWrites(stepOf(next), runs);
            return next;
        });
        for (List<Layer> crowd = crowd(); !crowd.isEmpty(); crowd = crowd()) {
            List<Layer> parts = crowd;
            Layer merged = Layer.merge(parts);
            update(now -> now.replacing(parts, merged));
        }
    }

    /** Returns once no step is under way that the listener before was told of. */
    synchronized void listen(StoreListener next) {
        listener = next;
    }

    StoreListener listener() {
        return listener;
    }

    /** Of all the rows that were added since the store was opened. */
    long appliedBytes() {
        return appliedBytes.sum();
    }

    /** Offers it the rows of every flush from now on. */
    void spoolTo(FlushSpool copies) {
        spool = copies;
    }

    void noteBacklog() {
        backlogUntilNanos = host.nanoTime() + BACKLOG_LINGER_NANOS;
    }

    boolean isTakingBacklog() {
        return backlogUntilNanos - host.nanoTime() > 0;
    }

    void finishCompaction() {
        whileIngesting(database::finishCompaction);
    }

    void flush() {
        whileIngesting(this::flushRuns);
    }

    /** As {@link #retain}, for just what a flush has left on disk. An install in between would leave that at no one step. */
    Contents flushAndRetainDisk() {
        AtomicReference<Contents> flushed = new AtomicReference<>();
        whileIngesting(() -> {
            flushRuns();
            flushed.set(retain().onDisk());
        });
        return Objects.requireNonNull(flushed.get());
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
            Applied flushed = contents().disk().flushed().join(label, lineage);
            // This join may walk years of lineage, so local writes wait only for one of what they have added since.
            Applied before = contents().applied();
            Applied joined = before.join(label, lineage);
            ingest(snapshot, flushed, (now, rows) -> {
                Contents next = now.afterInstall(
                        rows, flushed, joined.join(now.applied().since(before), lineage));
                listener.beforeInstall(stepOf(next));
                return next;
            });
            installs.incrementAndGet();
            database.noteInstall();
        });
    }

    /** Counts the snapshots that have been merged in since the store was opened. */
    long installs() {
        return installs.get();
    }

    /** Whether the disk has ever had one. */
    boolean hasBlobs() {
        return hasBlobs;
    }

    /** Ingests rows that mean the same as those that they replace, which no flush changes meanwhile. */
    void replaceRows(Staging staging, BiConsumer<Edition, RowWriter> write) {
        whileIngesting(() -> {
            Contents.Disk disk = contents().disk();
            staging.write(out -> write.accept(disk.rows(), out));
            if (!staging.isEmpty()) {
                ingest(staging, disk.flushed(), Contents::afterRewrite);
            }
        });
    }

    /** Changes how far removals are reclaimed, durably. The runs go first, as the sweeper sees only the disk. */
    void relabel(UnaryOperator<Reclamation> change) {
        whileIngesting(() -> {
            flushRuns();
            Applied flushed = contents().disk().flushed();
            Reclamation changed = change.apply(flushed.reclamation());
            try (Staging nothing = database.stage()) {
                ingest(nothing, flushed.with(changed), (now, rows) -> now.afterRelabel(rows, changed));
            }
        });
    }

    /** Lends the rows on disk as they are now. */
    <T> T readDisk(Function<Edition, T> reader) {
        Edition disk = retain().disk().rows();
        try {
            return reader.apply(disk);
        } finally {
            disk.release();
        }
    }

    /** See {@link Database#planCompaction}. Flushes go on while it runs. */
    PlannedCompaction planCompaction(KeyRange range) {
        return database.planCompaction(range);
    }

    /** See {@link Database#deleteObsoleteFiles}. */
    void deleteObsoleteFiles() {
        database.deleteObsoleteFiles();
    }

    /** Waits for an ingest that is under way, and drops the runs. */
    @Override
    public void close() {
        ingesting.lock();
        try {
            if (!closed) {
                closed = true;
                contents().disk().rows().release();
                database.close();
            }
        } finally {
            ingesting.unlock();
        }
    }

    private void flushRuns() {
        database.prepareForFlush(isTakingBacklog());
        Contents start = update(Contents::startingFlush);
        if (start.flushing().isEmpty()) {
            return;
        }

        try (Staging staging = database.stage()) {
            List<Run> runs = start.runs();
            Edition disk = start.disk().rows();
            List<KeyRange> ranges = KeyRange.split(runs, filesFor(start.heapBytes()), host.random());
            Optional<FlushSpool.Flush> copy = Optional.ofNullable(spool).flatMap(FlushSpool::startFlush);
            workers.forEach(ranges, flushThreads(), range -> {
                staging.write(out -> new Settling(disk, out, host.random()).writeAll(range.of(runs)));
                copy.ifPresent(spooled -> spooled.add(range.of(runs)));
            });
            copy.ifPresent(spooled ->
                    spooled.commit(start.disk().flushed().map(), start.applied().map()));
            ingest(staging, start.applied(), (now, rows) -> now.afterFlush(rows, start));
        }
    }

    /** An ingest opens its files one after another, so there are no more than will keep the cores busy. */
    private int filesFor(long bytes) {
        return (int) Math.min(1 + bytes / LEAST_FILE_BYTES, 2L * flushThreads());
    }

    /** Not all of them, or the link would stand still for as long as each flush took. */
    private int flushThreads() {
        return Math.ceilDiv(2 * workers.count(), 3);
    }

    private void ingest(Staging staging, Applied label, BiFunction<Contents, Edition, Contents> change) {
        hasBlobs = hasBlobs || staging.hasBlobs();
        database.ingest(staging, label.toLabel(hasBlobs));
        Edition before = contents().disk().rows();
        Edition after = database.edition();
        update(now -> change.apply(now, after));
        before.release();
    }

    /** Some small runs within a factor of four in size, if there are enough to be worth merging. */
    private List<Layer> crowd() {
        Map<Integer, List<Layer>> bySize = new HashMap<>();
        for (Layer layer : contents().fresh()) {
            long bytes = Math.max(LEAST_CLASS_BYTES, layer.run().sizeBytes());
            if (bytes < MERGE_BELOW_BYTES) {
                List<Layer> crowd =
                        bySize.computeIfAbsent((Long.numberOfLeadingZeros(bytes) - 1) / 2, _ -> new ArrayList<>());
                crowd.add(layer);
                if (crowd.size() == FAN_IN) {
                    return crowd;
                }
            }
        }
        return List.of();
    }

    private static StoreListener.Step stepOf(Contents contents) {
        return new StoreListener.Step(
                contents.step(), contents.applied().map(), contents.applied().highestStamp());
    }

    /** Under a lock: were it retried on a conflict, steady writes could keep a slower change from ever being made. */
    private synchronized Contents update(UnaryOperator<Contents> change) {
        Contents changed = change.apply(contents);
        contents = changed;
        return changed;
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
