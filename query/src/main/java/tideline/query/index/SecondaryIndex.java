package tideline.query.index;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.query.segment.IndexFailure;
import tideline.query.segment.LevelsEdit;
import tideline.query.segment.RowFinder;
import tideline.query.segment.SegmentFolder;
import tideline.query.segment.SegmentLevels;
import tideline.record.entry.StoredRecord;
import tideline.store.api.View;
import tideline.store.row.KeyRange;
import tideline.store.row.MergedCursor;
import tideline.store.row.RowCursor;
import tideline.store.row.SortedRun;
import tideline.store.work.StoreHost;
import tideline.store.work.WorkerPool;

/**
 * One index, and the lock under which it moves from one {@link IndexState} to the next. Thread-safe.
 *
 * <p>The store's steps wait in a queue, since a large batch costs far less a row. Whoever needs the index takes the lock,
 * takes a view, and joins the steps up to that view's into the index. The two then show the same instant, and the lock
 * is not needed to read them.
 */
final class SecondaryIndex {
    /** A larger batch is joined on several cores, since queries wait for it. This much takes some 20 ms. */
    private static final long LEAST_PART_BYTES = Thresholds.of(1 << 20, 300);

    private final Indexer indexer;
    private final SegmentFolder folder;
    private final IndexSpace space;
    private final Lineage lineage;
    private final StoreHost host;
    private final WorkerPool joiners;
    private final Lock lock;
    private final ChangeQueue changes;
    private volatile IndexState state;

    /** After a restart, the writes between the checkpoint and the queue's first step. */
    private volatile @Nullable LogReplay missed;

    /** From when a snapshot begins until its install has left the queue. */
    private volatile @Nullable StagedIndex staged;

    private volatile boolean isRetired;

    SecondaryIndex(
            Indexer indexer,
            SegmentFolder folder,
            IndexSpace space,
            Lineage lineage,
            StoreHost host,
            WorkerPool joiners) {
        this.indexer = indexer;
        this.folder = folder;
        this.space = space;
        this.lineage = lineage;
        this.host = host;
        this.joiners = joiners;
        this.lock = host.newLock();
        this.changes = new ChangeQueue(indexer, space);
        this.state = new IndexState(
                folder.hold(SegmentLevels.EMPTY), List.of(indexer.keys()), ClockMap.EMPTY, ClockMap.EMPTY);
    }

    Indexer indexer() {
        return indexer;
    }

    SegmentFolder folder() {
        return folder;
    }

    ChangeQueue changes() {
        return changes;
    }

    /** For a glance. To read its segments, {@link #hold} it. */
    IndexState state() {
        return state;
    }

    @Nullable
    StagedIndex staged() {
        return staged;
    }

    /** Starts from a checkpoint, before the store has taken any step. */
    void resume(IndexState saved, LogReplay since) {
        locked(() -> {
            moveTo(saved.levels(), saved.unbuilt(), saved.map(), saved.tombstoneReach());
            missed = since;
        });
    }

    /** Whether it has yet to finish going through the log, which can take seconds. Never waits. */
    boolean isReplaying() {
        return missed != null;
    }

    /** The caller closes it. */
    IndexState hold() {
        lock.lock();
        try {
            return new IndexState(folder.hold(state.levels()), state.unbuilt(), state.map(), state.tombstoneReach());
        } finally {
            lock.unlock();
        }
    }

    /** Brings the index level with a view. The caller closes the result. */
    IndexedView read(Supplier<? extends View> views) {
        lock.lock();
        try {
            // Under the lock, or another reader could take the index past this view.
            View view = views.get();
            try {
                catchUpWith(view);
            } catch (RuntimeException | Error e) {
                view.close();
                throw e;
            }
            return new IndexedView(view, hold());
        } finally {
            lock.unlock();
        }
    }

    /** Applies an edit that leaves every record's row meaning what it did, as a merge's does. */
    void rewrite(LevelsEdit edit) {
        locked(() -> apply(edit, state.unbuilt()));
    }

    /** Lends a view with which the index is level, and lets it take no step meanwhile. */
    <V extends View> void whileLevel(Supplier<V> views, Consumer<V> work) {
        locked(() -> {
            try (V view = views.get()) {
                catchUpWith(view);
                work.accept(view);
            }
        });
    }

    /** Only within {@link #whileLevel}, for an edit that was made from its view. */
    void noteBuilt(LevelsEdit edit, List<KeyRange> stillUnbuilt) {
        apply(edit, stillUnbuilt);
    }

    /** From here on the index takes a snapshot's rows as they are staged, if it can. */
    void beginStaging(Supplier<View> views, long builderBytes) {
        whileLevel(views, _ -> {
            endStaging();
            if (state.isBuilt() && indexer.followsSnapshots()) {
                staged = new StagedIndex(indexer, folder, hold(), lineage, builderBytes);
            }
        });
    }

