package tideline.query.index;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.query.CollectionScan;
import tideline.query.Query;
import tideline.query.Search;
import tideline.query.ViewSource;
import tideline.query.index.Checkpoint.Build;
import tideline.record.Key;
import tideline.store.Store;
import tideline.store.View;

/** Answers queries, and lists conflicts: by an index if one is ready, and otherwise by a scan. Thread-safe. */
public final class QueryEngine implements AutoCloseable {
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SCAN_NANOS_PER_RECORD = 1_000;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** So many writes are caught up on in well under a scheduler's slice. */
    private static final long SMALL_LAG = 10_000;

    /** @param index null for a scan */
    public record Result<T>(T found, @Nullable String index) {}

    /** Writes out a result while the view that it is true of is still open. */
    public interface Output<T, E extends Exception> {
        void write(Result<T> result, View view) throws E;
    }

    private final Indexes indexes;
    private final IndexWorker worker;

    public QueryEngine(Path folder, Store store, Log log, Lineage lineage, BooleanSupplier isCatchingUp) {
        this.indexes = new Indexes(folder, store, log, lineage);
        this.worker = new IndexWorker(indexes, log, isCatchingUp);
    }

    /** The indexes that the store defines at this moment. */
    public List<Indexes.Status> refreshIndexes() {
        indexes.refresh();
        worker.wake();
        return indexes.status();
    }

    /** Call it before {@link #search}, holding nothing. */
    public void awaitIndex(Query query, BooleanSupplier isStillWanted) {
        plans(query).stream().findFirst().ifPresent(plan -> await(plan.index().id(), isStillWanted));
    }

    public <T, E extends Exception> void search(
            Query query, Function<Search, T> searching, ViewSource views, Output<T, E> output) throws E {
        for (IndexPlan plan : plans(query)) {
            try (IndexedView indexed = indexes.read(plan.index().id(), views::open)) {
                if (indexed != null) {
                    View view = views.paced(indexed.view());
                    T found = searching.apply(new Search(
                            query, view, new IndexScan(query, plan, indexed.cursor(), view, views::checkpoint), views));
                    indexed.cursor().close();
                    output.write(new Result<>(found, plan.index().definition().name()), view);
                    return;
                }
            } catch (IndexFailure failure) {
                indexes.fail(failure);
            }
        }
        try (View view = views.paced(views.open())) {
            output.write(
                    new Result<>(
                            searching.apply(new Search(query, view, new CollectionScan(query, view), views)), null),
                    view);
        }
    }

    /** Starts the index of conflicts if need be. Call it before {@link #conflicts}, holding nothing. */
    public void awaitConflicts(BooleanSupplier isStillWanted) {
        indexes.wantConflicts();
        await(ConflictIndex.ID, isStillWanted);
    }

    /**
     * Finds the first records that have conflicts.
     *
     * @param collection null for all
     * @param after exclusive; null to start at the first
     */
    public <E extends Exception> void conflicts(
            @Nullable String collection, @Nullable Key after, int limit, ViewSource views, Output<List<Key>, E> output)
            throws E {
        try (IndexedView indexed = indexes.read(ConflictIndex.ID, views::open)) {
            if (indexed != null) {
                View view = views.paced(indexed.view());
                List<Key> found = ConflictIndex.find(indexed.cursor(), view, collection, after, limit);
                indexed.cursor().close();
                output.write(new Result<>(found, null), view);
                return;
            }
        } catch (IndexFailure failure) {
            indexes.fail(failure);
        }
        try (View view = views.paced(views.open())) {
            output.write(new Result<>(ConflictIndex.scan(view, collection, after, limit), null), view);
        }
    }

    /** No read may be under way. */
    @Override
    public void close() {
        worker.close();
        indexes.close();
    }

    /** The indexes that could help, best first. */
    private List<IndexPlan> plans(Query query) {
        return indexes.defined().stream()
                .filter(index -> index.covers(query.collection()))
                .map(index -> IndexPlan.of(index, query))
                .filter(IndexPlan::beatsScanning)
                .sorted(IndexPlan.BY_MERIT.reversed())
                .toList();
    }

    /** Waits for an index that is behind, for about as long as a scan would take. So the worst case is twice the best. */
    private void await(long index, BooleanSupplier isStillWanted) {
        long startNanos = System.nanoTime();
        while (indexes.isOpen() && !worker.isStandingAside() && isStillWanted.getAsBoolean()) {
            Build build = indexes.buildOf(index);
            long patienceNanos = LEAST_PATIENCE_NANOS + (build.isDone() ? build.keys() * SCAN_NANOS_PER_RECORD : 0);
            if ((build.isDone() && indexes.lagWrites() <= SMALL_LAG)
                    || System.nanoTime() - startNanos > patienceNanos) {
                return;
            }
            worker.wake();
            LockSupport.parkNanos(POLL_NANOS);
        }
    }
}
