package tideline.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.base.budget.HeapShare;
import tideline.base.budget.Thresholds;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.TombstoneWatch;
import tideline.record.origin.UpdateExpander;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.record.update.UpdatedFields;
import tideline.store.api.Draft;
import tideline.store.api.FileCheck;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.RecordCursor;
import tideline.store.api.SnapshotCost;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.api.Store;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.StoreFailedException;
import tideline.store.api.View;
import tideline.store.memtable.AppliedMaps;
import tideline.store.memtable.HotRecordCache;
import tideline.store.memtable.LiveValueCache;
import tideline.store.memtable.MemtableBudget;
import tideline.store.memtable.MemtableSet;
import tideline.store.memtable.ParallelBlockSorter;
import tideline.store.memtable.PartSearch;
import tideline.store.memtable.ReclaimProgress;
import tideline.store.memtable.StoreChanges;
import tideline.store.memtable.StoreDraft;
import tideline.store.memtable.StoreView;
import tideline.store.rocks.RocksDatabase;
import tideline.store.rocks.StagedFiles;
import tideline.store.row.SortedRun;
import tideline.store.row.StoreListener;
import tideline.store.row.WriteSorter;
import tideline.store.snapshot.RowSource;
import tideline.store.snapshot.install.SnapshotStager;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.store.snapshot.prepared.SnapshotPreparer;
import tideline.store.snapshot.write.SnapshotCostEstimator;
import tideline.store.snapshot.write.SnapshotCostEstimator.Estimate;
import tideline.store.snapshot.write.SnapshotScanner;
import tideline.store.tombstone.DeletionCompactor;
import tideline.store.tombstone.OverflowCompactor;
import tideline.store.tombstone.TombstoneSweeper;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;
import tideline.store.work.WorkerPool;

/**
 * A store in RocksDB, with one row to a record. Every write, local or remote, alone or among millions, goes one way:
 * it is folded into a sorted run on the heap, where readers see it at once, and later ingested as part of a file.
 */
public final class RocksStore implements Store {
    /** Up to a second of reading. */
    private static final int COMMIT_WORK_BYTES = Thresholds.of(32 << 20, 1_500);

    private final Lineage lineage;
    private final MemtableBudget budget;
    private final StoreHost host;
    private final WorkerPool workers;
    private final ParallelBlockSorter parallelBlockSorter;
    private final HotRecordCache hot;
    private final LiveValueCache liveValueCache;
    private final RocksDatabase database;
    private final MemtableSet memtables;
    private final BackgroundTask flusher;
    private final OverflowCompactor overflows;
    private final TombstoneSweeper sweeper;
    private final DeletionCompactor deletionCompactor;
    private final @Nullable PartSearch partSearch;
    private final Path preparedFolder;
    private final Queue<SnapshotScanner> scanners = new ConcurrentLinkedQueue<>();
    private volatile @Nullable SnapshotStager installer;
    private volatile @Nullable Draft draft;
    private volatile @Nullable PreparationTask preparation;

    public RocksStore(Path folder, Lineage lineage, MemtableBudget budget) {
        this(folder, lineage, budget, new SystemHost());
    }

    public RocksStore(Path folder, Lineage lineage, MemtableBudget budget, StoreHost host) {
        this.host = host;
        this.lineage = lineage;
        this.budget = budget;
        this.preparedFolder = folder.resolve("prepared");
        this.workers = host.workers("store", budget.foldThreads());
        this.hot = new HotRecordCache(budget.cacheBytes() / 3);
        this.liveValueCache = new LiveValueCache(budget.cacheBytes() * 2 / 3, COMMIT_WORK_BYTES);
        this.parallelBlockSorter =
                new ParallelBlockSorter(workers, budget.backlogBytes() * 2 / 3, liveValueCache.tombstones());
        // RocksDB starts its compaction threads here, and they inherit the worker's low priority.
        this.database = WorkerPool.await(workers.supply(() -> RocksDatabase.open(folder, host)));
        this.memtables = new MemtableSet(database, lineage, budget, workers, host);
        liveValueCache.tombstones().reportNamesTo(memtables.updatedFields()::note);
        this.deletionCompactor = new DeletionCompactor(memtables, host);
        this.overflows = new OverflowCompactor(memtables, deletionCompactor, host);
        this.sweeper = new TombstoneSweeper(memtables, lineage, overflows, deletionCompactor, host);
        this.flusher = new BackgroundTask(host, "store-flush", this::flushInBackground);
        this.partSearch = updatedFields().isComplete() ? null : new PartSearch(memtables, host);
        deletionCompactor.planOutsideScope();
    }

