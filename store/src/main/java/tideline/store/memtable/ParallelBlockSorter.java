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

    private final WorkerPool workers;
    private final long maxPutByBytes;
    private final TombstoneWatch watch;

    /** Weak, since a block may yet be dropped as a duplicate or with its link. */
    private final Map<Block, SortedRun> putBy = new WeakHashMap<>();

    public ParallelBlockSorter(WorkerPool workers, long maxPutByBytes, TombstoneWatch watch) {
        this.watch = watch;
        this.workers = workers;
        this.maxPutByBytes = maxPutByBytes;
    }

    public void verify(List<Block> blocks) {
        List<Block> large = new ArrayList<>();
        for (Block block : blocks) {
            if (block.rawBytes() < SHARE_BYTES / 2) {
                block.verify();
            } else {
                large.add(block);
            }
        }
        workers.forEach(large, block -> {
            if (hasRoom()) {
                // Folding decodes the block, and that verifies it.
                put(block, WriteSorter.blocks(List.of(block), watch));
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
            if (take(block) instanceof SortedRun run) {
                runs.add(run);
                continue;
            }
            shareBytes += block.rawBytes();
            if (shares.isEmpty() || shareBytes > SHARE_BYTES) {
                shares.add(new ArrayList<>());
                shareBytes = block.rawBytes();
            }
            shares.getLast().add(block);
        }
        runs.addAll(
                shares.size() == 1
                        ? List.of(WriteSorter.blocks(shares.getFirst(), watch))
                        : workers.map(shares, share -> WriteSorter.blocks(share, watch)));
        return runs;
    }

    private synchronized boolean hasRoom() {
        return putBy.values().stream().mapToLong(SortedRun::sizeBytes).sum() < maxPutByBytes;
    }

    private synchronized void put(Block block, SortedRun run) {
        putBy.put(block, run);
    }

    private synchronized @Nullable SortedRun take(Block block) {
        return putBy.remove(block);
    }
}
