package tideline.store.memtable;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.clock.Lineage;
import tideline.record.Key;
import tideline.record.range.Scope;
import tideline.record.update.UpdatedFields;
import tideline.store.memtable.StoreState.Layer;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.RangeCompaction;
import tideline.store.rocks.ReadOverhead;
import tideline.store.rocks.RocksDatabase;
import tideline.store.rocks.RowWriter;
import tideline.store.rocks.RunFile;
import tideline.store.rocks.StagedFiles;
import tideline.store.row.KeyRange;
import tideline.store.row.KeyRanges;
import tideline.store.row.SortedRun;
import tideline.store.row.StoreListener;
import tideline.store.snapshot.prepared.FlushSpool;
import tideline.store.work.StoreHost;
import tideline.store.work.WorkerPool;

/**
 * Moves rows down: from small runs to larger ones, and from those to the disk. Reading takes no lock and adding only a
 * brief one, so neither ever waits for the disk.
 */
public final class MemtableSet implements AutoCloseable {
    private static final int FAN_IN = 4;

    /** Larger runs are left as they are, so that a merge holds up its caller for a millisecond or two at most. */
    private static final long MERGE_BELOW_BYTES = 512 << 10;

    private static final long LEAST_CLASS_BYTES = 512;
    private static final long LEAST_FILE_BYTES = Thresholds.of(12 << 20, 2_000);

    private static final KeyRange USERS = KeyRange.ofCollection(Key.USERS);

    private final RocksDatabase database;
    private final Lineage lineage;
    private final WorkerPool workers;
    private final StoreHost host;
    private final RunSpiller spiller;
    private final FlushSchedule schedule;
    private final LongAdder appliedBytes = new LongAdder();
    private final AtomicLong installs = new AtomicLong();
    private final UpdatedFields updatedFields = new UpdatedFields();
    private volatile StoreState contents;
    private final Lock ingesting;
    private final StoreChanges changes = new StoreChanges();
    private volatile long usersChangedAtStep;
    private volatile boolean hasOverflows;

    private volatile boolean closed;
    private volatile StoreListener listener = StoreListener.NONE;
    private volatile @Nullable FlushSpool spool;
    private volatile Runnable beforeIngest = () -> {};

    public MemtableSet(
            RocksDatabase database, Lineage lineage, MemtableBudget budget, WorkerPool workers, StoreHost host) {
        this.host = host;
        this.ingesting = host.newLock();
        this.workers = workers;
        this.database = database;
        this.lineage = lineage;
        this.spiller = new RunSpiller(database, host);
        this.schedule = new FlushSchedule(budget, spiller, host);
        DiskView disk = database.diskView();
        try {
            contents = StoreState.of(disk, AppliedMaps.fromLabel(disk.label(), updatedFields));
            hasOverflows = AppliedMaps.allowsOverflows(disk.label());
        } catch (RuntimeException e) {
            disk.release();
            database.close();
            throw e;
        }
    }

    /** Each label saves it. So it must hear of parts before their rows are added. */
    public UpdatedFields updatedFields() {
        return updatedFields;
    }

    public StoreState contents() {
        return contents;
    }

    /** The contents now, with a share of their disk's edition that the caller must release. */
    public StoreState retain() {
        while (!closed) {
            StoreState now = contents();
            if (now.disk().rows().tryRetain()) {
                return now;
            }
        }
        throw new IllegalStateException("the store is closed");
    }

    /**
     * Shows more runs, and the map that goes with them, at one instant. Returns what the scope has kept of them.
     *
     * @param areRemote whether this is the one thread that applies peers' writes, which alone may be spilled
     */
    public List<SortedRun> add(List<SortedRun> given, boolean areRemote, UnaryOperator<AppliedMaps> advance) {
        Scope scope = contents().applied().scope();
        List<SortedRun> runs = given.stream().map(run -> run.within(scope)).toList();
        runs.forEach(run -> appliedBytes.add(run.inputBytes()));
        boolean hasUsers = runs.stream().anyMatch(run -> run.bytesIn(USERS) > 0);
        List<Layer> layers = areRemote && schedule.spills(contents())
                ? spiller.spill(runs, contents().fresh().spilled())
                : runs.stream().map(Layer::onHeap).toList();
        update(now -> {
            StoreState next = now.adding(layers, advance.apply(now.applied()));
            if (hasUsers) {
                usersChangedAtStep = next.step();
            }
            changes.noteWrites(next.step(), runs);
            listener.beforeWrites(stepOf(next), runs);
            return next;
        });
        for (List<Layer> crowd = crowd(); !crowd.isEmpty(); crowd = crowd()) {
            List<Layer> parts = crowd;
            Layer merged = Layer.merge(parts);
            update(now -> now.replacing(parts, merged));
        }
        return runs;
    }

    /** Returns once no step is under way that the listener before was told of. */
    public synchronized void listen(StoreListener next) {
        listener = next;
    }

