package tideline.query.index;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.budget.Thresholds;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.query.segment.IndexFailure;
import tideline.store.RocksStore;
import tideline.store.work.StoreHost;

/** Decides when one index is joined, tidied, saved and built, and what becomes of it after a failure. Thread-safe. */
final class IndexMaintainer {
    private static final Logger LOG = LoggerFactory.getLogger(IndexMaintainer.class);

    /** The next query joins whatever less than this is waiting, in a few milliseconds. */
    private static final long WORTH_JOINING_BYTES = Thresholds.of(512 << 10, 512);

    /** While queries keep coming it is less, so that they seldom find anything to join. */
    private static final long WORTH_JOINING_IF_WANTED_BYTES = Thresholds.of(16 << 10, 256);

    private static final long LATELY_NANOS = SECONDS.toNanos(2);
    private static final long CHECKPOINT_NANOS = SECONDS.toNanos(30);

    /** A restart goes through so many of the log's writes in about two seconds. */
    private static final long CHECKPOINT_WRITES = Thresholds.of(4_000_000, 50);

    private static final long FIRST_PAUSE_NANOS = SECONDS.toNanos(1);
    private static final long LONGEST_PAUSE_NANOS = MINUTES.toNanos(10);

    /** When the last checkpoint was taken, and where the log then ended. */
    private record Saved(long nanos, long logEnd) {}

    private final SecondaryIndex index;
    private final IndexCheckpoint checkpoint;
    private final IndexRewriter rewriter;
    private final IndexSpace space;
    private final RocksStore store;
    private final Log log;
    private final StoreHost host;
    private volatile Saved saved;

    /** Whether it has been built, or has taken a snapshot, or has yet to replay the log, since then. */
    private volatile boolean hasUnloggedWork;

    private volatile long wantedNanos;
    private volatile long pausedUntilNanos;
    private volatile long nextPauseNanos = FIRST_PAUSE_NANOS;

    /** What it took of the disk when it last had to give that up. */
    private volatile long neededBytes;

    IndexMaintainer(SecondaryIndex index, IndexSpace space, RocksStore store, Log log, StoreHost host) {
        this.index = index;
        this.checkpoint = new IndexCheckpoint(index.folder());
        this.rewriter = new IndexRewriter(index, space, store::view);
        this.space = space;
        this.store = store;
        this.log = log;
        this.host = host;
        pausedUntilNanos = host.nanoTime();
        wantedNanos = pausedUntilNanos - LATELY_NANOS;
        saved = new Saved(pausedUntilNanos, log.extent().end());
    }

    SecondaryIndex index() {
        return index;
    }

    /** Goes on from the files of an earlier run, if they are of use. Nothing may be writing to the store yet. */
    void resume(Lineage lineage, Lock replayTurn) {
        if (checkpoint.load() instanceof IndexState state
                && LogReplay.between(state.map(), store, log, lineage, replayTurn) instanceof LogReplay since) {
            index.resume(state, since);
            hasUnloggedWork = true;
        } else {
            checkpoint.drop();
        }
    }

    /** Whether it is unbuilt, and waits for room or for a failure to pass. */
    boolean isPaused() {
        return !index.state().isBuilt()
                && (index.isRetired() || pausedUntilNanos - host.nanoTime() > 0 || !space.isLeftFor(neededBytes, 0));
    }

    void noteWanted() {
        wantedNanos = host.nanoTime();
    }

    /** How long ago a query asked for it. */
    long unwantedNanos() {
        return host.nanoTime() - wantedNanos;
    }

    boolean isLatelyWanted() {
        return unwantedNanos() < LATELY_NANOS;
    }

    boolean isQueriedInBacklog() {
        return isLatelyWanted() && store.isTakingBacklog() && index.state().isBuilt();
    }

    /** Cheap enough to ask at each of the store's steps. */
    boolean hasWork() {
        return index.changes().heapBytes() >= worthJoiningBytes()
                || log.extent().end() - saved.logEnd() >= CHECKPOINT_WRITES;
    }

