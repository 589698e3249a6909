package tideline.simulator.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tideline.base.budget.DiskBudget;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.query.Bookmark;
import tideline.query.CollectionScan;
import tideline.query.Query;
import tideline.query.QueryExecutor;
import tideline.query.ViewSource;
import tideline.query.index.ConflictSearch;
import tideline.query.index.QueryEngine;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.simulator.time.VirtualBackground;
import tideline.store.RocksStore;
import tideline.store.api.View;
import tideline.testkit.MemoryDisk;

/** Runs the shipped indexes beside a {@code ShippedStore}, and holds their answers against a scan of what it should show. */
public final class QueryAudit {
    public static final String FOLDER = "indexes";

    private static final long VAST_BYTES = 1L << 40;

    private final Path folder;
    private final RocksStore store;
    private final RandomGenerator random;
    private final DiskBudget disk;
    private final QueryEngine engine;
    private final ViewSource views = new Views();

    public QueryAudit(
            Path storeFolder,
            RocksStore store,
            Log log,
            Lineage lineage,
            MemoryDisk simulated,
            RandomGenerator random) {
        this.folder = storeFolder.resolve(FOLDER);
        this.store = store;
        this.random = random;
        disk = new DiskBudget(VAST_BYTES, () -> Math.min(VAST_BYTES, simulated.usableBytes()));
        disk.register(store::dropPreparedSnapshots);
        engine = new QueryEngine(folder, store, log, lineage, disk);
    }

    /** Asks a few random queries, each to its last page. Returns whether an index answered any. */
    public boolean check(StoreContents expected) {
        boolean usedIndex = false;
        for (int i = 0; i < 3; i++) {
            usedIndex |= checkQuery(new RandomIndexQueries(random).anyQuery(), expected);
        }
        if (random.nextInt(4) == 0) {
            checkConflicts(expected);
        }
        return usedIndex;
    }

    /** As a client's write does that finds the disk full. */
    public void makeRoom() {
        try {
            AtomicInteger attempts = new AtomicInteger();
            disk.makingRoom(attempts::incrementAndGet, attempt -> attempt == 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Usually as a crash does, which leaves the files as they were before closing saved anything. */
    public void close(VirtualBackground background) {
        try {
            Path atCrash = folder.resolveSibling(FOLDER + "-at-crash");
            boolean crashes = random.nextInt(4) > 0 || background.isHalfway("indexes");
            Files.createDirectories(folder);
            if (crashes) {
                FileTrees.copy(folder, atCrash);
            }
            background.kill();
            engine.close();
            if (crashes) {
                FileTrees.delete(folder);
                Files.move(atCrash, folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean checkQuery(String members, StoreContents expected) {
        boolean usedIndex = false;
        String bookmark = "null";
        do {
            String json = "{%s, \"bookmark\":%s}".formatted(members, bookmark);
            Query query = Query.parse(json.getBytes(UTF_8));
            QueryExecutor scan = new QueryExecutor(query, expected, new CollectionScan(query, expected, views), views);
            if (query.count()) {
                return requireAnswer(json, QueryExecutor::count, scan.count());
            }
            QueryExecutor.Page page = scan.page();
            usedIndex |= requireAnswer(json, executor -> describe(executor.page()), describe(page));
            bookmark = bookmarkOf(page);
        } while (!bookmark.equals("null"));
        return usedIndex;
    }

    private <T> boolean requireAnswer(String json, Function<QueryExecutor, T> searching, T wanted) {
        Query query = Query.parse(json.getBytes(UTF_8));
        List<QueryEngine.Result<T>> results = new ArrayList<>();
        engine.indexesFor(query);
        engine.search(query, searching, QueryEngine.IfBuilding.SCAN, views, (result, _) -> results.add(result));
        Violation.unless(
                results.size() == 1 && results.getFirst().found().equals(wanted),
                "%s finds %s, not %s",
                json,
                results,
                wanted);
        return results.getFirst().index() != null;
    }

    private void checkConflicts(StoreContents expected) {
        List<Key> wanted = StoreContents.visible(expected.records()).stream()
                .filter(record -> !record.conflicts().isEmpty())
                .map(Merged::key)
                .toList();
        engine.conflicts(
                new ConflictSearch(null, null, Integer.MAX_VALUE),
                views,
                (result, _) -> Violation.unless(
                        result.found().equals(wanted), "the conflicts are in %s, not %s", result.found(), wanted));
    }

    private static String describe(QueryExecutor.Page page) {
        return page.ids() + " and then " + bookmarkOf(page);
    }

    private static String bookmarkOf(QueryExecutor.Page page) {
        return page.bookmark() instanceof Bookmark next ? '"' + next.text() + '"' : "null";
    }

    private final class Views implements ViewSource {
        @Override
        public View open() {
            return random.nextInt(20) == 0 ? store.lastingView() : store.view();
        }

        @Override
        public View paced(View view) {
            return view;
        }

        @Override
        public void checkpoint() {}

        @Override
        public void requireWanted() {}

        @Override
        public <T> T withoutPausing(Supplier<T> work) {
            return work.get();
        }
    }
}