    /** The last step that may have changed a user. It is set before any view shows that step. */
    public long usersChangedAtStep() {
        return usersChangedAtStep;
    }

    public StoreChanges changes() {
        return changes;
    }

    public StoreListener listener() {
        return listener;
    }

    /** Of all the rows that were added since the store was opened. */
    public long appliedBytes() {
        return appliedBytes.sum();
    }

    /** Offers it the rows of every flush from now on. */
    public void spoolTo(FlushSpool copies) {
        spool = copies;
    }

    public void beforeEachIngest(Runnable work) {
        beforeIngest = work;
    }

    public FlushSchedule schedule() {
        return schedule;
    }

    public void finishCompaction() {
        whileIngesting(database::finishCompaction);
    }

    /** See {@link RocksDatabase#compactIfPaidBy}. A backlog needs the cores, and would soon undo the gain. */
    public void compactIfPaidBy(ReadOverhead readers) {
        if (!schedule.isTakingBacklog()) {
            whileIngesting(() -> database.compactIfPaidBy(readers));
        }
    }

    public void flush() {
        whileIngesting(this::flushRuns);
    }

    /** For a flush that nobody waits for. One that could be put off takes a single core, which others may soon want. */
    public void flushInBackground() {
        whileIngesting(() -> flushRuns(schedule.isUnhurried(contents()) ? 1 : flushThreads()));
    }

    /** As {@link #retain}, for just what a flush has left on disk. An install in between would leave that at no one step. */
    public StoreState flushAndRetainDisk() {
        AtomicReference<StoreState> flushed = new AtomicReference<>();
        whileIngesting(() -> {
            flushRuns();
            flushed.set(retain().onDisk());
        });
        return Objects.requireNonNull(flushed.get());
    }

    /** Waits for a flush that is under way, and makes another only if that one did not free enough. */
    public void flushWhileAbove(long heapBytes) {
        if (contents().heapBytes() > heapBytes) {
            whileIngesting(() -> {
                if (contents().heapBytes() > heapBytes) {
                    flushRuns();
                }
            });
        }
    }

    public StagedFiles stage() {
        return database.stage();
    }

    /** Merges in a snapshot. The runs go first, as they may hold some of what the snapshot left out. */
    public void install(StagedFiles snapshot, AppliedMaps label) {
        whileIngesting(() -> {
            flushRuns();
            AppliedMaps flushed = contents().disk().flushed().join(label, lineage);
            // This join may walk years of lineage, so local writes wait only for one of what they have added since.
            AppliedMaps before = contents().applied();
            AppliedMaps joined = before.join(label, lineage);
            ingest(snapshot, flushed, (now, rows) -> {
                StoreState next = now.afterInstall(
                        rows, flushed, joined.join(now.applied().since(before), lineage));
                usersChangedAtStep = next.step();
                changes.noteUnseenWrites(next.step());
                listener.beforeInstall(stepOf(next));
                return next;
            });
            installs.incrementAndGet();
            database.noteInstall();
        });
    }

    /**
     * Shows local writes that are in files, at one instant. All that they follow must have been flushed.
     *
     * @param keys among which their rows lie
     */
    void addStaged(StagedFiles writes, List<KeyRange> keys, UnaryOperator<AppliedMaps> advance) {
        whileIngesting(() -> {
            AppliedMaps flushed = advance.apply(contents().disk().flushed());
            ingest(writes, flushed, (now, rows) -> {
                StoreState next = now.afterInstall(rows, flushed, advance.apply(now.applied()));
                usersChangedAtStep = next.step();
                changes.noteUnseenWrites(next.step());
                listener.beforeUnseenWrites(stepOf(next), keys);
                return next;
            });
            installs.incrementAndGet();
            database.noteInstall();
        });
    }

    /** Counts the snapshots, and staged writes, that have been merged in since the store was opened. */
    public long installs() {
        return installs.get();
    }

    /** Whether the disk has ever had one. */
    public boolean hasOverflows() {
        return hasOverflows;
    }

    /** Ingests rows that mean the same as those that they replace, which no flush changes meanwhile. */
    public void replaceRows(StagedFiles staging, BiConsumer<DiskView, RowWriter> write) {
        whileIngesting(() -> {
            StoreState.Disk disk = contents().disk();
            staging.write(out -> write.accept(disk.rows(), out));
            if (!staging.isEmpty()) {
                ingest(staging, disk.flushed(), StoreState::afterRewrite);
            }
        });
    }

    /** Changes how far tombstones are reclaimed, durably. The runs go first, as the sweeper sees only the disk. */
    public void relabel(UnaryOperator<ReclaimProgress> change) {
        whileIngesting(() -> {
            flushRuns();
            AppliedMaps flushed = contents().disk().flushed();
            ReclaimProgress changed = change.apply(flushed.reclaimProgress());
            try (StagedFiles nothing = database.stage()) {
                ingest(nothing, flushed.with(changed), (now, rows) -> now.afterRelabel(rows, changed));
            }
        });
    }

