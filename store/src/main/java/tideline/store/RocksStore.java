package tideline.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.budget.HeapShare;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.Spans;
import tideline.clock.Tag;
import tideline.record.DiskFullException;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.store.prepared.PreparationPolicy;
import tideline.store.prepared.SnapshotPreparer;
import tideline.store.rocks.Database;
import tideline.store.rocks.Staging;
import tideline.store.run.Fold;
import tideline.store.run.Run;
import tideline.store.snapshot.ChunkMaker;
import tideline.store.snapshot.CostEstimator;
import tideline.store.snapshot.CostEstimator.Estimate;
import tideline.store.snapshot.RowSource;
import tideline.store.snapshot.SnapshotStager;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;
import tideline.store.work.Workers;

/**
 * A store in RocksDB, with one row to a record. Every write, local or remote, alone or among millions, goes one way:
 * it is folded into a sorted run on the heap, where readers see it at once, and later ingested as part of a file.
 */
public final class RocksStore implements Store {
    private final Lineage lineage;
    private final Budget budget;
    private final StoreHost host;
    private final Workers workers;
    private final BlockFolder blockFolder;
    private final HotRecords hot;
    private final Standings standings;
    private final Tiers tiers;
    private final BackgroundTask flusher;
    private final BlobCompactor blobs;
    private final Sweeper sweeper;
    private final Compactions compactions;
    private final Path preparedFolder;
    private volatile @Nullable Preparation preparation;

    RocksStore(Path folder, Lineage lineage, Budget budget) {
        this(folder, lineage, budget, new SystemHost());
    }

    public RocksStore(Path folder, Lineage lineage, Budget budget, StoreHost host) {
        this.host = host;
        this.lineage = lineage;
        this.budget = budget;
        this.preparedFolder = folder.resolve("prepared");
        this.workers = host.workers("store", budget.foldThreads());
        this.hot = new HotRecords(budget.cacheBytes() / 3);
        this.standings = new Standings(lineage, budget.cacheBytes() * 2 / 3);
        this.blockFolder = new BlockFolder(workers, budget.backlogBytes() * 2 / 3);
        // RocksDB starts its compaction threads here, and they inherit the worker's low priority.
        this.tiers =
                new Tiers(Workers.await(workers.supply(() -> Database.open(folder, host))), lineage, workers, host);
        this.compactions = new Compactions(tiers, host);
        this.blobs = new BlobCompactor(tiers, compactions, host);
        this.sweeper = new Sweeper(tiers, lineage, blobs, compactions, host);
        this.flusher = new BackgroundTask(host, "store-flush", this::flush);
    }

    /** Opens the store in a folder, or makes an empty one there. */
    public static RocksStore open(Path folder, Lineage lineage) {
        return new RocksStore(folder, lineage, Budget.forHeap(HeapShare.heapBytes()));
    }

    @Override
    public ClockMap applied() {
        return tiers.contents().applied().map();
    }

    @Override
    public ClockMap flushed() {
        return tiers.contents().disk().flushed().map();
    }

    @Override
    public View view() {
        return openView();
    }

    @Override
    public View lastingView() {
        return openLastingView();
    }

    @Override
    public List<Write> prepare(Function<View, List<Edit>> choose, String writer, Tag first, long wallMillis) {
        // Here and not in applyLocal, since a write can still be refused before it is logged.
        tiers.flushWhileAbove(2 * budget.backlogBytes());
        try (ContentsView view = openView()) {
            return standings.prepare(view, choose.apply(view), writer, first, wallMillis);
        }
    }

    @Override
    public void applyLocal(List<Write> writes, List<Spans> spans) {
        long highestStamp = writes.stream().mapToLong(Write::stamp).max().orElse(0);
        List<Run> runs = List.of(Fold.writes(writes));
        tiers.add(runs, applied -> applied.advance(spans, highestStamp));
        flushIfDue();
        tiers.listener().afterWrites(runs, false);
    }

    @Override
    public void verify(List<Block> blocks) {
        blockFolder.verify(blocks);
    }

    @Override
    public void apply(List<Block> blocks) {
        tiers.flushWhileAbove(budget.backlogBytes());
        show(blocks);
    }

    @Override
    public void replay(List<Block> blocks) {
        try {
            tiers.flushWhileAbove(budget.backlogBytes());
        } catch (DiskFullException _) {
            // Room for all that local writes may pile up, and for the remote ones that were waiting behind them.
            // No client or peer is being served yet, so what is usually kept back for them can be used too.
            tiers.flushWhileAbove(Math.max(3 * budget.backlogBytes(), HeapShare.heapBytes() * 3 / 5));
        }
        show(blocks);
    }

    @Override
    public long batchLimitBytes() {
        return budget.batchBytes();
    }

    @Override
    public void flush() {
        tiers.flush();
        blobs.request();
        if (preparation instanceof Preparation started) {
            started.request();
        }
    }

    @Override
    public SnapshotReader readSnapshot(ClockMap base, byte[] fromKey) {
        return new ChunkMaker(
                openLastingView(),
                lineage,
                base,
                fromKey,
                new ChunkMaker.Limits(budget.snapshotThreads(), budget.pageBytes()),
                host);
    }

