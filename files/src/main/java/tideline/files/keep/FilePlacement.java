package tideline.files.keep;

import static tideline.files.content.CopyKind.CACHED;
import static tideline.files.content.CopyKind.DAMAGED;
import static tideline.files.content.CopyKind.KEPT;
import static tideline.files.content.CopyKind.UNSENT;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.FileId;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion.Keep;
import tideline.files.link.FileQuestion.StillRunning;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.host.Environment;

/**
 * Has each file that this replica answers for kept where it should be. Nothing of this is saved: after a start, every file
 * is asked about again. On the loop.
 *
 * <p>A copy is given up in only two cases. Its author does so once two depots hold the file, and its write is settled. A
 * depot does so once all the file's keepers hold it. They rank ahead of that depot, so no two depots rely on each other.
 */
public final class FilePlacement {
    private static final int WALKS_ON_A_TRAIN = 32;
    private static final int WALKS_ON_A_DEPOT = 128;
    private static final long RETRY_MILLIS = 10_000;
    private static final long SHORT_RETRY_MILLIS = 200;

    /** A depot that has just started, or lost a link for a moment, does not send its files to stand-ins. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** A million files take about nine hours. */
    private static final int CHECKS_A_TICK = 16;

    private static final long CHECK_AGAIN_MILLIS = 60_000;

    private static final long NEVER = Long.MAX_VALUE;

    private static final class Custody {
        final LocalCopy copy;
        final long arrivedMillis;

        /** The processes of other depots that have said that they hold it. One that restarts may have another disk. */
        long[] holders = {};

        boolean isOnPeer;
        long unsafeSinceMillis = NEVER;

        /** Of an unsent file: this replica's writes, up to that of its last upload. Null until a walk begins. */
        @Nullable
        ClockMap ownWrites;

        /** Counts the changes that outdate a walk which is under way. */
        int changes;

        Custody(LocalCopy copy, long arrivedMillis) {
            this.copy = copy;
            this.arrivedMillis = arrivedMillis;
        }
    }

    private final ReplicaFacts facts;
    private final Environment env;
    private final FileCatalog catalog;
    private final FileRouter router;
    private final Predicate<FileId> isUnreferenced;
    private final int copies;
    private final long startedMillis;
    private final Map<FileId, Custody> files = new LinkedHashMap<>();

    // A file that is in none of these is where it should be.
    private final SequencedSet<Custody> dueFirst = new LinkedHashSet<>();
    private final SequencedSet<Custody> due = new LinkedHashSet<>();
    private final Set<Custody> walking = new LinkedHashSet<>();
    private final Set<Custody> putOff = new LinkedHashSet<>();

    private List<String> depots = List.of();
    private long depotsRevision;
    private Map<String, Long> runs = Map.of();
    private Set<Long> runsInReach = Set.of();
    private @Nullable FileAddress ownAddress;
    private long retriedMillis;
    private Iterator<Custody> unchecked = Collections.emptyIterator();
    private long checkedMillis;
    private boolean isStopping;
    private boolean hasConfirmedRuns;
    private int unconfirmedRuns;

    public FilePlacement(
            ReplicaFacts facts, FileCatalog catalog, FileRouter router, Predicate<FileId> isUnreferenced, int copies) {
        this.facts = facts;
        this.env = facts.env();
        this.catalog = catalog;
        this.router = router;
        this.isUnreferenced = isUnreferenced;
        this.copies = copies;
        catalog.watch(this::onChange);
        startedMillis = env.nowMillis();
        checkedMillis = startedMillis;
    }

    public void tick() {
        List<String> nowDepots = facts.roster().depotNames();
        if (!nowDepots.equals(depots)
                || (!env.isDepot() && depotsRevision != facts.roster().depotsRevision())) {
            depots = nowDepots;
            depotsRevision = facts.roster().depotsRevision();
            // An only depot that is wiped can get its files back from nowhere but the trains' caches.
            catalog.all().stream()
                    .filter(copy -> copy.isKept() || (copy.kind() == CACHED && depots.size() == 1))
                    .forEach(copy -> askAfresh(custodyOf(copy), due));
        }
        Map<String, Long> nowRuns = router.depotRuns();
        FileAddress nowAddress = router.ownAddress();
        boolean hasNewWays = !nowRuns.equals(runs) || (nowAddress != null && !nowAddress.equals(ownAddress));
        ownAddress = nowAddress;
        runs = nowRuns;
        if (isStopping) {
            confirmRuns();
        } else {
            relyOn(Set.copyOf(runs.values()));
        }
        if (hasNewWays || env.nowMillis() - retriedMillis >= RETRY_MILLIS) {
            retriedMillis = env.nowMillis();
            List.copyOf(putOff).forEach(file -> enqueue(file, due));
        }
        if (env.isDepot() && !isStopping && nowAddress != null) {
            checkSomeHolders(nowAddress);
        }
        advance();
    }

