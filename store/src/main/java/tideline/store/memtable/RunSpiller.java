package tideline.store.memtable;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tideline.base.budget.Thresholds;
import tideline.base.disk.DiskFullException;
import tideline.store.memtable.Layers.Spilled;
import tideline.store.memtable.StoreState.Layer;
import tideline.store.rocks.RocksDatabase;
import tideline.store.rocks.RunFile;
import tideline.store.row.PackedRun;
import tideline.store.row.SortedRun;
import tideline.store.work.StoreHost;

/** Moves packed runs from the heap to a scratch file, where readers still see them, and bounds what waits there. */
final class RunSpiller {
    /** About 30 million of the railway's writes, which a start after a crash would replay. */
    private static final long MOST_BYTES = Thresholds.of(1_200 << 20, 20_000);

    /** A scan reads a page of each, as does the first read of a record that they all have. */
    private static final int MOST_RUNS = Thresholds.of(1_000, 20);

    /** Bounds what a read of any one record has to merge. */
    private static final long MOST_BYTES_OF_A_KEY = Thresholds.of(32 << 20, 8_000);

    /** Beyond the room that the flush needs, which is at most what is spilled. */
    private static final long KEEP_FREE_BYTES = Thresholds.of(1 << 30, 2_000);

    /** By then readers have spent about half as much on the runs as their flush will take. */
    private static final int MOST_READS_OF_A_PAGE = 10;

    private static final long LONGEST_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final RocksDatabase database;
    private final StoreHost host;

    RunSpiller(RocksDatabase database, StoreHost host) {
        this.database = database;
        this.host = host;
    }

    /** Whether these must be flushed, and no more be added to them. */
    boolean isFull(Spilled spilled) {
        return spilled.lastFile() instanceof RunFile file
                && (spilled.runs() >= MOST_RUNS
                        || spilled.fileBytes() >= MOST_BYTES
                        || spilled.keyBytes() >= MOST_BYTES_OF_A_KEY
                        || file.readsOfMeanPage() >= MOST_READS_OF_A_PAGE
                        || host.nanoTime() - file.madeNanos() >= LONGEST_NANOS
                        || !hasRoomFor(spilled.fileBytes()));
    }

    /**
     * Layers for new runs, with no step yet. Each that is spilled has a share of its file. The others stay on the heap,
     * which only brings the flush sooner. For one thread at a time.
     */
    List<Layer> spill(List<SortedRun> runs, Spilled fresh) {
        List<Layer> layers = new ArrayList<>(runs.stream().map(Layer::onHeap).toList());
        if (runs.stream().noneMatch(PackedRun.class::isInstance) || isFull(fresh) || !hasRoomFor(0)) {
            return layers;
        }
        try {
            RunFile file = fileFor(fresh);
            try {
                layers.replaceAll(layer -> layer.run() instanceof PackedRun run ? spill(run, file) : layer);
            } finally {
                file.release();
            }
        } catch (DiskFullException _) {
            // The flush will meet that too.
        } catch (UncheckedIOException e) {
            host.report("store-spill", e);
        }
        return layers;
    }

    private static Layer spill(PackedRun run, RunFile file) {
        Layer layer = new Layer(run.movedTo(file), 0, file);
        file.retain();
        return layer;
    }

    /** A file serves the runs of one flush, so that it goes when they do. */
    private RunFile fileFor(Spilled fresh) {
        return fresh.lastFile() instanceof RunFile file && file.tryRetain() ? file : database.newRunFile();
    }

    private boolean hasRoomFor(long flushBytes) {
        return database.freeBytes() >= KEEP_FREE_BYTES + 2 * flushBytes;
    }
}