    /** Lets go of all its rows, to be built again. */
    void forget() {
        locked(() -> {
            endStaging();
            missed = null;
            moveTo(SegmentLevels.EMPTY, List.of(indexer.keys()), state.map(), ClockMap.EMPTY);
        });
    }

    /** Call it before the queue is fed its last step. The index is unbuilt at every later view. Never waits. */
    void retire() {
        isRetired = true;
    }

    boolean isRetired() {
        return isRetired;
    }

    private void catchUpWith(View view) {
        if (isRetired) {
            // The view may show steps that the queue was never offered.
            forget();
        }
        try {
            takeStepsThrough(view.step());
        } catch (RuntimeException | Error e) {
            // Steps have left the queue that the rows do not reflect.
            forget();
            throw e;
        }
        ClockMap reach = state.tombstoneReach();
        if (!reach.isEmpty()) {
            var applied = new CausalContext(lineage, view.applied());
            reach = reach.where(tag -> !applied.covers(tag));
        }
        state = new IndexState(state.held(), state.unbuilt(), view.applied(), reach);
    }

    private void takeStepsThrough(long step) {
        if (missed instanceof LogReplay replay) {
            if (!replay.run(changes::sift, space.batchBytes(), this::join)) {
                forget();
            }
            missed = null;
        }
        for (var next = changes.takeThrough(step); !next.isEmpty(); next = changes.takeThrough(step)) {
            take(next);
        }
    }

    private void take(List<ChangeQueue.Change> steps) {
        List<SortedRun> batch = new ArrayList<>();
        for (ChangeQueue.Change change : steps) {
            switch (change) {
                case ChangeQueue.Writes writes -> batch.addAll(writes.runs());
                case ChangeQueue.Install install -> {
                    join(batch);
                    batch.clear();
                    install(install.staged(), install.map());
                }
                case ChangeQueue.Gap gap
                when gap.isOverflow() && hasBegun() ->
                    throw new IndexFailure("it has fallen too far behind the writes");
                case ChangeQueue.Gap _ -> forget();
            }
        }
        join(batch);
    }

    private void join(List<SortedRun> runs) {
        if (runs.isEmpty() || !hasBegun()) {
            return;
        }
        long bytes = runs.stream().mapToLong(SortedRun::sizeBytes).sum();
        int parts = Math.clamp(bytes / LEAST_PART_BYTES, 1, joiners.count());
        try (var edit = new LevelsEdit(folder)) {
            if (parts == 1) {
                join(runs, indexer.keys(), space.builderBytes(1), edit);
            } else {
                joiners.forEach(
                        KeyRange.split(runs, parts, host.random()),
                        part -> join(runs, part, space.builderBytes(parts), edit));
            }
            apply(edit, state.unbuilt());
        }
    }

    private void join(List<SortedRun> runs, KeyRange part, long builderBytes, LevelsEdit whole) {
        var known = new CachedCausalContext(new CausalContext(lineage, state.map()));
        var oldRows = new RowFinder(state.levels());
        try (var edit = new LevelsEdit(folder)) {
            Indexer.RowMaker maker = indexer.rowMaker(edit, builderBytes);
            RowCursor rows = new MergedCursor(
                    runs.stream()
                            .map(run -> run.cursor(part.from(), part.until()))
                            .toList(),
                    StoredRecord.LARGE_BYTES);
            while (rows.next()) {
                maker.addChange(rows, oldRows, known, state.tombstoneReach());
                if (staged instanceof StagedIndex snapshot) {
                    snapshot.noteWritten(rows);
                }
            }
            maker.finish();
            whole.take(edit);
        }
    }

    /** Whether any part of it is built. */
    private boolean hasBegun() {
        return !state.unbuilt().contains(indexer.keys());
    }

    private void install(StagedIndex snapshot, ClockMap map) {
        try (IndexState installed = snapshot.install(map)) {
            if (installed == null) {
                forget();
            } else {
                moveTo(installed.levels(), installed.unbuilt(), map, installed.tombstoneReach());
            }
        }
        endStaging();
    }

    private void endStaging() {
        if (staged instanceof StagedIndex snapshot) {
            snapshot.close();
            staged = null;
        }
    }

    private void apply(LevelsEdit edit, List<KeyRange> unbuilt) {
        moveTo(
                state.levels().with(edit),
                unbuilt,
                state.map(),
                state.tombstoneReach().union(edit.tombstoneReach()));
    }

    private void moveTo(SegmentLevels levels, List<KeyRange> unbuilt, ClockMap map, ClockMap tombstoneReach) {
        IndexState before = state;
        state = isRetired
                ? new IndexState(folder.hold(SegmentLevels.EMPTY), List.of(indexer.keys()), map, tombstoneReach)
                : new IndexState(folder.hold(levels), unbuilt, map, tombstoneReach);
        before.close();
    }

    private void locked(Runnable work) {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }
}
