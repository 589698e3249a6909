package tideline.query.index;

import static java.util.stream.Collectors.toMap;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.DiskBudget;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.store.RocksStore;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.store.row.StoreListener;
import tideline.store.work.BackgroundTask;
import tideline.store.work.StoreHost;
import tideline.store.work.WorkerPool;

/** A replica's indexes: which there are, and the background task that looks after them. Thread-safe. */
final class IndexSet implements DiskBudget.Holder, AutoCloseable {
    private static final String CONFLICTS = "conflicts";

    /** Keeping the index of conflicts costs a read for each {@code keep} write, so one that nobody uses is dropped. */
    private static final long CONFLICTS_KEPT_NANOS = TimeUnit.DAYS.toNanos(1);

    private static final int MAX_THREADS = 8;

    private final Path folder;
    private final RocksStore store;
    private final Log log;
    private final Lineage lineage;
    private final StoreHost host;
    private final IndexSpace space;
    private final WorkerPool workers;

    /** Apart from the workers, which wait for them. */
    private final WorkerPool joiners;

    private final IndexBuilder builder;
    private final BackgroundTask task;
    private final IndexFeed feed;
    private final Lock defining;
    private final Queue<IndexMaintainer> dropped = new ConcurrentLinkedQueue<>();
    private volatile List<IndexDefinition> definitions = List.of();

    /** Each is a hash, which would cost every query more than its plan does. */
    private volatile Map<IndexDefinition, String> folderNames = Map.of();

    /** Why the definitions may be out of date. */
    private volatile @Nullable StoreDamagedException unreadable;

    /** By the name of its folder. */
    private volatile Map<String, IndexMaintainer> maintainers = Map.of();

    private volatile boolean areConflictsWanted;
    private volatile boolean closed;

    /** Nothing may be writing to the store yet. */
    IndexSet(Path folder, RocksStore store, Log log, Lineage lineage, IndexSpace space) {
        this.folder = folder;
        this.store = store;
        this.log = log;
        this.lineage = lineage;
        this.host = store.host();
        this.space = space;
        workers = host.workers("index", Math.min(WorkerPool.CORES, MAX_THREADS));
        joiners = host.workers("index-join", Math.min(WorkerPool.CORES, MAX_THREADS));
        builder = new IndexBuilder(store, workers, space);
        defining = host.newLock();
        task = new BackgroundTask(host, "indexes", this::work);
        feed = new IndexFeed(task::request);
        areConflictsWanted = Files.exists(folder.resolve(CONFLICTS));
        refresh();
        deleteFoldersOtherThan(maintainers.keySet());
        resumeAll();
        task.request();
    }

    List<IndexDefinition> definitions() {
        return definitions;
    }

    /** @throws StoreDamagedException if they cannot be read, so that {@link #definitions} may lack some */
    void requireReadable() {
        if (unreadable instanceof StoreDamagedException damage) {
            throw damage;
        }
    }

    /** Null if it is no longer defined, or needs no files. */
    @Nullable
    IndexMaintainer maintainerOf(IndexDefinition definition) {
        return maintainers.get(folderNames.getOrDefault(definition, ""));
    }

    /** Starts the index of conflicts if need be. */
    IndexMaintainer conflicts() {
        while (true) {
            if (maintainers.get(CONFLICTS) instanceof IndexMaintainer maintainer) {
                maintainer.noteWanted();
                return maintainer;
            }
            areConflictsWanted = true;
            refresh();
        }
    }

    void yieldTo(Runnable queuedQueries) {
        feed.yieldTo(queuedQueries);
    }

    void wake() {
        task.request();
    }

    void refreshIfChanged() {
        if (feed.takeDefinitionsChanged()) {
            refresh();
        }
    }

    /** Reads the definitions again, and starts and drops indexes to suit. */
    void refresh() {
        defining.lock();
        try {
            List<IndexDefinition> defined;
            try (View view = store.view()) {
                defined = IndexDefinition.readAll(view);
                unreadable = null;
            } catch (StoreDamagedException damage) {
                // Queries can do without, and a replica must start.
                defined = definitions;
                unreadable = damage;
            }
            Map<String, Indexer> wanted = new LinkedHashMap<>();
            defined.stream()
                    .filter(definition -> !definition.columns().isEmpty())
                    .forEach(definition -> wanted.put(definition.folderName(), new FieldIndexer(definition)));
            if (areConflictsWanted) {
                wanted.put(CONFLICTS, new ConflictIndexer());
            }
            keepOnly(wanted);
            folderNames = defined.stream().collect(toMap(definition -> definition, IndexDefinition::folderName));
            definitions = defined;
        } finally {
            defining.unlock();
        }
    }