    @Override
    public SnapshotInstaller stageSnapshot(ClockMap held) {
        Workers threads = host.workers("install", budget.installThreads());
        return new SnapshotStager(
                lineage, held, tiers.stage(), threads, budget.mergeBytes(), new SnapshotStager.Target() {
                    @Override
                    public RowSource view() {
                        return openView();
                    }

                    @Override
                    public void install(Staging staging, ClockMap map, long highestStamp, ClockMap reclaimed) {
                        tiers.install(staging, new Applied(map, highestStamp, new Reclamation(reclaimed, false)));
                        sweeper.request();
                        tiers.listener().afterInstall();
                    }

                    @Override
                    public StoreListener listener() {
                        return tiers.listener();
                    }
                });
    }

    @Override
    public SnapshotCost estimateSnapshot(ClockMap base) {
        try (ContentsView view = openView()) {
            Estimate estimate = CostEstimator.estimate(
                    view, new Coverage(lineage, coversReclaimed(base) ? base : ClockMap.EMPTY), budget.pageBytes());
            return new SnapshotCost(
                    estimate.packedBytes(), NANOSECONDS.toMillis(estimate.workNanos() / budget.snapshotThreads()));
        }
    }

    @Override
    public @Nullable PreparedSnapshot preparedSnapshot(ClockMap base, byte[] fromKey) {
        PreparedSnapshot prepared =
                preparation instanceof Preparation started ? started.preparer().open(base, fromKey) : null;
        // Asked afterwards, when the map covers whatever had been swept at the time of any scan that it was made from.
        if (prepared != null && !coversReclaimed(base)) {
            prepared.close();
            return null;
        }
        return prepared;
    }

    @Override
    public ClockMap reclaimed() {
        return tiers.contents().applied().reclamation().map();
    }

    @Override
    public void reclaim(ClockMap map) {
        tiers.relabel(now -> now.raisedTo(map, lineage));
        sweeper.request();
    }

    /** As {@link #view}, with the rows as they are stored. */
    public RowSource rows() {
        return openView();
    }

    /** Replaces the listener. Any step that the new one misses is in a view that is taken after this call. */
    public void listen(StoreListener listener) {
        tiers.listen(listener);
    }

    /** Whether large batches of remote writes have come in the last moments. */
    public boolean isTakingBacklog() {
        return tiers.isTakingBacklog();
    }

    public StoreHost host() {
        return host;
    }

    /** Blocks until the removals that have been {@linkplain #reclaim reclaimed} are gone. */
    public void sweep() {
        sweeper.sweep();
        compactions.runPlanned();
    }

    /** Keeps snapshots prepared from now on, in the background. Call it once, before anything is applied. */
    public void prepareSnapshots(PreparationPolicy policy) {
        preparation = new Preparation(preparedFolder, lineage, tiers, policy, host, host.wallMillis()).start();
    }

    /** Starts to delete the prepared snapshots, since the disk is full. Returns whether there are any. */
    public boolean dropPreparedSnapshots() {
        return preparation instanceof Preparation started && started.giveWay();
    }

    /** As {@link #prepareSnapshots}, for a caller that has its own idea of the time, and takes the steps itself. */
    public SnapshotPreparer snapshotPreparer(PreparationPolicy policy, long wallMillis) {
        Preparation manual = new Preparation(preparedFolder, lineage, tiers, policy, host, wallMillis);
        preparation = manual;
        return manual.preparer();
    }

    /** Blocks until no compaction is due, and takes every core for it. For a store that is being loaded, not served. */
    public void finishCompaction() {
        tiers.finishCompaction();
    }

    /** Does not flush, since the log has everything. */
    @Override
    public void close() {
        if (preparation instanceof Preparation started) {
            started.close();
        }
        flusher.close();
        sweeper.close();
        blobs.close();
        compactions.close();
        tiers.close();
        workers.close();
    }

    private boolean coversReclaimed(ClockMap base) {
        return new Coverage(lineage, base).covers(reclaimed());
    }

    private ContentsView openView() {
        return new ContentsView(tiers.retain(), hot);
    }

    /** Every open view keeps its runs on the heap, and a few of a backlog's worth each would exhaust it. */
    private ContentsView openLastingView() {
        if (tiers.contents().heapBytes() <= budget.lastingViewBytes()) {
            return openView();
        }
        try {
            return new ContentsView(tiers.flushAndRetainDisk(), new HotRecords(0));
        } catch (DiskFullException _) {
            // No flush can succeed, so the runs stay on the heap with or without this view.
            return openView();
        }
    }

    private void show(List<Block> blocks) {
        if (blocks.stream().mapToLong(Block::rawBytes).sum() >= budget.flushBytes() / 2) {
            tiers.noteBacklog();
        }
        List<Spans> spans = blocks.stream().map(Block::spans).toList();
        long highestStamp = blocks.stream().mapToLong(Block::highestStamp).max().orElse(0);
        List<Run> runs = blockFolder.fold(blocks);
        tiers.add(runs, applied -> applied.advance(spans, highestStamp));
        flushIfDue();
        tiers.listener().afterWrites(runs, true);
    }

    /** A backlog is gathered for longer: each row on disk then stands for more writes, and reads search fewer files. */
    private void flushIfDue() {
        long dueBytes = tiers.isTakingBacklog() ? budget.backlogBytes() / 2 : budget.flushBytes();
        if (tiers.contents().freshBytes() >= dueBytes) {
            flusher.request();
        }
    }
}
