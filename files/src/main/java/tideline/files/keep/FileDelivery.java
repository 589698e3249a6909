package tideline.files.keep;

import static tideline.files.content.CopyKind.CACHED;
import static tideline.files.content.CopyKind.KEPT;
import static tideline.files.content.CopyKind.UNSENT;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.files.catalog.CopyScan;
import tideline.files.catalog.FileCache;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion.Keep;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.sync.extension.Extension;

/**
 * Takes the files that were uploaded here to the depots. A file stays unsent until two depots hold it, and its write is
 * settled. Only some are in memory, and the rest are found on the disk as those are delivered. On the loop.
 */
public final class FileDelivery {
    private static final int MOST_IN_MEMORY = 2_048;
    private static final int WALKS_ON_A_TRAIN = 32;
    private static final int WALKS_ON_A_DEPOT = 128;
    private static final long FIRST_RETRY_MILLIS = 200;
    private static final long LONGEST_RETRY_MILLIS = 15_000;

    /** While few depots are in reach, each walk would otherwise ask all of the others. */
    private static final long SKIP_MILLIS = 3_000;

    private static final class Delivery {
        final LocalCopy copy;
        final Runnable unpin;
        final long arrivedMillis;
        long movedMillis;
        boolean isOnPeer;

        /** This replica's writes, up to that of the file's last upload. Null until a walk begins. */
        @Nullable
        ClockMap ownWrites;

        /** Counts the changes that outdate a walk which is under way. */
        int changes;

        Delivery(LocalCopy copy, Runnable unpin, long arrivedMillis) {
            this.copy = copy;
            this.unpin = unpin;
            this.arrivedMillis = arrivedMillis;
        }
    }

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final FileCache cache;
    private final FileRouter router;
    private final boolean isSeededTrain;
    private final long startedMillis;
    private final CopyScan backlog;

    // Each is in one of the next three.
    private final Map<FileId, Delivery> files = new LinkedHashMap<>();
    private final SequencedSet<Delivery> due = new LinkedHashSet<>();
    private final Set<Delivery> walking = new HashSet<>();
    private final Map<Delivery, Long> putOffUntilMillis = new LinkedHashMap<>();

    private final Map<String, Long> skippedUntilMillis = new HashMap<>();
    private @Nullable Runnable whenRoom;
    private @Nullable FileAddress ownAddress;
    private long depotsRevision = -1;

    /** As of when the cached files were last offered. */
    private long offeredRevision = -1;

    /** @param isSeededTrain see {@link SeedMark} */
    public FileDelivery(
            FileEnvironment env, FileCatalog catalog, FileCache cache, FileRouter router, boolean isSeededTrain) {
        this.isSeededTrain = isSeededTrain;
        this.env = env;
        this.catalog = catalog;
        this.cache = cache;
        this.router = router;
        startedMillis = env.nowMillis();
        backlog =
                new CopyScan(catalog, name -> isUnsent(name.kind()) && !files.containsKey(name.id()), 1, this::takeUp);
        catalog.watch(this::onChange);
    }

    public void onTimer() {
        if (!backlog.isRunning() && hasBacklog()) {
            backlog.start(
                    env.isDepot()
                            ? catalog.tally().groupsWith(UNSENT)
                            : catalog.tally().groupsWith(UNSENT, KEPT),
                    () -> {});
        }
        if (files.isEmpty() && cache.count() == 0) {
            return;
        }
        FileAddress address = router.ownAddress();
        boolean hasNewDepots = depotsRevision != env.replica().depotsRevision();
        depotsRevision = env.replica().depotsRevision();
        if (offeredRevision != depotsRevision && mayCacheLastCopies()) {
            offeredRevision = depotsRevision;
            cache.copies().stream()
                    .filter(copy -> copy.kind() == CACHED && !files.containsKey(copy.id()))
                    .forEach(copy -> add(copy, startedMillis));
        }
        if (hasNewDepots || !Objects.equals(address, ownAddress)) {
            hurry();
        }
        ownAddress = address;
        retryWhere(untilMillis -> untilMillis <= env.nowMillis());
    }

    /** Tries every file again now. */
    public void hurry() {
        skippedUntilMillis.clear();
        retryWhere(_ -> true);
    }

    /** For a file that was uploaded here, and is loaded. An only depot counts once the file is no longer unsent. */
    public boolean isOnPeer(FileId id) {
        LocalCopy copy = catalog.get(id);
        return copy == null
                || copy.kind().isDisposable()
                || (copy.kind() == KEPT && !env.replica().isOnlyDepot())
                || (files.get(id) instanceof Delivery file && file.isOnPeer);
    }

    /** Every file that was uploaded so long ago has been delivered. Null if that is not known of any moment. */
    public @Nullable Long handedOverAgoMillis() {
        long oldestMillis = files.values().stream()
                .filter(file -> isUnsent(file.copy.kind()))
                .mapToLong(file -> file.arrivedMillis)
                .min()
                .orElse(Long.MAX_VALUE);
        if (oldestMillis <= startedMillis || hasBacklog()) {
            return null;
        }
        return oldestMillis == Long.MAX_VALUE ? 0 : env.nowMillis() - oldestMillis + 1;
    }

    /** For a stranded train: whether the depots hold every file that it has whole, be it unsent or cached. */
    public boolean hasGivenAllBack() {
        return files.isEmpty()
                && !hasBacklog()
                && (cache.count() == 0 || offeredRevision == env.replica().depotsRevision());
    }

    /** An only depot that is wiped can get its files back from nowhere else, and nor can depots that have all lost writes. */
    private boolean mayCacheLastCopies() {
        return !env.isDepot()
                && (env.replica().depots().size() == 1
                        || router.strandingDepot().isPresent());
    }