    @Override
    public boolean giveWay() {
        boolean anyHeld = space.diskBytes() > 0;
        maintainers.values().forEach(IndexMaintainer::giveWay);
        return anyHeld;
    }

    /** No query may be under way. */
    @Override
    public void close() {
        closed = true;
        task.close();
        workers.close();
        dropped.forEach(IndexMaintainer::discard);
        maintainers.values().forEach(IndexMaintainer::close);
        store.listen(StoreListener.NONE);
        joiners.close();
    }

    private void resumeAll() {
        List<Lock> turns =
                Stream.generate(host::newLock).limit(space.replaysAtOnce()).toList();
        int next = 0;
        for (IndexMaintainer maintainer : maintainers.values()) {
            maintainer.resume(lineage, turns.get(next++ % turns.size()));
        }
    }

    private void keepOnly(Map<String, Indexer> wanted) {
        Map<String, IndexMaintainer> before = maintainers;
        Map<String, IndexMaintainer> after = new LinkedHashMap<>();
        wanted.forEach((name, indexer) -> after.put(
                name, before.get(name) instanceof IndexMaintainer kept ? kept : newMaintainer(name, indexer)));
        List<IndexMaintainer> unwanted = before.values().stream()
                .filter(maintainer -> !after.containsValue(maintainer))
                .toList();
        unwanted.forEach(maintainer -> maintainer.index().retire());
        feed.feedOnly(after.values());
        // This waits for any step that has missed the new indexes. Only then may they be built, from views that show
        // it.
        store.listen(feed);
        try (View view = store.view()) {
            after.values().stream()
                    .filter(maintainer -> !before.containsValue(maintainer))
                    .forEach(maintainer -> maintainer.index().changes().noteUnseenWrites(view.highestStamp()));
        }
        maintainers = after;
        dropped.addAll(unwanted);
    }

    private IndexMaintainer newMaintainer(String name, Indexer indexer) {
        var segments = space.open(folder.resolve(name), host.random().nextLong());
        return new IndexMaintainer(
                new SecondaryIndex(indexer, segments, space, lineage, host, joiners), space, store, log, host);
    }

    private void work() {
        for (boolean hasMore = true; hasMore && !closed; ) {
            boolean areConflictsUnused = maintainers.get(CONFLICTS) instanceof IndexMaintainer conflicts
                    && conflicts.unwantedNanos() > CONFLICTS_KEPT_NANOS;
            areConflictsWanted &= !areConflictsUnused;
            if (areConflictsUnused) {
                refresh();
            }
            refreshIfChanged();
            for (IndexMaintainer maintainer = dropped.poll(); maintainer != null; maintainer = dropped.poll()) {
                maintainer.discard();
            }
            List<IndexMaintainer> all = List.copyOf(maintainers.values());
            boolean isAnyBusy = workers.map(all, IndexMaintainer::step).contains(true);
            hasMore = buildSliceOfOne(all) || isAnyBusy;
        }
    }

    /** A build would take cores from a catch-up, so during one it goes on only for a query that waits. */
    private boolean buildSliceOfOne(List<IndexMaintainer> all) {
        Optional<IndexMaintainer> next = all.stream()
                .filter(maintainer -> !maintainer.index().state().isBuilt() && !maintainer.isPaused())
                .filter(maintainer -> !store.isTakingBacklog() || maintainer.isLatelyWanted())
                .min(Comparator.comparingLong(IndexMaintainer::unwantedNanos));
        // A slice's worth of heavy writes would overflow the queues, were they left unsifted.
        Runnable sift =
                () -> all.forEach(maintainer -> maintainer.index().changes().sift());
        next.ifPresent(maintainer -> maintainer.buildSlice(builder, sift));
        return next.isPresent();
    }

    /** Those of indexes that were dropped while this replica was off, or that a crash left. */
    private void deleteFoldersOtherThan(Collection<String> names) {
        for (File other : Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0])) {
            if (!names.contains(other.getName())) {
                Arrays.stream(Objects.requireNonNullElse(other.listFiles(), new File[0]))
                        .forEach(File::delete);
                other.delete();
            }
        }
    }
}