    /** A short turn at all but building. Returns whether there is more to do. For one thread at a time. */
    boolean step() {
        boolean isHurried = store.isTakingBacklog();
        boolean isCheckpointDue = isCheckpointDue(isHurried);
        hasUnloggedWork &= !isCheckpointDue;
        return attempt(() -> {
            index.changes().sift();
            if (isCheckpointDue
                    || index.changes().heapBytes() >= (isHurried ? space.batchBytes() : worthJoiningBytes())) {
                index.read(store::view).close();
            }
            if (isCheckpointDue) {
                save();
            }
            return rewriter.step(isHurried);
        });
    }

    void buildSlice(IndexBuilder builder, Runnable chore) {
        attempt(() -> {
            builder.buildSlice(index, chore);
            if (index.state().isBuilt()) {
                nextPauseNanos = FIRST_PAUSE_NANOS;
                neededBytes = 0;
                hasUnloggedWork = true;
            }
            return true;
        });
    }

    /**
     * On the thread that applies a backlog, which is thus held to the index's pace when the background work is not. While
     * queries come it waits for every step to be joined, or each of them would find a new step to join, and they would pile up.
     */
    void keepUpWithBacklog() {
        attempt(() -> {
            index.changes().sift();
            if (index.changes().heapBytes()
                    >= (isQueriedInBacklog() ? WORTH_JOINING_IF_WANTED_BYTES : space.maxSiftedBytes())) {
                index.read(store::view).close();
            }
            return true;
        });
    }

    void beginStaging(int threads) {
        attempt(() -> {
            index.beginStaging(store::view, space.builderBytes(threads));
            return true;
        });
    }

    void noteInstall() {
        hasUnloggedWork = true;
    }

    /** Damage is repaired at once. Any other failure is likely to come again, so the build waits. */
    void fail(RuntimeException failure) {
        if (!(failure instanceof IndexFailure)) {
            host.report("indexing", failure);
        }
        LOG.warn(
                "the index in {} will be built again: {}", index.folder().path().getFileName(), failure.toString());
        if (!(failure instanceof IndexFailure known && known.isDamage()) || nextPauseNanos > FIRST_PAUSE_NANOS) {
            pausedUntilNanos = host.nanoTime() + nextPauseNanos;
            neededBytes = index.folder().diskBytes();
        }
        nextPauseNanos = Math.min(2 * nextPauseNanos, LONGEST_PAUSE_NANOS);
        forget();
    }

    /** Frees its disk, and is built again once there is room for as much. */
    void giveWay() {
        if (index.folder().diskBytes() > 0) {
            neededBytes = Math.max(neededBytes, index.folder().diskBytes());
            forget();
        }
    }

    /** For an index that has been {@linkplain Index#retire retired}. Queries that are reading it go on. */
    void discard() {
        forget();
        index.folder().path().toFile().delete();
        space.forget(index.folder());
    }

    /** Saves it, so that the next start has nothing to replay. No query may be under way. */
    void close() {
        attempt(() -> {
            index.read(store::view).close();
            save();
            return true;
        });
        index.folder().close();
    }

    private long worthJoiningBytes() {
        return isLatelyWanted() ? WORTH_JOINING_IF_WANTED_BYTES : WORTH_JOINING_BYTES;
    }

    /** A backlog is left to gather for longer. What the log cannot repeat is saved at once. */
    private boolean isCheckpointDue(boolean isHurried) {
        Saved last = saved;
        long writes = log.extent().end() - last.logEnd();
        return writes >= (isHurried ? 2 : 1) * CHECKPOINT_WRITES
                || (writes > 0 && host.nanoTime() - last.nanos() >= CHECKPOINT_NANOS)
                || hasUnloggedWork;
    }

    private void save() {
        saved = new Saved(host.nanoTime(), log.extent().end());
        try {
            checkpoint.save(index.hold());
        } catch (IndexFailure failure) {
            // The index itself is sound. If it runs out of room too, it will find that out.
            LOG.debug("no checkpoint was taken: {}", failure.getMessage());
        }
    }

    private void forget() {
        index.forget();
        checkpoint.drop();
    }

    private boolean attempt(BooleanSupplier work) {
        try {
            return work.getAsBoolean();
        } catch (RuntimeException failure) {
            fail(failure);
            return false;
        }
    }
}