    /** Opens the store in a folder, or makes an empty one there. */
    public static RocksStore open(Path folder, Lineage lineage) {
        return new RocksStore(folder, lineage, MemtableBudget.forHeap(HeapShare.heapBytes()));
    }

    /** As {@link #open}, though the ends of some tables are damaged. Whatever needs such a table then fails. */
    public static RocksStore openAroundDamage(Path folder, Lineage lineage) {
        return new RocksStore(folder, lineage, MemtableBudget.forHeap(HeapShare.heapBytes()), new SystemHost() {
            @Override
            public RocksDB open(Options options, Path place) throws RocksDBException {
                return super.open(options.setParanoidChecks(false), place);
            }
        });
    }

    @Override
    public Scope scope() {
        return memtables.contents().applied().scope();
    }

    @Override
    public ClockMap applied() {
        return memtables.contents().applied().map();
    }

    @Override
    public ClockMap flushed() {
        return memtables.contents().disk().flushed().map();
    }

    @Override
    public View view() {
        return openView().chargedTo(deletionCompactor.readOverhead());
    }

    @Override
    public View lastingView() {
        return openLastingView().chargedTo(deletionCompactor.readOverhead());
    }

    @Override
    public List<Write> prepare(Function<View, List<Edit>> choose, String writer, Tag first, WallTime now) {
        makeRoomForLocalWrites();
        try (StoreView view = openView()) {
            List<Edit> edits = liveValueCache
                    .boundedExpander(updatedFields(), view)
                    .expand(choose.apply(view), first, now.millis());
            return liveValueCache.prepare(view, edits, first, now);
        }
    }

    @Override
    public List<Write> prepareAsGiven(Function<View, List<Write>> make, String writer) {
        makeRoomForLocalWrites();
        try (StoreView view = openView()) {
            return make.apply(view);
        }
    }

    @Override
    public Draft draft(Function<View, List<Edit>> choose, String writer, long clock) {
        var target = new StoreDraft.Target(
                lineage, memtables, liveValueCache, this::openView, this::makeRoomForLocalWrites, this::applyLocal);
        try (StoreView view = openView()) {
            List<Edit> edits = new UpdateExpander(updatedFields(), view::find)
                    .expandForDraft(
                            choose.apply(view), clock, new CausalContext(lineage, view.applied()), view.highestStamp());
            var made = new StoreDraft(target, view, edits, clock);
            draft = made;
            return made;
        }
    }

    @Override
    public boolean isSpent(Tag first) {
        return liveValueCache.isSpent(first);
    }

    @Override
    public void applyLocal(List<Write> writes, List<TickRanges> spans) {
        long highestStamp = writes.stream().mapToLong(Write::stamp).max().orElse(0);
        writes.forEach(write -> updatedFields().note(write.key(), write.fields()));
        List<SortedRun> runs = List.of(WriteSorter.writes(writes));
        List<SortedRun> kept = memtables.add(runs, false, applied -> applied.advance(spans, highestStamp));
        flushIfDue();
        memtables.listener().afterWrites(kept, false);
    }

    @Override
    public void verify(List<Block> blocks) {
        parallelBlockSorter.verify(blocks);
    }

    @Override
    public void apply(List<Block> blocks) {
        memtables.flushWhileAbove(budget.backlogBytes());
        show(blocks);
    }

    @Override
    public void replay(List<Block> blocks) {
        try {
            memtables.flushWhileAbove(budget.backlogBytes());
        } catch (DiskFullException | StoreDamagedException _) {
            // Room for all that local writes may pile up, and for the remote ones that were waiting behind them.
            // No client or peer is being served yet, so what is usually kept back for them can be used too.
            memtables.flushWhileAbove(Math.max(3 * budget.backlogBytes(), HeapShare.heapBytes() * 3 / 5));
        }
        show(blocks);
    }

    @Override
    public long batchLimitBytes() {
        return budget.batchBytes();
    }

    @Override
    public void flush() {
        memtables.flush();
        afterFlush();
    }

