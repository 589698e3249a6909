package tideline.query.index;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.HeapShare;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.query.CollectionScan;
import tideline.query.Query;
import tideline.query.QueryExecutor;
import tideline.query.ViewSource;
import tideline.query.segment.IndexFailure;
import tideline.query.segment.SegmentLevels;
import tideline.record.Key;
import tideline.store.RocksStore;
import tideline.store.api.View;

/** Answers queries, and lists conflicts: by an index if one is built, and otherwise by a scan. Thread-safe. */
public final class QueryEngine implements AutoCloseable {
    /** @param index null for a scan */
    public record Result<T>(T found, @Nullable String index) {}

    /** Writes out a result while the view that it is true of is still open. */
    public interface Output<T, E extends Exception> {
        void write(Result<T> result, View view) throws E;
    }

    /** What a search does if the index that would serve it is being built. */
    public enum IfBuilding {
        SCAN,
        /** It throws {@link IndexBuildingException}, before any output. */
        REFUSE
    }

    private final IndexSet indexes;

    /** Nothing may be writing to the store yet. */
    public QueryEngine(Path folder, RocksStore store, Log log, Lineage lineage, DiskBudget disk) {
        this(folder, store, log, lineage, disk, HeapShare.INDEXES.bytes());
    }

    QueryEngine(Path folder, RocksStore store, Log log, Lineage lineage, DiskBudget disk, long heapBytes) {
        indexes = new IndexSet(folder, store, log, lineage, new IndexSpace(heapBytes, disk));
        disk.register(indexes);
    }

    /**
     * Between the steps of a backlog an index is level, and queries are quick. So while they come, the backlog waits there.
     *
     * @param queuedQueries returns once those that are waiting for their turn have begun, and in any case soon
     */
    public void yieldTo(Runnable queuedQueries) {
        indexes.yieldTo(queuedQueries);
    }

    /** The indexes that the store defines at this moment. */
    public List<IndexStatus> refreshIndexes() {
        indexes.refresh();
        indexes.requireReadable();
        indexes.wake();
        return indexes.definitions().stream()
                .map(definition -> IndexStatus.of(definition, indexes.maintainerOf(definition)))
                .toList();
    }

    /** Wait for these before {@link #search}, holding nothing. */
    public WantedIndexes indexesFor(Query query) {
        indexes.refreshIfChanged();
        return new WantedIndexes(
                plans(query).stream()
                        .map(plan -> indexes.maintainerOf(plan.index()))
                        .filter(Objects::nonNull)
                        .toList(),
                indexes::wake);
    }

    public <T, E extends Exception> void search(
            Query query,
            Function<QueryExecutor, T> searching,
            IfBuilding ifBuilding,
            ViewSource views,
            Output<T, E> output)
            throws E {
        boolean isBuilding = false;
        for (IndexPlan plan : plans(query)) {
            if (indexes.maintainerOf(plan.index()) instanceof IndexMaintainer maintainer) {
                BiFunction<SegmentLevels, View, T> find = (levels, view) -> searching.apply(
                        new QueryExecutor(query, view, new IndexScan(query, plan, levels, view, views), views));
                if (tryIndex(maintainer, plan.index().name(), find, views, output)) {
                    return;
                }
                isBuilding |= !maintainer.isPaused();
            }
        }
        if (isBuilding && ifBuilding == IfBuilding.REFUSE) {
            throw new IndexBuildingException();
        }
        try (View view = views.paced(views.open())) {
            T found = searching.apply(new QueryExecutor(query, view, new CollectionScan(query, view, views), views));
            output.write(new Result<>(found, indexOfIds(query)), view);
        }
    }

    /** Starts it if need be. Wait for it before {@link #conflicts}, holding nothing. */
    public WantedIndexes indexOfConflicts() {
        return new WantedIndexes(List.of(indexes.conflicts()), indexes::wake);
    }

    public <E extends Exception> void conflicts(ConflictSearch search, ViewSource views, Output<List<Key>, E> output)
            throws E {
        if (!tryIndex(indexes.conflicts(), null, search::byIndex, views, output)) {
            try (View view = views.paced(views.open())) {
                output.write(new Result<>(search.byScan(view), null), view);
            }
        }
    }

    /** No read may be under way. */
    @Override
    public void close() {
        indexes.close();
    }

    /** Returns false, having written nothing, if the index is unbuilt or fails. */
    @SuppressWarnings("ReferenceEquality")
    private <T, E extends Exception> boolean tryIndex(
            IndexMaintainer maintainer,
            @Nullable String name,
            BiFunction<SegmentLevels, View, T> find,
            ViewSource views,
            Output<T, E> output)
            throws E {
        boolean wasIdle = !maintainer.isLatelyWanted();
        maintainer.noteWanted();
        IndexState before = maintainer.index().state();
        if (!before.isBuilt()) {
            return false;
        }
        try (IndexedView now = maintainer.index().read(views::open)) {
            if (!now.index().isBuilt()) {
                return false;
            }
            View view = views.paced(now.view());
            T found = find.apply(now.index().levels(), view);
            now.index().close();
            output.write(new Result<>(found, name), view);
            return true;
        } catch (IndexFailure failure) {
            maintainer.fail(failure);
            indexes.wake();
            return false;
        } finally {
            if (wasIdle || maintainer.index().state().levels() != before.levels()) {
                // There is a new level to merge, or work that was put off.
                indexes.wake();
            }
        }
    }

    /** The indexes that could help, best first. */
    private List<IndexPlan> plans(Query query) {
        return CollectionScan.isListOfIds(query)
                ? List.of()
                : indexes.definitions().stream()
                        .filter(index -> index.collection().equals(query.collection())
                                && !index.columns().isEmpty())
                        .map(index -> IndexPlan.of(index, query))
                        .filter(IndexPlan::beatsScanning)
                        .sorted(IndexPlan.BY_MERIT.reversed())
                        .toList();
    }

    /** The store is in order of id, and so it is itself any index that starts with the id. */
    private @Nullable String indexOfIds(Query query) {
        return indexes.definitions().stream()
                .filter(index -> index.collection().equals(query.collection())
                        && index.fields().getFirst().isId())
                .filter(_ -> CollectionScan.isBoundedById(query))
                .map(IndexDefinition::name)
                .findFirst()
                .orElse(null);
    }
}
