package tideline.files.fetch;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.files.catalog.FileCache;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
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
 * log. A file that the log brings may evict any older one. One that a scan finds may evict only those of other records, or a
 * range that is larger than the cache would be fetched over and over. On the loop.
 */
public final class Prefetcher {
    private static final int AT_ONCE = 8;

    /** The next scan finds any more. */
    private static final int MOST_WANTED = 20_000;

    private static final long RESCAN_MILLIS = Duration.ofHours(1).toMillis();
    private static final long FIRST_RETRY_MILLIS = 250;
    private static final long LONGEST_RETRY_MILLIS = 60_000;

    private record Wanted(Key key, FileId id) {}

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
            new LogSearch(env)
                    .readAfter(
                            searched,
                            found -> wantedIn(found).ifPresent(this::want),
                            next -> endSearch(next.orElse(null)));
        } else {
            ClockMap before = env.replica().readable();
            scannedMillis = env.nowMillis();
            var scan = new Scan();
            store.scan(records, found -> wantedIn(found).ifPresent(scan::note), isRead -> {
                if (isRead) {
                    scan.wantWhatFits();
                }
                endSearch(isRead ? before : null);
            });
        }
    }

    private void endSearch(@Nullable ClockMap reached) {
        searched = reached;
        isSearching = false;
        startDue();
    }

    private Optional<Wanted> wantedIn(Mention found) {
        return found.file() instanceof FileId id && records.contains(found.key())
                ? Optional.of(new Wanted(found.key(), id))
                : Optional.empty();
    }

    private void want(Wanted file) {
        if (wanted.size() < MOST_WANTED && isWorthFetching(file) && wanted.add(file)) {
            attempts.add(new Attempt(file, env.nowMillis(), FIRST_RETRY_MILLIS));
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
        return catalog.peek(file.id()) instanceof LocalCopy copy
                ? !copy.kind().isWhole()
                : cache.accepts(file.id().sizeBytes());
    }

    /** What one scan finds of the range's files. */
    private final class Scan {
        private final Set<FileId> cached = new HashSet<>();
        private final Map<FileId, Wanted> missing = new LinkedHashMap<>();

        void note(Wanted file) {
            LocalCopy copy = catalog.peek(file.id());
            if (copy != null && copy.kind() == CopyKind.CACHED) {
                // The files of other records are then the first to be evicted.
                cache.noteUse(copy);
                cached.add(file.id());
            } else if (missing.size() < MOST_WANTED && isWorthFetching(file)) {
                missing.putIfAbsent(file.id(), file);
            }
        }

        void wantWhatFits() {
            long bytes = cached.stream().mapToLong(FileId::sizeBytes).sum();
            int files = cached.size();
            for (Wanted file : missing.values()) {
                if (cache.couldHold(files + 1, bytes + file.id().sizeBytes())) {
                    files++;
                    bytes += file.id().sizeBytes();
                    want(file);
                }
            }
        }
    }
}
