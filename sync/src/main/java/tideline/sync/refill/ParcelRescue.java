package tideline.sync.refill;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.clock.WallTime;
import tideline.log.MissingWrites;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.Reissue;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.commit.MadeWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;

/**
 * Frees the parked parcels from writes that an operator has given up, by putting others in their place. It adds nothing to
 * the log: the new parcels are admitted like any others, also after a restart. On the commit lane.
 *
 * <p>A parcel that only lacks needs keeps its writes, and loses those needs. One whose clock lacks earlier ticks can never
 * be admitted, and those ticks must never name other writes. So its writes are {@linkplain Reissue reissued}. That is done
 * for a parcel with none of this replica's writes only if their writers will not do the same.
 */
final class ParcelRescue {
    private static final int BATCH_PARCELS = 100;

    /**
     * @param own the last of this replica's writes that are logged or parked now
     * @param freed writes that will be admitted without some of their needs
     * @param reissued writes whose tags are given up
     * @param discarded those of them whose parcels are gone
     * @param left other writers' that stay parked behind a hole
     * @param suspects the trains whose freed parcels stay parked until an operator trusts them
     */
    record Result(
            ClockMap own, long freed, TickSet reissued, TickSet discarded, long left, SortedSet<String> suspects) {}

    private final Environment env;
    private final Outbox outbox;
    private final LongPredicate isOrphaned;
    private final long endAtCommand;
    private final boolean arePrinted;
    private final CausalContext logged;

    /** The log, and the parcels that follow on from it with no hole. The next field is the same, as a map. */
    private final CausalContext reachable;

    private final ClockMap reachableMap;
    private final Reissue reissue;
    private final ImpliedRemovals implied;
    private final Set<Long> replaced = new HashSet<>();
    private final List<Parcel> batch = new ArrayList<>();
    private final TickSet reissued = new TickSet();

    /** Those that a peer's snapshot may yet bring, and that it relies on this replica to keep. */
    private final TickSet expected = new TickSet();

    private final TickSet kept = new TickSet();
    private final SortedSet<String> suspects = new TreeSet<>();
    private final List<Write> unsavedMarks = new ArrayList<>();
    private ClockMap marks = ClockMap.EMPTY;
    private ClockMap removals = ClockMap.EMPTY;
    private long freed;
    private long left;

    /**
     * @param isOrphaned whether a clock's writer will not reissue that clock's writes itself
     * @param endAtCommand the outbox's end when the operator gave the command. Later parcels are not taken for orphans.
     * @param arePrinted whether an operator has printed the stranded writes, own parcels included, and will import them
     * @param chance for the ids of new clocks
     */
    ParcelRescue(Environment env, LongPredicate isOrphaned, long endAtCommand, boolean arePrinted, long chance) {
        this.endAtCommand = endAtCommand;
        this.arePrinted = arePrinted;
        this.env = env;
        this.isOrphaned = isOrphaned;
        outbox = env.outbox();
        logged = env.causalContext(env.newest());
        reachableMap = outbox.reachableFrom(env.newest());
        reachable = env.causalContext(reachableMap);
        var ids = new SplittableRandom(chance);
        implied = new ImpliedRemovals(env, logged, Clock.idFor(env.name(), ids.nextLong()));
        reissue = new Reissue(env.lineage(), reachable, first -> {
            long clock = open(Reissue.clockFor(env.name(), first.tag(), ids.nextLong()));
            for (Tag named : List.of(new Tag(first.tag().clock(), 0), first.tag())) {
                unsavedMarks.add(Reissue.mark(new Tag(open(Reissue.markClock(env.name(), named, clock)), 1), first));
            }
            return clock;
        });
    }

