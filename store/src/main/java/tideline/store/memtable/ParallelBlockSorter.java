package tideline.store.memtable;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.record.block.Block;
import tideline.record.entry.TombstoneWatch;
import tideline.store.row.SortedRun;
import tideline.store.row.WriteSorter;
import tideline.store.work.WorkerPool;

/**
 * Folds blocks from peers, on as many cores as they are worth. A large block is folded as soon as it is verified,
 * while it is decoded and still in the cache, and its run is put by until the block has been logged.
 */
public final class ParallelBlockSorter {
    /** About what a core's cache can sort. Smaller blocks are folded together up to this size. */
    private static final int SHARE_BYTES = Thresholds.of(2 << 20, 1_000);

    /** More than a live block has, even in a storm. The workers have a low priority, and a live stream must not wait for them. */
    private static final int LARGE_BYTES = Thresholds.of(3 << 20, 500);

    private final WorkerPool workers;
    private final long maxPutByBytes;
    private final TombstoneWatch watch;

    /** Weak, since a block may yet be dropped as a duplicate or with its link. */
    private final Map<Block, List<SortedRun>> putBy = new WeakHashMap<>();

    public ParallelBlockSorter(WorkerPool workers, long maxPutByBytes, TombstoneWatch watch) {
        this.watch = watch;
        this.workers = workers;
        this.maxPutByBytes = maxPutByBytes;
    }

    public void verify(List<Block> blocks) {
        List<Block> large = new ArrayList<>();
        for (Block block : blocks) {
            if (block.rawBytes() < LARGE_BYTES) {
                block.verify();
            } else {
                large.add(block);
            }
        }
        workers.forEach(large, block -> {
            // One that brings this replica's own writes back is logged without them, and so applied as another block.
            if (block.ranges().indexOf(watch.clock()) < 0 && hasRoom()) {
                // Folding decodes the block, and that verifies it.
                put(block, WriteSorter.packed(List.of(block), watch));
            } else {
                block.verify();
            }
        });
    }

    public List<SortedRun> fold(List<Block> blocks) {
        List<SortedRun> runs = new ArrayList<>();
        List<List<Block>> shares = new ArrayList<>();
        long shareBytes = 0;
        for (Block block : blocks) {
            if (take(block) instanceof List<SortedRun> folded) {
                runs.addAll(folded);
                continue;
            }
            shareBytes += block.rawBytes();
            if (shares.isEmpty() || shareBytes > SHARE_BYTES) {
                shares.add(new ArrayList<>());
                shareBytes = block.rawBytes();
            }
            shares.getLast().add(block);
        }
        if (shares.size() == 1) {
            runs.addAll(WriteSorter.packed(shares.getFirst(), watch));
        } else {
            workers.map(shares, share -> WriteSorter.packed(share, watch)).forEach(runs::addAll);
        }
        return runs;
    }

    private synchronized boolean hasRoom() {
        return putBy.values().stream()
                        .flatMap(List::stream)
                        .mapToLong(SortedRun::sizeBytes)
                        .sum()
                < maxPutByBytes;
    }

    private synchronized void put(Block block, List<SortedRun> runs) {
        putBy.put(block, runs);
    }

    private synchronized @Nullable List<SortedRun> take(Block block) {
        return putBy.remove(block);
    }
}
