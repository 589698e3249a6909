package tideline.query.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.store.row.KeyRange;
import tideline.store.row.SortedRun;
import tideline.store.row.StoreListener.Step;

/**
 * The store's steps that one index has yet to take. A step arrives as the store's own runs, which costs its writer next to
 * nothing, and is later <em>sifted</em> down to the entries that the index needs. Thread-safe.
 */
final class ChangeQueue {
    /** The objects around a run, which outweigh a single write's. */
    private static final int RUN_OVERHEAD_BYTES = 160;

    sealed interface Change {
        long step();
    }

    record Writes(long step, List<SortedRun> runs) implements Change {}

    /** @param staged what the index made of the snapshot's rows */
    record Install(long step, ClockMap map, StagedIndex staged) implements Change {}

    /**
     * A step of which the index knows nothing.
     *
     * @param isOverflow whether the queue was full. Otherwise it came in files, which the index did not follow
     */
    record Gap(long step, long highestStamp, boolean isOverflow) implements Change {}

    private final Indexer indexer;
    private final IndexSpace space;
    private final Queue<Change> arrived = new ConcurrentLinkedQueue<>();
    private final Queue<Change> sifted = new ArrayDeque<>();
    private final AtomicLong heapBytes = new AtomicLong();
    private final AtomicLong rows = new AtomicLong();
    private long siftedBytes;

    ChangeQueue(Indexer indexer, IndexSpace space) {
        this.space = space;
        this.indexer = indexer;
    }

    long heapBytes() {
        return heapBytes.get();
    }

    long rows() {
        return rows.get();
    }

    /** Never waits. An index that is so far behind loses track instead, and is built again. */
    void offerWrites(Step step, List<SortedRun> runs) {
        List<SortedRun> relevant =
                runs.stream().filter(run -> run.bytesIn(indexer.keys()) > 0).toList();
        if (relevant.isEmpty()) {
            return;
        }
        if (heapBytes() > space.maxQueueBytes()) {
            arrived.add(new Gap(step.number(), step.highestStamp(), true));
        } else {
            count(relevant, 1);
            arrived.add(new Writes(step.number(), relevant));
        }
    }

    void offerUnseen(Step step, List<KeyRange> keys) {
        if (keys.stream().anyMatch(range -> range.within(indexer.keys()).isPresent())) {
            arrived.add(new Gap(step.number(), step.highestStamp(), false));
        }
    }

    void offerInstall(Step step, @Nullable StagedIndex staged) {
        arrived.add(
                staged == null
                        ? new Gap(step.number(), step.highestStamp(), false)
                        : new Install(step.number(), step.map(), staged));
    }

    /** As far as there is room. */
    synchronized void sift() {
        long maxBytes = space.maxSiftedBytes();
        while (siftedBytes < maxBytes && arrived.poll() instanceof Change change) {
            if (change instanceof Writes(long step, List<SortedRun> runs)) {
                List<SortedRun> kept = sift(runs);
                siftedBytes += count(kept, 1);
                count(runs, -1);
                if (!kept.isEmpty()) {
                    sifted.add(new Writes(step, kept));
                }
            } else {
                if (change instanceof Gap gap) {
                    indexer.noteUnseenWrites(gap.highestStamp());
                }
                sifted.add(change);
            }
        }
    }

    synchronized List<SortedRun> sift(List<SortedRun> runs) {
        return runs.stream()
                .map(run -> run.sifted(indexer.keys(), indexer::sift))
                .filter(run -> run.size() > 0)
                .toList();
    }

    synchronized void noteUnseenWrites(long highestStamp) {
        indexer.noteUnseenWrites(highestStamp);
    }

    /** The next few, sifted and in order. None, once all have been taken. */
    synchronized List<Change> takeThrough(long step) {
        sift();
        List<Change> taken = new ArrayList<>();
        while (sifted.peek() instanceof Change change && change.step() <= step) {
            taken.add(sifted.remove());
            if (change instanceof Writes writes) {
                siftedBytes += count(writes.runs(), -1);
            }
        }
        return taken;
    }

    /** Returns the change in bytes. */
    private long count(List<SortedRun> runs, int sign) {
        long bytes = 0;
        for (SortedRun run : runs) {
            bytes += sign * (run.sizeBytes() + RUN_OVERHEAD_BYTES);
            rows.addAndGet(sign * (long) run.size());
        }
        heapBytes.addAndGet(bytes);
        return bytes;
    }
}