    /** As {@code RocksStore#restrictTo}. */
    public void restrictTo(Scope scope) {
        whileIngesting(() -> {
            AppliedMaps applied = contents().applied();
            if (contents().step() > 0
                    || !(applied.map().isEmpty() || applied.scope().contains(scope))) {
                throw new IllegalStateException("the store is in use, or lacks some of the scope");
            }
            List<KeyRange> dropped = KeyRanges.outside(scope.stored()).stream()
                    .filter(contents().disk().rows()::mayHaveRowsIn)
                    .toList();
            try (StagedFiles deletions = database.stage()) {
                deletions.write(out -> dropped.forEach(out::deleteAllIn));
                AppliedMaps label = applied.with(scope);
                database.drop(dropped, () -> ingest(deletions, label, (_, rows) -> StoreState.of(rows, label)));
            }
        });
    }

    /** Lends the rows on disk as they are now. */
    public <T> T readDisk(Function<DiskView, T> reader) {
        DiskView disk = retain().disk().rows();
        try {
            return reader.apply(disk);
        } finally {
            disk.release();
        }
    }

    /** See {@link RocksDatabase#planCompaction}. Flushes go on while it runs. */
    public RangeCompaction planCompaction(KeyRange range) {
        return database.planCompaction(range);
    }

    /** See {@link RocksDatabase#rangeInSmallFiles}. */
    public Optional<KeyRange> rangeInSmallFiles() {
        return database.rangeInSmallFiles();
    }

    /** See {@link RocksDatabase#deleteObsoleteFiles}. */
    public void deleteObsoleteFiles() {
        database.deleteObsoleteFiles();
    }

    /** Waits for an ingest that is under way, and drops the runs. */
    @Override
    public void close() {
        ingesting.lock();
        try {
            if (!closed) {
                closed = true;
                StoreState last = contents();
                keepRunFiles(last);
                last.runFiles().forEach(RunFile::release);
                last.disk().rows().release();
                database.close();
            }
        } finally {
            ingesting.unlock();
        }
    }

    private void flushRuns() {
        flushRuns(flushThreads());
    }

    private void flushRuns(int threads) {
        if (database.prepareForFlush(schedule.isTakingBacklog())) {
            replaceDisk(StoreState::afterRewrite);
        }
        StoreState start = update(StoreState::startingFlush);
        if (start.flushing().isEmpty()) {
            return;
        }

        try (StagedFiles staging = database.stage()) {
            List<SortedRun> runs = start.runs();
            DiskView disk = start.disk().rows();
            List<KeyRange> ranges = KeyRange.split(
                    runs, filesFor(runs.stream().mapToLong(SortedRun::rowBytes).sum()), host.random());
            Optional<FlushSpool.Flush> copy = Optional.ofNullable(spool).flatMap(FlushSpool::startFlush);
            workers.forEach(ranges, threads, range -> {
                staging.write(out -> new FlushRowWriter(disk, out, host.random()).writeAll(range.of(runs)));
                copy.ifPresent(spooled -> spooled.add(range.of(runs)));
            });
            copy.ifPresent(spooled ->
                    spooled.commit(start.disk().flushed().map(), start.applied().map()));
            ingest(staging, start.applied(), (now, rows) -> now.afterFlush(rows, start));
            start.runFiles().forEach(RunFile::release);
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

    private void ingest(StagedFiles staging, AppliedMaps label, BiFunction<StoreState, DiskView, StoreState> change) {
        beforeIngest.run();
        hasOverflows = hasOverflows || staging.hasOverflows();
        database.ingest(staging, label.toLabel(hasOverflows, updatedFields));
        replaceDisk(change);
    }

    private void replaceDisk(BiFunction<StoreState, DiskView, StoreState> change) {
        DiskView before = contents().disk().rows();
        DiskView after = database.diskView();
        update(now -> {
            keepRunFiles(now);
            return change.apply(now, after);
        });
        before.release();
    }

    /** A view has a share only of its disk, which must therefore keep the files of all the runs that were shown with it. */
    private static void keepRunFiles(StoreState last) {
        last.runFiles().distinct().forEach(last.disk().rows()::keep);
    }

    /** Some small runs within a factor of four in size, if there are enough to be worth merging. */
    private List<Layer> crowd() {
        Map<Integer, List<Layer>> bySize = new HashMap<>();
        for (Layer layer : contents().fresh().plain()) {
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

    private static StoreListener.Step stepOf(StoreState contents) {
        return new StoreListener.Step(
                contents.step(), contents.applied().map(), contents.applied().highestStamp());
    }

    /** Under a lock: were it retried on a conflict, steady writes could keep a slower change from ever being made. */
    private synchronized StoreState update(UnaryOperator<StoreState> change) {
        StoreState changed = change.apply(contents);
        contents = changed;
        changes.noteShown(changed.step());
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
