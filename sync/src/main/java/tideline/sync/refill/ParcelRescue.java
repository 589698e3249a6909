package tideline.sync.refill;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.origin.Reissue;
import tideline.sync.custody.ParcelSeal;
import tideline.sync.host.Environment;

/**
 * Frees the parked parcels from writes that an operator has given up, by putting others in their place. It adds nothing to
 * the log: the new parcels are admitted like any others, also after a restart. On the commit lane.
 *
 * <p>A parcel that only lacks needs keeps its writes, and loses those needs. One whose clock lacks earlier ticks can never
 * be admitted, and those ticks must never name other writes. So its writes are {@linkplain Reissue reissued}. That is done
 * for another writer's only if forced, since that writer would do the same. Each clock's writes are judged apart from the
 * rest of their parcel, and a write that has a copy here never gets another.
 */
final class ParcelRescue {
    private static final int BATCH_PARCELS = 100;

    /**
     * @param own the last of this replica's writes that are logged or parked now
     * @param freed writes that will be admitted without some of their needs
     * @param reissued writes whose tags are given up
     * @param left other writers' that stay parked behind a hole
     */
    record Result(ClockMap own, long freed, TickSet reissued, long left) {}

    private final Environment env;
    private final Outbox outbox;
    private final TickSet parked;
    private final Predicate<Tag> isForced;
    private final CausalContext logged;

    /** The log, and the parcels that follow on from it with no hole. The next field is the same, as a map. */
    private final CausalContext reachable;

    private final ClockMap reachableMap;
    private final Reissue reissue;
    private final Set<Long> replaced = new HashSet<>();
    private final List<Parcel> batch = new ArrayList<>();
    private final TickSet reissued = new TickSet();
    private final Set<Key> copiedKeys = new LinkedHashSet<>();
    private final TickSet made = new TickSet();
    private final SplittableRandom ids;

    /** The clocks of the marks that the next copies must follow. */
    private final List<Long> unsavedMarks = new ArrayList<>();

    private long freed;
    private long left;

    /**
     * @param parked when the operator spoke. Other writers' later parcels may need writes that are on their way.
     * @param isForced tells the other writers' writes that it may reissue
     * @param chance for the ids of new clocks
     */
    ParcelRescue(Environment env, TickSet parked, Predicate<Tag> isForced, long chance) {
        this.env = env;
        this.parked = parked;
        this.isForced = isForced;
        outbox = env.outbox();
        logged = env.causalContext(env.newest());
        reachableMap = outbox.reachableFrom(env.newest());
        reachable = env.causalContext(reachableMap);
        ids = new SplittableRandom(chance);
        reissue = new Reissue(reachable, this::openRun);
    }

    /** @throws DiskFullException with every old parcel still there */
    Result run(CopyFinder copies, LateRemovals late) {
        Debt.OfBlindWrites.allOf(blindLackingNeeds()).forEach(late::owe);
        var kept = new TickSet();
        outbox.forEach(entry -> entry.parcel().blocks().forEach(block -> kept.add(block.ranges())));
        copies.runsOf(kept.minus(reachable), reachable).forEach(reissue::noteCopied);
        long end = outbox.end();
        try {
            new RescueOrder(env, this::isMeant, reachable).forEach(this::rescue);
            copiedKeys.stream()
                    .gather(Gatherers.windowFixed(Debt.MOST_RECORDS))
                    .forEach(keys -> late.owe(new Debt.OfCopies(reissued, keys)));
            outbox.keep(batch);
            new CircularNeeds(env, entry -> !replaced.contains(entry.position())).breakAll(this::isMeant);
        } catch (DiskFullException full) {
            outbox.discard(entry -> entry.position() >= end);
            throw full;
        }
        outbox.discard(entry -> replaced.contains(entry.position()));
        ClockMap own = reachableMap.writtenBy(env.name(), env.lineage()).union(reissue.copies());
        return new Result(own, freed, reissued.minus(reachable), left);
    }

    /** The copies and marks so far. A full disk leaves none of their parcels. */
    TickSet made() {
        return made;
    }

    private List<Parcel> blindLackingNeeds() {
        List<Parcel> blind = new ArrayList<>();
        outbox.forEach(entry -> {
            Parcel parcel = entry.parcel();
            if (parcel.isBlind()
                    && isMeant(parcel)
                    && !reachable.covers(parcel.needs())
                    && reachable.covers(parcel.lastTags())) {
                blind.add(parcel);
            }
        });
        return blind;
    }

    private boolean isMeant(Parcel parcel) {
        return !logged.covers(parcel.lastTags())
                && (parcel.lastTags().heads().stream().anyMatch(this::mayBeOwn)
                        || parcel.blocks().stream().anyMatch(block -> parked.overlaps(block.ranges())));
    }