    /** A train's folder may once have been a depot's. */
    private boolean isUnsent(CopyKind kind) {
        return kind == UNSENT || (kind == KEPT && !env.isDepot());
    }

    private boolean hasBacklog() {
        long onDisk = catalog.tally().count(UNSENT)
                + (env.isDepot() ? 0 : catalog.tally().count(KEPT));
        return onDisk > 0
                && onDisk
                        > files.values().stream()
                                .filter(file -> isUnsent(file.copy.kind()))
                                .count();
    }

    private void takeUp(LocalCopy copy, Runnable done) {
        if (isSeededTrain && copy.kind() == KEPT) {
            catalog.relabel(copy, CACHED);
            cache.trim();
        } else {
            add(copy, startedMillis);
        }
        if (files.size() < MOST_IN_MEMORY) {
            done.run();
        } else {
            whenRoom = done;
        }
    }

    private void onChange(LocalCopy copy) {
        Delivery file = files.get(copy.id());
        if (!catalog.holds(copy) || !isUnsent(copy.kind())) {
            if (file != null) {
                remove(file);
            }
        } else if (file != null) {
            file.ownWrites = null;
            file.changes++;
            retry(file);
        } else if (files.size() < 2 * MOST_IN_MEMORY) {
            // New files need not wait for a backlog.
            add(copy, env.nowMillis());
        }
    }

    private void add(LocalCopy copy, long arrivedMillis) {
        var file = new Delivery(copy, catalog.pin(copy.id()), arrivedMillis);
        file.movedMillis = env.nowMillis();
        files.put(copy.id(), file);
        due.add(file);
        advance();
    }

    private void remove(Delivery file) {
        files.remove(file.copy.id());
        due.remove(file);
        putOffUntilMillis.remove(file);
        file.unpin.run();
        if (whenRoom != null && files.size() < MOST_IN_MEMORY) {
            whenRoom.run();
            whenRoom = null;
        }
    }

    private void retryWhere(LongPredicate isDue) {
        putOffUntilMillis.entrySet().removeIf(file -> isDue.test(file.getValue()) && due.add(file.getKey()));
        advance();
    }

    private void retry(Delivery file) {
        if (putOffUntilMillis.remove(file) != null) {
            due.add(file);
            advance();
        }
    }

    private void advance() {
        while (!due.isEmpty()
                && walking.size() < (env.isDepot() ? WALKS_ON_A_DEPOT : WALKS_ON_A_TRAIN)
                && router.ownAddress() instanceof FileAddress self) {
            Delivery file = due.removeFirst();
            walking.add(file);
            walk(file, self);
        }
    }

    private void walk(Delivery file, FileAddress self) {
        boolean isUnsent = isUnsent(file.copy.kind());
        if (file.ownWrites == null) {
            file.ownWrites = env.replica().ownWrites();
        }
        // Before the depots answer, so that any later poll of theirs finds the reference, even if this replica is
        // retired.
        // A stranded train's writes stay parked, and no depot reclaims anything while one of them has parked writes.
        Optional<Extension.PeerLink> stranding = router.strandingDepot();
        boolean isSettled = !isUnsent
                || env.replica().areSettled(file.ownWrites)
                || stranding.filter(Extension.PeerLink::keepsAllParcels).isPresent();
        int changes = file.changes;
        var question = new Keep(file.copy.id(), self, isUnsent || stranding.isPresent());
        new PlacementWalk(env, this::ask, question, () -> file.isOnPeer = true, result -> {
                    boolean isSafe = result.isSafe() || env.replica().isOnlyDepot();
                    onWalked(file, isSafe && isSettled && changes == file.changes, result.isMoving());
                })
                .askFrom(0);
    }

    private void ask(String depot, boolean isKeeper, Keep question, Consumer<Outcome> then) {
        if (!isKeeper && env.nowMillis() < skippedUntilMillis.getOrDefault(depot, Long.MIN_VALUE)) {
            then.accept(Outcome.UNREACHABLE);
            return;
        }
        router.ask(FileAddress.of(depot), question, reply -> {
            if (reply.outcome() == Outcome.UNREACHABLE) {
                skippedUntilMillis.put(depot, env.nowMillis() + SKIP_MILLIS);
            }
            then.accept(reply.outcome());
        });
    }

    private void onWalked(Delivery file, boolean isDelivered, boolean isMoving) {
        boolean isWanted = file.equals(files.get(file.copy.id()));
        file.movedMillis = isMoving ? env.nowMillis() : file.movedMillis;
        if (isWanted && isMoving && router.ownAddress() instanceof FileAddress self) {
            // It keeps its turn, so that a few files arrive before the next tunnel, and not a part of each.
            walk(file, self);
            return;
        }
        walking.remove(file);
        if (isWanted && (!isDelivered || file.copy.isBeingUploaded())) {
            putOff(file);
        } else if (isWanted && file.copy.kind() == CACHED) {
            remove(file);
        } else if (isWanted) {
            catalog.relabel(file.copy, env.isDepot() ? KEPT : CACHED);
            cache.trim();
        }
        advance();
    }

    private void putOff(Delivery file) {
        long millis = Math.clamp((env.nowMillis() - file.movedMillis) / 4, FIRST_RETRY_MILLIS, LONGEST_RETRY_MILLIS);
        putOffUntilMillis.put(file, env.nowMillis() + millis);
        if (millis == FIRST_RETRY_MILLIS) {
            // Mostly its write is about to be settled, and the timer is too slow for a client that waits.
            env.loop().schedule(millis, () -> retry(file));
        }
    }
}
