package tideline.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import tideline.record.Thresholds;
import tideline.record.block.Block;
import tideline.store.run.Fold;
import tideline.store.run.Run;
import tideline.store.work.Workers;

/**
 * Folds blocks from peers, on as many cores as they are worth. A large block is folded as soon as it is verified,
 * while it is decoded and still in the cache, and its run is put by until the block has been logged.
 */
final class BlockFolder {
    /** About what a core's cache can sort. Smaller blocks are folded together up to this size. */
    private static final int SHARE_BYTES = Thresholds.of(2 << 20, 1_000);

    private final Workers workers;
    private final long maxPutByBytes;

    /** Weak, since a block may yet be dropped as a duplicate or with its link. */
    private final Map<Block, Run> putBy = new WeakHashMap<>();

    BlockFolder(Workers workers, long maxPutByBytes) {
        this.workers = workers;
        this.maxPutByBytes = maxPutByBytes;
    }

    void verify(List<Block> blocks) {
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
                put(block, Fold.blocks(List.of(block)));
            } else {
                block.verify();
            }
        });
    }

    List<Run> fold(List<Block> blocks) {
        List<Run> runs = new ArrayList<>();
        List<List<Block>> shares = new ArrayList<>();
        long shareBytes = SHARE_BYTES;
        for (Block block : blocks) {
            if (take(block) instanceof Run run) {
                runs.add(run);
                continue;
            }
            shareBytes += block.rawBytes();
            if (shareBytes > SHARE_BYTES) {
                shares.add(new ArrayList<>());
                shareBytes = block.rawBytes();
            }
            shares.getLast().add(block);
        }
        runs.addAll(shares.size() == 1 ? List.of(Fold.blocks(shares.getFirst())) : workers.map(shares, Fold::blocks));
        return runs;
    }

    private synchronized boolean hasRoom() {
        return putBy.values().stream().mapToLong(Run::sizeBytes).sum() < maxPutByBytes;
    }

    private synchronized void put(Block block, Run run) {
        putBy.put(block, run);
    }

    private synchronized @Nullable Run take(Block block) {
        return putBy.remove(block);
    }
}