    /**
     * Parked writes that have copies already get no more, even if those copies are parked too.
     *
     * @throws DiskFullException with every old parcel still there
     */
    Result run(TickSet parked, TickSet loggedElsewhere) {
        expected.add(loggedElsewhere);
        new ReissueMarks(env.lineage()).forEachRun(parked, reachable, reissue::noteCopied);
        long end = outbox.end();
        try {
            outbox.forEach(entry -> {
                if (entry.position() < end && !logged.covers(entry.parcel().lastTags())) {
                    rescue(entry);
                }
            });
            addImpliedRemovals();
            outbox.keep(batch);
            breakCircles();
        } catch (DiskFullException full) {
            outbox.discard(entry -> entry.position() >= end);
            throw full;
        }
        outbox.discard(entry -> replaced.contains(entry.position()));
        ClockMap own = reachableMap
                .writtenBy(env.name(), env.lineage())
                .union(reissue.copies())
                .union(removals);
        return new Result(
                own, freed, reissued.minus(reachable), reissued.minus(reachable).minus(kept), left, suspects);
    }

    private void rescue(Outbox.Entry entry) {
        Parcel parcel = entry.parcel();
        Map<Boolean, List<Block>> byReach =
                parcel.blocks().stream().collect(Collectors.partitioningBy(block -> reachable.covers(block.ranges())));
        List<Block> following = Objects.requireNonNull(byReach.get(true));
        List<Block> stranded = Objects.requireNonNull(byReach.get(false));
        boolean lacksNothing = stranded.isEmpty() && reachable.covers(parcel.needs());
        if (!lacksNothing || parcel.lacksNeeds()) {
            parcel.claimants().forEach(claimant -> suspects.add(claimant.writer()));
        }
        if (lacksNothing) {
            return;
        }
        if (parcel.lastTags().heads().stream().allMatch(this::mayBeOwn)) {
            try (View view = env.store().view()) {
                implied.add(parcel, arePrinted && !stranded.isEmpty(), key -> readable(view, key));
            }
        }
        if (!following.isEmpty()) {
            freed += Blocks.writeCount(following);
            Parcel part = stranded.isEmpty()
                    ? parcel
                    : Parcel.ofCommit(parcel.needs(), following, Parcel.NO_HASH, parcel.isBlind());
            batch.add(part.withClaimants(parcel.claimants()).withLoweredNeeds(whatIsLeftOf(parcel.needs(), parcel)));
        }
        List<Tag> lastTags = parcel.lastTags().heads();
        boolean wasParked = entry.position() < endAtCommand;
        if (lastTags.stream().anyMatch(this::mayBeOwn)
                || lastTags.stream()
                        .allMatch(last -> reachable.covers(last) || (wasParked && isOrphaned.test(last.clock())))) {
            ClockMap needs = stranded.isEmpty()
                    ? ClockMap.EMPTY
                    : whatIsLeftOf(parcel.needs().union(parcel.lastTags()), parcel);
            if (copiesOf(stranded) instanceof List<Block> copies && !copies.isEmpty()) {
                addMarks();
                batch.add(Parcel.ofCommit(needs, copies, Parcel.NO_HASH, parcel.isBlind())
                        .withClaimants(parcel.claimants())
                        .withLoweredNeeds(needs.union(marks)));
            }
            // A peer that has the needs of a blind parcel admits the original, and so removes what it replaces.
            if (stranded.stream().anyMatch(block -> expected.overlaps(block.ranges()))) {
                stranded.forEach(block -> kept.add(block.ranges()));
            } else if (!parcel.isBlind()
                    || mayGetUnnamedCopies(parcel)
                    || parcel.lacksNeeds()
                    || !stranded.isEmpty()
                    || !mayBeOwn(lastTags.getFirst())) {
                replaced.add(entry.position());
            }
        } else {
            left += Blocks.writeCount(stranded);
        }
        if (batch.size() >= BATCH_PARCELS) {
            outbox.keep(batch);
            batch.clear();
        }
    }

    /** A reverted machine reuses tags, so parcels can wait for each other though no write is missing. */
    private void breakCircles() {
        CausalContext admitted = logged.copy();
        while (firstBlockedByNeeds(admitted) instanceof Parcel blocked) {
            freed += blocked.writeCount();
            outbox.keep(List.of(blocked.withLoweredNeeds(blocked.needs().meet(admitted))));
            blocked.blocks().forEach(block -> admitted.add(block.ranges()));
        }
    }