    private void rescue(Outbox.Entry entry) {
        Parcel parcel = entry.parcel();
        if (parcel.blocks().stream().allMatch(block -> reachable.covers(block.ranges()))) {
            if (reachable.covers(parcel.needs())) {
                return;
            }
            free(parcel);
        } else {
            List<Block> parts = parcel.blocks().stream()
                    .flatMap(block -> Blocks.splitByClock(block).stream())
                    .filter(part -> !logged.covers(part.ranges()))
                    .toList();
            if (parts.stream().allMatch(this::staysParked)) {
                left += Blocks.writeCount(parts);
                return;
            }
            ClockMap needs = parcel.needs();
            for (Block part : parts) {
                rescuePart(Parcel.ofCommit(needs, List.of(part), Parcel.NO_HASH, parcel.isBlind()));
                needs = needs.union(ClockMap.of(part.ranges().lastTags()));
            }
        }
        replaced.add(entry.position());
        if (batch.size() >= BATCH_PARCELS) {
            outbox.keep(batch);
            batch.clear();
        }
    }

    /** @param part has one block, of one clock */
    private void rescuePart(Parcel part) {
        Block block = part.blocks().getFirst();
        if (reachable.covers(block.ranges())) {
            free(part);
        } else if (staysParked(block)) {
            left += block.writeCount();
            batch.add(part);
        } else {
            copy(part);
        }
    }

    /** No replica would take a train's copy of a change to users. */
    private boolean staysParked(Block part) {
        boolean mayCopy = env.isDepot() || part.lastUserChanges().isEmpty();
        return !reachable.covers(part.ranges())
                && !(mayCopy && isForced.test(part.ranges().lastTags().getFirst()) && parked.covers(part.ranges()))
                && !mayBeOwn(part.ranges().lastTags().getFirst());
    }

    private void free(Parcel parcel) {
        freed += parcel.writeCount();
        batch.add(ParcelSeal.free(parcel, whatIsLeftOf(parcel.needs(), parcel)));
    }

    private ClockMap whatIsLeftOf(ClockMap needs, Parcel parcel) {
        CausalContext past = env.causalContext(needs);
        ClockMap left = reachableMap.meet(past).union(reissue.copiesAmong(past));
        // What a lost clock followed may be unknown now. But a blind write would replace any needs that were added.
        return parcel.isBlind() ? left : left.union(env.newest());
    }

    private void copy(Parcel part) {
        Block stranded = part.blocks().getFirst();
        reissued.add(stranded.ranges());
        List<Write> writes = stranded.writes();
        writes.forEach(write -> copiedKeys.add(write.key()));
        List<Write> originals =
                writes.stream().filter(write -> !reissue.hasCopyOf(write.tag())).toList();
        if (originals.isEmpty()) {
            return;
        }
        ClockMap needs = whatIsLeftOf(part.needs().union(part.lastTags()), part);
        List<Block> copies = encode(originals.stream().map(reissue::copy).toList());
        ClockMap marks = addMarks(originals.getFirst());
        batch.add(Parcel.ofCommit(needs, copies, Parcel.NO_HASH, part.isBlind()).withLoweredNeeds(needs.union(marks)));
    }

    private ClockMap addMarks(Write original) {
        if (unsavedMarks.isEmpty()) {
            return ClockMap.EMPTY;
        }
        List<Write> marks = unsavedMarks.stream()
                .map(clock -> Reissue.mark(new Tag(clock, 1), original))
                .toList();
        unsavedMarks.clear();
        batch.add(Parcel.of(env.newest(), encode(marks)));
        return batch.getLast().lastTags();
    }

    private long openRun(Tag first) {
        // Drawn at random, since another disk of this name may have made different copies of the same run.
        long clock = Clock.idFor(env.name(), ids.nextLong());
        open(clock);
        for (long mark : CopyFinder.markClocksFor(env.name(), first, clock)) {
            open(mark);
            unsavedMarks.add(mark);
        }
        return clock;
    }

    private void open(long clock) {
        env.lineage().add(new Clock(clock, env.name(), List.of()));
    }

    private List<Block> encode(List<Write> writes) {
        writes.forEach(write ->
                made.add(write.tag().clock(), write.tag().tick(), write.tag().tick()));
        return Blocks.encode(env.store().prepareAsGiven(_ -> writes, env.name()), env.lineage());
    }

    private boolean mayBeOwn(Tag tag) {
        return outbox.mayBeWrittenBy(env.name(), tag.clock());
    }
}