    @Override
    public SnapshotReader readSnapshot(SnapshotRequest request) {
        var scanner = new SnapshotScanner(
                openLastingView(),
                lineage,
                request,
                new SnapshotScanner.Limits(budget.snapshotThreads(), budget.pageBytes()),
                host);
        scanners.removeIf(SnapshotScanner::isClosed);
        scanners.add(scanner);
        return scanner;
    }

    @Override
    public SnapshotInstaller stageSnapshot(ClockMap held) {
        WorkerPool threads = host.workers("install", budget.installThreads());
        var stager = new SnapshotStager(
                lineage, held, memtables.stage(), threads, budget.mergeBytes(), new SnapshotStager.Target() {
                    @Override
                    public RowSource view() {
                        return openView();
                    }

                    @Override
                    public void install(StagedFiles staging, ClockMap map, long highestStamp, ClockMap reclaimed) {
                        memtables.install(
                                staging,
                                new AppliedMaps(map, highestStamp, new ReclaimProgress(reclaimed, false), scope()));
                        sweeper.request();
                        memtables.listener().afterInstall();
                    }

                    @Override
                    public Scope scope() {
                        return RocksStore.this.scope();
                    }

                    @Override
                    public TombstoneWatch watch() {
                        return liveValueCache.tombstones();
                    }

                    @Override
                    public StoreListener listener() {
                        return memtables.listener();
                    }
                });
        installer = stager;
        return stager;
    }

    @Override
    public SnapshotCost estimateSnapshot(ClockMap base) {
        try (StoreView view = openView()) {
            Estimate estimate = SnapshotCostEstimator.estimate(
                    view,
                    new CausalContext(lineage, coversReclaimed(base) ? base : ClockMap.EMPTY),
                    budget.pageBytes());
            return new SnapshotCost(
                    estimate.packedBytes(), NANOSECONDS.toMillis(estimate.workNanos() / budget.snapshotThreads()));
        }
    }

    @Override
    public @Nullable PreparedSnapshot preparedSnapshot(ClockMap base, byte[] fromKey, RangeSet ranges) {
        PreparedSnapshot prepared = preparation instanceof PreparationTask started
                ? started.preparer().open(base, fromKey, ranges.intersect(scope().stored()))
                : null;
        // Asked afterwards, when the map covers whatever had been swept at the time of any scan that it was made from.
        if (prepared != null && !coversReclaimed(base)) {
            prepared.close();
            return null;
        }
        return prepared;
    }

    @Override
    public ClockMap reclaimed() {
        return memtables.contents().applied().reclaimProgress().map();
    }

    @Override
    public void reclaim(ClockMap map) {
        memtables.relabel(now -> now.raisedTo(map, lineage));
        sweeper.request();
    }

    /**
     * Gives the store a scope, and deletes the records outside it, durably and in one step. Call it just after opening.
     *
     * @throws IllegalStateException if the store has writes, and its scope lacks some of this one
     */
    public void restrictTo(Scope scope) {
        memtables.restrictTo(scope);
        deletionCompactor.planOutsideScope();
    }

    /** As {@link #view}, with the rows as they are stored. */
    public RowSource rows() {
        return openView();
    }

    public StoreChanges changes() {
        return memtables.changes();
    }

    /** A view whose {@link View#step} is at least this shows the users as they are now. From any thread, without blocking. */
    public long usersChangedAtStep() {
        return memtables.usersChangedAtStep();
    }

    @Override
    public UpdatedFields updatedFields() {
        return memtables.updatedFields();
    }

    @Override
    public boolean hasInternalRecords() {
        try (View view = view();
                RecordCursor users = view.scan(Key.USERS, "", "");
                RecordCursor history = view.scan(Key.HISTORY, "", "")) {
            return users.next() || history.next();
        } catch (StoreDamagedException _) {
            // The listener has heard of it, and such a store can give a peer none of them.
            return false;
        }
    }

    /** Replaces the listener. Any step that the new one misses is in a view that is taken after this call. */
    public void listen(StoreListener listener) {
        memtables.listen(listener);
    }

    /** Runs this before anything more becomes durable here, on one thread at a time. */
    public void beforeEachIngest(Runnable work) {
        memtables.beforeEachIngest(work);
    }

    /** Much work goes round damage, or only tries again, so only this listener may hear of it. On any thread. */
    public void onDamage(Consumer<StoreDamagedException> listener) {
        database.onDamage(listener);
    }

    /** No flush can succeed after that, so the listener must have the store opened again. On any thread. */
    public void onScratchFailure(Consumer<StoreFailedException> listener) {
        database.onScratchFailure(listener);
    }