    /** For a file that is referred to again, and that other depots may have reclaimed meanwhile. */
    public void askAfresh(FileId id) {
        if (files.get(id) instanceof Custody file) {
            askAfresh(file, dueFirst);
        }
    }

    /** From now on any depot will do for a file that no other has, and a holder counts only if it says that it still runs. */
    public void beginStop() {
        isStopping = true;
        hasConfirmedRuns = !env.isDepot() || files.isEmpty();
        confirmRuns();
        List.copyOf(putOff).forEach(file -> enqueue(file, due));
        advance();
    }

    /** For a file that was uploaded here. An only depot counts once the file is no longer unsent, so that the two agree. */
    public boolean isOnPeer(FileId id) {
        LocalCopy copy = catalog.get(id);
        return copy == null || copy.kind().isDisposable() || (files.get(id) instanceof Custody file && file.isOnPeer);
    }

    /** Those of a depot's files that some keeper is not known to hold. */
    public long underreplicated() {
        return unplaced().filter(file -> file.copy.kind() == KEPT).count();
    }

    /** Another depot has every file that this replica held so long ago. Null if that is not known of any moment. */
    public @Nullable Long handedOverAgoMillis() {
        long oldestMillis = unplaced()
                .filter(file -> file.copy.kind() == UNSENT
                        || (file.copy.kind() == KEPT
                                && Arrays.stream(file.holders).noneMatch(runsInReach::contains)))
                .mapToLong(file -> file.arrivedMillis)
                .min()
                .orElse(NEVER);
        if ((isStopping && !hasConfirmedRuns) || oldestMillis <= startedMillis || catalog.count(DAMAGED) > 0) {
            return null;
        }
        return oldestMillis == NEVER ? 0 : env.nowMillis() - oldestMillis + 1;
    }

    /** The view of the fleet may be seconds old, and a holder may have been wiped meanwhile, or be stopping too. */
    private void confirmRuns() {
        if (unconfirmedRuns > 0 || files.isEmpty()) {
            return;
        }
        Set<Long> confirmed = new HashSet<>();
        unconfirmedRuns = runs.size();
        runs.forEach((depot, run) -> router.ask(FileAddress.of(depot), new StillRunning(run), reply -> {
            if (reply.outcome() == Outcome.HELD) {
                confirmed.add(run);
            }
            if (--unconfirmedRuns == 0) {
                hasConfirmedRuns = true;
                relyOn(confirmed);
                advance();
            }
        }));
    }

    /** A holder can lose a file without restarting, as when its machine is reverted. So all are asked again, in turn. */
    private void checkSomeHolders(FileAddress self) {
        if (!unchecked.hasNext() && env.nowMillis() - checkedMillis >= CHECK_AGAIN_MILLIS) {
            checkedMillis = env.nowMillis();
            unchecked = List.copyOf(files.values()).iterator();
        }
        for (int i = 0; i < CHECKS_A_TICK && unchecked.hasNext(); i++) {
            Custody file = unchecked.next();
            runs.forEach((depot, run) -> {
                if (isCurrent(file) && Arrays.stream(file.holders).anyMatch(run::equals)) {
                    router.ask(FileAddress.of(depot), new Keep(file.copy.id(), self, false), reply -> {
                        if (reply.outcome() != Outcome.HELD && isCurrent(file)) {
                            askAfresh(file, due);
                        }
                    });
                }
            });
        }
    }

    private void relyOn(Set<Long> running) {
        if (!running.equals(runsInReach)) {
            runsInReach = running;
            files.values().stream().filter(file -> !isEveryHolderInReach(file)).forEach(file -> enqueue(file, due));
        }
    }

    private boolean isEveryHolderInReach(Custody file) {
        return !env.isDepot() || Arrays.stream(file.holders).allMatch(runsInReach::contains);
    }

    private Stream<Custody> unplaced() {
        return Stream.of(dueFirst, due, walking, putOff).flatMap(Set::stream).filter(this::isCurrent);
    }

    private void onChange(LocalCopy copy) {
        if (catalog.holds(copy) && copy.isKept()) {
            Custody file = custodyOf(copy);
            file.ownWrites = null;
            enqueue(file, ownAddress == null ? due : dueFirst);
            advance();
        } else if (files.remove(copy.id()) instanceof Custody gone) {
            dequeue(gone);
        }
    }

    private Custody custodyOf(LocalCopy copy) {
        return files.computeIfAbsent(copy.id(), _ -> new Custody(copy, env.nowMillis()));
    }

    private boolean isCurrent(Custody file) {
        return file.equals(files.get(file.copy.id()));
    }

    private void askAfresh(Custody file, Set<Custody> queue) {
        file.holders = new long[0];
        enqueue(file, queue);
    }