    /** Adds every parcel that can be admitted. Returns the first of the rest that lacks only needs which are parked here. */
    private @Nullable Parcel firstBlockedByNeeds(CausalContext admitted) {
        List<Parcel> blocked = new ArrayList<>();
        boolean[] hasGrown = {true};
        while (hasGrown[0]) {
            hasGrown[0] = false;
            blocked.clear();
            outbox.forEach(entry -> {
                Parcel parcel = entry.parcel();
                if (replaced.contains(entry.position())
                        || admitted.covers(parcel.lastTags())
                        || hasHole(parcel, admitted)) {
                    return;
                }
                if (admitted.covers(parcel.needs())) {
                    parcel.blocks().forEach(block -> admitted.add(block.ranges()));
                    hasGrown[0] = true;
                } else if (blocked.isEmpty() && reachable.covers(parcel.needs())) {
                    blocked.add(parcel);
                }
            });
        }
        return blocked.isEmpty() ? null : blocked.getFirst();
    }

    private static boolean hasHole(Parcel parcel, CausalContext held) {
        var missing = new MissingWrites(held.copy());
        parcel.blocks().forEach(block -> missing.pass(block.ranges()));
        return !missing.upTo(ClockMap.EMPTY).isEmpty();
    }

    /** They follow all the writes that imply them. */
    private void addImpliedRemovals() {
        if (!implied.writes().isEmpty()) {
            open(implied.writes().getFirst().tag().clock());
            batch.add(Parcel.of(
                    reachableMap.union(reissue.copies()),
                    Blocks.encode(env.store().prepareAsGiven(_ -> implied.writes(), env.name()), env.lineage())));
            removals = batch.getLast().lastTags();
        }
    }

    private long open(long clock) {
        new MadeWrites(env).open(clock, List.of());
        return clock;
    }

    /** Copies need their {@linkplain Reissue#markClock marks}, so whoever holds a copy can tell its original. */
    private void addMarks() {
        for (Write mark : unsavedMarks) {
            List<Write> prepared = env.store().prepareAsGiven(_ -> List.of(mark), env.name());
            batch.add(Parcel.of(env.newest(), Blocks.encode(prepared, env.lineage())));
            marks = marks.union(batch.getLast().lastTags());
        }
        unsavedMarks.clear();
    }

    private ClockMap whatIsLeftOf(ClockMap needs, Parcel parcel) {
        CausalContext past = env.causalContext(needs);
        ClockMap left = reachableMap.meet(past).union(reissue.copiesAmong(past));
        // What a lost clock followed may be unknown now. But a blind write would replace any needs that were added.
        return parcel.isBlind() ? left : left.union(env.newest());
    }

    private List<Block> copiesOf(List<Block> stranded) {
        if (stranded.isEmpty()) {
            return List.of();
        }
        List<Write> originals = stranded.stream()
                .flatMap(block -> block.writes().stream())
                .filter(write -> !reachable.covers(write.tag()) && !reissue.hasCopyOf(write.tag()))
                .filter(write ->
                        env.isDepot() || !Key.isForDepotsOnly(write.key().collection()))
                .map(write -> Reissue.asTwin(write, FeatureLevel.reached(env) >= FeatureLevel.ORIGINS))
                .toList();
        Function<View, List<Write>> copy = view ->
                reissue.copy(originals, write -> arePrinted && mayBeOwn(write.tag()), key -> readable(view, key));
        stranded.forEach(block -> reissued.add(block.ranges()));
        return Blocks.encode(env.store().prepareAsGiven(copy, env.name()), env.lineage());
    }

    /** A damaged store may be replaceable only once the loss is accepted, so that must not wait for it. */
    private static StoredRecord readable(View view, Key key) {
        try {
            StoredRecord record = view.find(key);
            record.readThrough();
            return record;
        } catch (StoreDamagedException _) {
            return RecordState.EMPTY;
        }
    }

    /** A peer would raise such writes, and a delete that is made here meanwhile would miss its copies. */
    private boolean mayGetUnnamedCopies(Parcel blind) {
        return FeatureLevel.reached(env) < FeatureLevel.ORIGINS
                && new WallTime(Stamps.millis(blind.highestStamp())).isFarBehind(outbox.highestStamp());
    }

    private boolean mayBeOwn(Tag tag) {
        return outbox.mayBeWrittenBy(env.name(), tag.clock());
    }
}
