package tideline.sync.refill;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.origin.Reissue;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * Frees the parked parcels from writes that an operator has given up, by putting others in their place. It adds nothing to
 * the log: the new parcels are admitted like any others, also after a restart. On the commit lane.
 *
 * <p>A parcel that only lacks needs keeps its writes, and loses those needs. One whose clock lacks earlier ticks can never
 * be admitted, and those ticks must never name other writes. So its writes are {@linkplain Reissue reissued}. That is done
 * for another writer's only if forced, since that writer would do the same.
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
    private final boolean isForced;
    private final boolean arePrinted;
    private final CausalContext logged;

    /** The log, and the parcels that follow on from it with no hole. The next field is the same, as a map. */
    private final CausalContext reachable;

    private final ClockMap reachableMap;
    private final Reissue reissue;
    private final Set<Long> replaced = new HashSet<>();
    private final List<Parcel> batch = new ArrayList<>();
    private final TickSet reissued = new TickSet();
    private long freed;
    private long left;

    /**
     * @param arePrinted whether an operator has printed the stranded writes, own parcels included, and will import them
     * @param chance for the ids of new clocks
     */
    ParcelRescue(Environment env, boolean isForced, boolean arePrinted, long chance) {
        this.arePrinted = arePrinted;
        this.env = env;
        this.isForced = isForced;
        outbox = env.outbox();
        logged = env.causalContext(env.newest());
        reachableMap = outbox.reachableFrom(env.newest());
        reachable = env.causalContext(reachableMap);
        var ids = new SplittableRandom(chance);
        reissue = new Reissue(reachable, old -> {
            long named = ReissuedParcels.clockFor(env.name(), old);
            var clock = new Clock(
                    env.lineage().knows(named) ? Clock.idFor(env.name(), ids.nextLong()) : named,
                    env.name(),
                    List.of());
            env.lineage().add(clock);
            return clock.id();
        });
    }

    /** @throws DiskFullException with every old parcel still there */
    Result run() {
        long end = outbox.end();
        try {
            outbox.forEach(entry -> {
                if (entry.position() < end && !logged.covers(entry.parcel().lastTags())) {
                    rescue(entry);
                }
            });
            outbox.keep(batch);
        } catch (DiskFullException full) {
            outbox.discard(entry -> entry.position() >= end);
            throw full;
        }
        outbox.discard(entry -> replaced.contains(entry.position()));
        ClockMap own = reachableMap.writtenBy(env.name(), env.lineage()).union(reissue.copies());
        return new Result(own, freed, reissued.minus(reachable), left);
    }

    private void rescue(Outbox.Entry entry) {
        Parcel parcel = entry.parcel();
        Map<Boolean, List<Block>> byReach =
                parcel.blocks().stream().collect(Collectors.partitioningBy(block -> reachable.covers(block.ranges())));
        List<Block> following = Objects.requireNonNull(byReach.get(true));
        List<Block> stranded = Objects.requireNonNull(byReach.get(false));
        if (stranded.isEmpty() && reachable.covers(parcel.needs())) {
            return;
        }
        if (!following.isEmpty()) {
            freed += Blocks.writeCount(following);
            Parcel part = stranded.isEmpty()
                    ? parcel
                    : Parcel.ofCommit(parcel.needs(), following, Parcel.NO_HASH, parcel.isBlind());
            batch.add(part.withLoweredNeeds(whatIsLeftOf(parcel.needs(), parcel)));
        }
        if (isForced || stranded.isEmpty() || parcel.lastTags().heads().stream().anyMatch(this::mayBeOwn)) {
            ClockMap needs = stranded.isEmpty()
                    ? ClockMap.EMPTY
                    : whatIsLeftOf(parcel.needs().union(parcel.lastTags()), parcel);
            if (copiesOf(stranded) instanceof List<Block> copies && !copies.isEmpty()) {
                batch.add(Parcel.ofCommit(needs, copies, Parcel.NO_HASH, parcel.isBlind())
                        .withLoweredNeeds(needs));
            }
            replaced.add(entry.position());
        } else {
            left += Blocks.writeCount(stranded);
        }
        if (batch.size() >= BATCH_PARCELS) {
            outbox.keep(batch);
            batch.clear();
        }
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
        Function<View, List<Write>> copy = _ -> stranded.stream()
                .flatMap(block -> block.writes().stream())
                .filter(write -> !reachable.covers(write.tag()) && !reissue.hasCopyOf(write.tag()))
                .filter(write -> isForced || mayBeOwn(write.tag()))
                .map(write -> arePrinted && mayBeOwn(write.tag()) ? reissue.mark(write) : reissue.copy(write))
                .toList();
        stranded.forEach(block -> reissued.add(block.ranges()));
        return Blocks.encode(env.store().prepareAsGiven(copy, env.name()), env.lineage());
    }

    private boolean mayBeOwn(Tag tag) {
        return outbox.mayBeWrittenBy(env.name(), tag.clock());
    }
}