    private void enqueue(Custody file, Set<Custody> queue) {
        file.changes++;
        if (!walking.contains(file)) {
            dequeue(file);
            (file.copy.kind() == UNSENT ? dueFirst : queue).add(file);
        }
    }

    private void dequeue(Custody file) {
        dueFirst.remove(file);
        due.remove(file);
        putOff.remove(file);
    }

    /** Half of the walks are kept for new files, which must not wait for the refilling of a depot. */
    private void advance() {
        int most = env.isDepot() ? WALKS_ON_A_DEPOT : WALKS_ON_A_TRAIN;
        while (ownAddress != null
                && walking.size() < (dueFirst.isEmpty() ? due.isEmpty() ? 0 : most / 2 : most)
                && router.ownAddress() instanceof FileAddress self) {
            Custody file = (dueFirst.isEmpty() ? due : dueFirst).removeFirst();
            walking.add(file);
            walk(file, self);
        }
    }

    private void walk(Custody file, FileAddress self) {
        LocalCopy copy = file.copy;
        boolean isUnsent = copy.kind() == UNSENT;
        List<String> ranked = DepotRanking.of(copy.id(), depots);
        List<String> keepers = ranked.subList(0, env.isDepot() ? Math.min(copies, ranked.size()) : 0);
        boolean isSurplus = ranked.indexOf(env.name()) >= copies;
        boolean mayGiveUp = isUnsent || isSurplus;
        // Before the depots answer, so that any later poll of theirs finds the reference, even if this replica is
        // retired.
        boolean isSettled = !isUnsent || facts.unsettled().areAllSettled(ownWritesOf(file));
        int changes = file.changes;
        Map<String, Long> runsBefore = runs;
        long[] known = mayGiveUp ? new long[0] : file.holders;
        var plan = new PlacementWalk.Plan(
                ranked,
                keepers.size(),
                copy.kind() != KEPT || isStopping || file.unsafeSinceMillis <= env.nowMillis() - PATIENCE_MILLIS,
                depot -> runsBefore.get(depot) instanceof Long run
                        && runsInReach.contains(run)
                        && Arrays.stream(known).anyMatch(run::equals));
        var question = new Keep(copy.id(), self, mayGiveUp || (copy.kind() == KEPT && !isUnreferenced.test(copy.id())));
        new PlacementWalk(env, router, plan, question, _ -> file.isOnPeer = true, result -> {
                    file.holders = result.holders().stream()
                            .mapToLong(depot -> runsBefore.getOrDefault(depot, 0L))
                            .toArray();
                    file.isOnPeer = !result.holders().isEmpty() && !result.isAtOnlyDepot();
                    file.unsafeSinceMillis =
                            result.isSafe() ? NEVER : Math.min(file.unsafeSinceMillis, env.nowMillis());
                    boolean isSafe =
                            isSettled && (result.isSafe() || facts.unsettled().isOnlyDepot());
                    boolean isPlaced = result.isSafe()
                            && keepers.stream()
                                    .allMatch(depot -> depot.equals(env.name())
                                            || result.holders().contains(depot));
                    if (changes != file.changes
                            || !isEveryHolderInReach(file)
                            || (isUnsent ? !isSafe : result.isMoving())) {
                        walkAgain(file, result.isMoving());
                    } else {
                        finish(file, isPlaced, isSurplus);
                    }
                })
                .askFrom(0);
    }

    private ClockMap ownWritesOf(Custody file) {
        if (file.ownWrites == null) {
            file.ownWrites = env.outbox().lastTags().writtenBy(env.name(), env.lineage());
        }
        return file.ownWrites;
    }

    /** A file that is moving keeps its turn, so that a few files arrive before the next tunnel, and not a part of each. */
    private void walkAgain(Custody file, boolean isMoving) {
        if (isMoving && isCurrent(file) && router.ownAddress() instanceof FileAddress self) {
            walk(file, self);
        } else if (file.unsafeSinceMillis <= env.nowMillis() - RETRY_MILLIS) {
            env.loop().schedule(5 * SHORT_RETRY_MILLIS, () -> requeue(file));
        } else {
            env.loop().schedule(SHORT_RETRY_MILLIS, () -> requeue(file));
        }
    }

    private void requeue(Custody file) {
        walking.remove(file);
        if (isCurrent(file)) {
            enqueue(file, due);
        }
        advance();
    }

    private void finish(Custody file, boolean isPlaced, boolean isSurplus) {
        walking.remove(file);
        if (isCurrent(file)) {
            if (file.copy.isBeingUploaded() || !(isPlaced || file.copy.kind() == UNSENT)) {
                putOff.add(file);
            } else if (file.copy.kind() == UNSENT) {
                catalog.relabel(file.copy, env.isDepot() ? KEPT : CACHED);
            } else if (isSurplus) {
                catalog.delete(file.copy);
            }
        }
        advance();
    }
}
