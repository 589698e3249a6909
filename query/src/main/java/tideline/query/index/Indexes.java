package tideline.query.index;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.query.index.Checkpoint.Build;
import tideline.store.Store;
import tideline.store.View;

/**
 * A replica's indexes: which there are, their files, and the lock under which they move.
 *
 * <p>An index trails the store, by milliseconds as a rule. A read that wants one takes the lock, takes its view, and
 * applies the last few changes itself. The index and the view then show the same instant, and nothing need be merged.
 */
public final class Indexes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Indexes.class);
    private static final long LOCK_PATIENCE_MILLIS = 2_000;

    /** A read does not itself catch up on more writes than this. */
    static final long MAX_LAG_AT_A_READ = 200_000;

    /** Keeping the index of conflicts costs a read for each {@code keep} write, so one that nobody uses is dropped. */
    private static final long CONFLICTS_KEPT_NANOS = TimeUnit.DAYS.toNanos(1);

    /** @param recordsRead by the build that is under way, or else by the last */
    public record Status(IndexDefinition definition, boolean isBuilt, long recordsRead, long lagWrites) {}

    /** The files while they are open. They are closed only once no read is using them. */
    private record Open(IndexFiles files, IndexUpdater updater, AtomicInteger readers) {}

    private final Path folder;
    private final Store store;
    private final Log log;
    private final Lineage lineage;
    private final ReentrantLock lock = new ReentrantLock(true);
    private volatile List<FieldIndex> defined = List.of();
    private volatile @Nullable Open open;
    private volatile boolean failed;
    private volatile long conflictsWantedUntilNanos = System.nanoTime();

    public Indexes(Path folder, Store store, Log log, Lineage lineage) {
        this.folder = folder;
        this.store = store;
        this.log = log;
        this.lineage = lineage;
    }

    public List<Status> status() {
        return defined.stream()
                .map(index -> new Status(
                        index.definition(),
                        buildOf(index.id()).isDone(),
                        buildOf(index.id()).keys(),
                        lagWrites()))
                .toList();
    }

    /** Reads the definitions again, and opens, changes or deletes the files to suit. */
    public void refresh() {
        locked(view -> {
            defined =
                    IndexDefinition.readAll(view).stream().map(FieldIndex::new).toList();
            if (failed) {
                return discardIfUnused();
            }
            if (open == null && (isAnyWanted() || Files.exists(folder))) {
                open = openFiles(view);
            }
            if (open instanceof Open now) {
                now.updater().keepOnly(defined, areConflictsWanted(), view);
            }
            return isAnyWanted() || discardIfUnused();
        });
    }

    @Override
    public void close() {
        locked(_ -> {
            if (open instanceof Open now) {
                open = null;
                try (IndexFiles _ = now.files()) {
                    now.updater().save();
                }
            }
            return true;
        });
    }

    List<FieldIndex> defined() {
        return defined;
    }

    Build buildOf(long index) {
        return usable() instanceof Open now ? now.updater().buildOf(index) : Build.START;
    }

    long lagWrites() {
        return usable() instanceof Open now ? now.updater().lagWrites() : 0;
    }

    boolean isOpen() {
        return usable() != null;
    }

    boolean hasRoom() {
        return IndexFiles.hasRoom(folder);
    }

    void wantConflicts() {
        conflictsWantedUntilNanos = System.nanoTime() + CONFLICTS_KEPT_NANOS;
        if (!(usable() instanceof Open now && now.updater().has(ConflictIndex.ID))) {
            refresh();
        }
    }

    /** Follows the store or builds, for some tens of milliseconds. Returns whether there is more to do at once. */
    boolean step() {
        return locked(view -> {
            if (!(usable() instanceof Open(var _, IndexUpdater updater, var _))) {
                return false;
            }
            boolean isLevel = updater.follow(view);
            if (isLevel && updater.isBuilding()) {
                updater.build(view);
            }
            updater.saveIfDue();
            return !isLevel || updater.isBuilding();
        });
    }

    /** A view and the indexes at the same instant, or null if this one is not built or is far behind. */
    @Nullable
    IndexedView read(long index, Supplier<View> views) {
        if (!buildOf(index).isDone() || lagWrites() > MAX_LAG_AT_A_READ || !tryLock()) {
            return null;
        }
        View view = null;
        try {
            if (!(usable() instanceof Open now) || !hasRoom()) {
                return null;
            }
            view = views.get();
            while (!now.updater().follow(view)) {
                // Each step is bounded in memory, and the view stands still.
            }
            if (!buildOf(index).isDone()) {
                return null;
            }
            now.readers().incrementAndGet();
            var indexed = new IndexedView(view, now.files().cursor(), now.readers()::decrementAndGet);
            view = null;
            return indexed;
        } catch (IndexFailure failure) {
            fail(failure);
            return null;
        } finally {
            if (view != null) {
                view.close();
            }
            lock.unlock();
        }
    }

    void fail(IndexFailure failure) {
        LOG.warn("the indexes will be built again: {}", failure.getMessage());
        failed = true;
    }

    private boolean locked(Predicate<View> work) {
        lock.lock();
        try (View view = store.view()) {
            return work.test(view);
        } catch (IndexFailure failure) {
            fail(failure);
            return false;
        } finally {
            lock.unlock();
        }
    }

    /** One step can be long, if it meets a huge record. */
    private boolean tryLock() {
        try {
            return lock.tryLock(LOCK_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private @Nullable Open usable() {
        return failed ? null : open;
    }

    private boolean areConflictsWanted() {
        return conflictsWantedUntilNanos - System.nanoTime() > 0;
    }

    private boolean isAnyWanted() {
        return !defined.isEmpty() || areConflictsWanted();
    }

    private @Nullable Open openFiles(View view) {
        if (!hasRoom()) {
            return null;
        }
        var files = new IndexFiles(folder);
        try {
            var updater = new IndexUpdater(files, log, lineage, view);
            if (updater.has(ConflictIndex.ID)) {
                conflictsWantedUntilNanos = System.nanoTime() + CONFLICTS_KEPT_NANOS;
            }
            return new Open(files, updater, new AtomicInteger());
        } catch (RuntimeException e) {
            files.close();
            throw new IndexFailure(e);
        }
    }

    private boolean discardIfUnused() {
        if (open instanceof Open now) {
            if (now.readers().get() > 0) {
                return false;
            }
            open = null;
            now.files().close();
        }
        IndexFiles.delete(folder);
        failed = false;
        return true;
    }
}
