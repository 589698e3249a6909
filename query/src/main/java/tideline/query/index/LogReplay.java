package tideline.query.index;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.range.Scope;
import tideline.store.api.Store;
import tideline.store.row.SortedRun;
import tideline.store.row.WriteSorter;

/**
 * The writes between an index's checkpoint and the store as it started. The log is the index's write-ahead log, just as it
 * is the store's.
 *
 * @param scope the store's, which has skipped the logged writes outside it
 * @param end of the log at the start, when the store had applied all of it
 * @param turn shared with other indexes. A block may take tens of megabytes to sort, so only the holder may have any in hand.
 */
record LogReplay(Log log, Scope scope, CausalContext saved, long end, Lock turn) {
    private static final int READ_BYTES = 256 << 10;

    /** Null unless the log accounts for the whole difference, as it does not after a snapshot or with an older disk. */
    static @Nullable LogReplay between(ClockMap saved, Store store, Log log, Lineage lineage, Lock turn) {
        LogExtent extent = log.extent();
        CausalContext shown = new CausalContext(lineage, store.applied());
        if (!lineage.knows(saved) || !shown.covers(saved) || !shown.covers(extent.newest())) {
            return null;
        }
        CausalContext held = new CausalContext(lineage, saved);
        return held.covers(extent.oldest()) ? new LogReplay(log, store.scope(), held, extent.end(), turn) : null;
    }

    /** Returns false if some of them have left the log since. */
    boolean run(UnaryOperator<List<SortedRun>> sift, long batchBytes, Consumer<List<SortedRun>> join) {
        List<SortedRun> batch = new ArrayList<>();
        long gatheredBytes = 0;
        long position = log.find(saved);
        if (!saved.covers(log.extent().oldest())) {
            return false;
        }
        while (position < end) {
            turn.lock();
            try {
                if (!(log.read(position, end, saved, READ_BYTES) instanceof LogRead.Found(var blocks, long next))) {
                    return false;
                }
                // One at a time, since a read is measured as it is packed, and may unpack to a thousand times that.
                for (Block block : blocks) {
                    for (SortedRun run : sift.apply(
                            List.of(WriteSorter.blocks(List.of(block)).within(scope)))) {
                        batch.add(run);
                        gatheredBytes += run.sizeBytes();
                    }
                    if (gatheredBytes >= batchBytes) {
                        join.accept(batch);
                        batch.clear();
                        gatheredBytes = 0;
                    }
                }
                position = next;
            } finally {
                turn.unlock();
            }
        }
        join.accept(batch);
        return true;
    }
}