    @Override
    public List<FileCheck> fileChecks() {
        return database.tableChecks(() -> memtables.readDisk(rows -> rows.tableSizes()));
    }

    @Override
    public boolean isTakingBacklog() {
        return memtables.schedule().isTakingBacklog();
    }

    public StoreHost host() {
        return host;
    }

    /** Blocks until the tombstones that have been {@linkplain #reclaim reclaimed} are gone. */
    public void sweep() {
        sweeper.sweep();
        deletionCompactor.runPlanned();
    }

    /** Blocks until {@link #updatedFields} is complete, which otherwise comes about in the background. */
    public void completeUpdatedFields() {
        if (partSearch != null) {
            partSearch.search();
        }
    }

    /** Keeps snapshots prepared from now on, in the background. Call it once, before anything is applied. */
    public void prepareSnapshots(PreparationPolicy policy) {
        preparation = new PreparationTask(preparedFolder, lineage, memtables, policy, host, host.wallMillis()).start();
    }

    /** Starts to delete the prepared snapshots, since the disk is full. Returns whether there are any. */
    public boolean dropPreparedSnapshots() {
        return preparation instanceof PreparationTask started && started.giveWay();
    }

    /** As {@link #prepareSnapshots}, for a caller that has its own idea of the time, and takes the steps itself. */
    public SnapshotPreparer snapshotPreparer(PreparationPolicy policy, long wallMillis) {
        PreparationTask manual = new PreparationTask(preparedFolder, lineage, memtables, policy, host, wallMillis);
        preparation = manual;
        return manual.preparer();
    }

    /** Blocks until no compaction is due, and takes every core for it. For a store that is being loaded, not served. */
    public void finishCompaction() {
        memtables.finishCompaction();
    }

    /**
     * Does not flush, since the log has everything. It also closes the snapshots that a stop has caught on their way in or
     * out, which would keep the folder locked. No thread may be using those.
     */
    @Override
    public void close() {
        scanners.forEach(SnapshotScanner::close);
        if (draft instanceof Draft unfinished) {
            unfinished.close();
        }
        if (installer instanceof SnapshotStager staging) {
            staging.close();
        }
        if (preparation instanceof PreparationTask started) {
            started.close();
        }
        if (partSearch != null) {
            partSearch.close();
        }
        flusher.close();
        sweeper.close();
        overflows.close();
        deletionCompactor.close();
        memtables.close();
        workers.close();
    }

    /** Not in applyLocal, since a write can be refused only before it is logged. */
    private void makeRoomForLocalWrites() {
        memtables.flushWhileAbove(2 * budget.backlogBytes());
    }

    private boolean coversReclaimed(ClockMap base) {
        return new CausalContext(lineage, base).covers(reclaimed());
    }

    private StoreView openView() {
        return new StoreView(memtables.retain(), hot);
    }

    /** Every open view keeps its runs on the heap, and a few of a backlog's worth each would exhaust it. */
    private StoreView openLastingView() {
        if (memtables.contents().heapBytes() <= budget.lastingViewBytes()) {
            return openView();
        }
        try {
            return new StoreView(memtables.flushAndRetainDisk(), new HotRecordCache(0));
        } catch (DiskFullException | StoreDamagedException _) {
            // No flush can succeed, so the runs stay on the heap with or without this view.
            return openView();
        }
    }

    private void show(List<Block> blocks) {
        memtables
                .schedule()
                .noteBatch(blocks.stream().mapToLong(Block::rawBytes).sum());
        List<TickRanges> spans = blocks.stream().map(Block::ranges).toList();
        long highestStamp = blocks.stream().mapToLong(Block::highestStamp).max().orElse(0);
        List<SortedRun> runs = parallelBlockSorter.fold(blocks);
        List<SortedRun> kept = memtables.add(runs, true, applied -> applied.advance(spans, highestStamp));
        flushIfDue();
        memtables.listener().afterWrites(kept, true);
    }

    private void flushIfDue() {
        if (memtables.schedule().isDue(memtables.contents())) {
            flusher.request();
        }
    }

    private void flushInBackground() {
        if (!memtables.schedule().isPutOff(memtables.contents())) {
            memtables.flushInBackground();
            afterFlush();
        }
    }

    private void afterFlush() {
        overflows.request();
        if (preparation instanceof PreparationTask started) {
            started.request();
        }
    }
}
