package tideline.files.fetch;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.files.catalog.FileCache;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileReply.Outcome;
import tideline.files.search.LogSearch;
import tideline.files.search.Mention;
import tideline.files.search.StoreSearch;
import tideline.record.Key;
import tideline.record.range.RangeSet;

/**
 * Fills a train's cache with the files of some records, while it is current. It scans those records, and then follows the
 * log. A file that the log brings may evict older ones. One that a scan finds may not, or a range that is larger than the
 * cache would be fetched over and over. On the loop.
 */
public final class Prefetcher {
    private static final int AT_ONCE = 8;

    /** The next scan finds any more. */
    private static final int MOST_WANTED = 20_000;

    private static final long RESCAN_MILLIS = Duration.ofHours(1).toMillis();
    private static final long FIRST_RETRY_MILLIS = 250;
    private static final long LONGEST_RETRY_MILLIS = 60_000;

    private record Wanted(Key key, FileId id, boolean mayEvict) {}

    private record Attempt(Wanted wanted, long dueMillis, long retryMillis) {}

    private final FileEnvironment env;
    private final RangeSet records;
    private final FileCatalog catalog;
    private final FileCache cache;
    private final FileFetcher fetcher;
    private final StoreSearch store;
    private final Set<Wanted> wanted = new HashSet<>();
    private final Queue<Attempt> attempts = new PriorityQueue<>(Comparator.comparingLong(Attempt::dueMillis));

    /** Null if a scan is due. */
    private @Nullable ClockMap searched;

    private long scannedMillis;
    private boolean isSearching;
    private int underWay;
    private long underWayBytes;

    public Prefetcher(FileEnvironment env, FileCatalog catalog, FileCache cache, FileFetcher fetcher) {
        this.env = env;
        records = env.settings().prefetch();
        this.catalog = catalog;
        this.cache = cache;
        this.fetcher = fetcher;
        store = new StoreSearch(env);
    }

    public void onTimer() {
        if (!records.isEmpty() && !isSearching && env.isCurrent()) {
            search();
        }
        startDue();
    }

    private void search() {
        isSearching = true;
        if (searched != null && env.nowMillis() - scannedMillis < RESCAN_MILLIS) {
            new LogSearch(env).readAfter(searched, found -> note(found, true), next -> endSearch(next.orElse(null)));
        } else {
            ClockMap before = env.replica().readable();
            scannedMillis = env.nowMillis();
            store.scan(records, found -> note(found, false), isRead -> endSearch(isRead ? before : null));
        }
    }

    private void endSearch(@Nullable ClockMap reached) {
        searched = reached;
        isSearching = false;
        startDue();
    }

    private void note(Mention found, boolean mayEvict) {
        if (found.file() instanceof FileId id && records.contains(found.key()) && wanted.size() < MOST_WANTED) {
            var file = new Wanted(found.key(), id, mayEvict);
            if (isWorthFetching(file) && wanted.add(file)) {
                attempts.add(new Attempt(file, env.nowMillis(), FIRST_RETRY_MILLIS));
            }
        }
    }

    private void startDue() {
        while (underWay < AT_ONCE
                && attempts.peek() instanceof Attempt next
                && next.dueMillis() <= env.nowMillis()
                && env.isCurrent()
                // Files that arrived together would otherwise evict each other.
                && (underWay == 0
                        || cache.accepts(underWayBytes + next.wanted().id().sizeBytes()))) {
            attempts.remove();
            if (isWorthFetching(next.wanted())) {
                start(next);
            } else {
                wanted.remove(next.wanted());
            }
        }
    }

    private void start(Attempt attempt) {
        FileId id = attempt.wanted().id();
        underWay++;
        underWayBytes += id.sizeBytes();
        store.look(attempt.wanted().key(), now -> {
            if (now.orElse(List.of()).stream().anyMatch(mention -> Objects.equals(id, mention.file()))) {
                catalog.load(id, () -> fetcher.fetchWhole(id, null, outcome -> end(attempt, outcome == Outcome.HELD)));
            } else {
                end(attempt, true);
            }
        });
    }

    private void end(Attempt attempt, boolean isOver) {
        underWay--;
        underWayBytes -= attempt.wanted().id().sizeBytes();
        if (isOver) {
            wanted.remove(attempt.wanted());
        } else {
            attempts.add(new Attempt(
                    attempt.wanted(),
                    env.nowMillis() + attempt.retryMillis(),
                    Math.min(2 * attempt.retryMillis(), LONGEST_RETRY_MILLIS)));
        }
        startDue();
    }

    private boolean isWorthFetching(Wanted file) {
        long bytes = file.id().sizeBytes();
        return catalog.peek(file.id()) instanceof LocalCopy copy
                ? !copy.kind().isWhole()
                : cache.accepts(bytes) && (file.mayEvict() || bytes <= cache.unusedBytes() - underWayBytes);
    }
}
