package tideline.sync.custody;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.sync.host.Environment;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * The writes in the outbox that are not known to be <em>settled</em>, which a write is once two depots have logged it.
 * No replica logs an unsettled write without keeping its parcel, so every other write in the log is settled, unless it
 * is among the {@link UnprovenWrites}.
 *
 * <p>Nothing of this is saved. After a restart all that the outbox still has is unsettled, until a peer says otherwise.
 * Thread-safe: the outbox adds to it on the commit lane, before the log shows those writes to any stream.
 */
public final class UnsettledWrites {
    /** A healthy fleet settles a write well within this time. One that takes longer is <em>overdue</em>. */
    public static final long OVERDUE_MILLIS = 1_000;

    private record Sample(long atMillis, TickSet ticks) {}

    private final Environment env;
    private final BooleanSupplier mayLackParcels;
    private final UnprovenWrites unproven;
    private final ParcelVersions versions;

    /** Has no write that {@link #settled} covers. */
    private TickSet ticks = new TickSet();

    /** Enough of what is settled to release every parcel that may be. */
    private ClockMap settled = ClockMap.EMPTY;

    private long revision;
    private boolean isOnlyDepot;

    // These three are the loop's.
    private final Deque<Sample> samples = new ArrayDeque<>();
    private TickSet overdue = new TickSet();
    private boolean isSettlingLate;

    /** @param mayLackParcels whether a full disk has left the outbox behind the log, so that any write may be unsettled */
    public UnsettledWrites(Environment env, BooleanSupplier mayLackParcels) {
        this.mayLackParcels = mayLackParcels;
        this.env = env;
        unproven = new UnprovenWrites(env);
        versions = new ParcelVersions(env);
        env.outbox().listen(entry -> add(entry.parcel()));
    }

    public ParcelVersions versions() {
        return versions;
    }

    /** A copy. */
    public synchronized TickSet all() {
        return ticks.copy();
    }

    public synchronized boolean isEmpty() {
        return ticks.isEmpty();
    }

    /** Changes whenever {@link #all} or {@link #overdue} does. */
    public synchronized long revision() {
        return revision;
    }

    /** On the loop. */
    public synchronized TickSet overdue() {
        return overdue.within(ticks);
    }

    /** Whether some logged write is overdue, so that there is no point in waiting for the next to settle. On the loop. */
    public boolean isSettlingLate() {
        return isSettlingLate;
    }

    /** Whether this is the fleet's only depot, which settles a write by logging it. */
    public synchronized boolean isOnlyDepot() {
        return isOnlyDepot;
    }

    /** For a map of logged writes. */
    public synchronized boolean areAllSettled(ClockMap logged) {
        return isOnlyDepot
                || ticks.isEmpty()
                || ticks.within(env.causalContext(logged)).isEmpty();
    }

    /** The last settled tick of a clock that is logged through this tick. */
    public synchronized long settledTick(long clock, long loggedTick) {
        if (isOnlyDepot || loggedTick == 0) {
            return loggedTick;
        }
        long first = mayLackParcels.getAsBoolean() ? 1 : ticks.firstAmong(clock, 1, loggedTick);
        return first == 0 ? loggedTick : first - 1;
    }

    /** As {@link #settledTick}, for telling a peer, which then lets its own parcels go. */
    public synchronized long provenTick(long clock, long loggedTick) {
        return unproven.hasAnyOf(clock) ? 0 : settledTick(clock, loggedTick);
    }

    /** The heads of the {@link UnprovenWrites}. */
    public synchronized ClockMap unproven() {
        return unproven.heads();
    }

    /** A snapshot brings these writes, and its source may have lost their parcels. */
    public synchronized void doubt(ClockMap snapshot) {
        unproven.add(snapshot);
    }

    /** Which writes of some logged blocks their receiver must keep as a parcel. */
    public synchronized Unsettled among(List<Block> logged) {
        if (isOnlyDepot || logged.isEmpty()) {
            return Unsettled.NONE;
        }
        if (mayLackParcels.getAsBoolean()
                || logged.stream().anyMatch(block -> unproven.hasAnyOf(block.ranges()))
                || logged.stream().allMatch(block -> ticks.covers(block.ranges()))) {
            return Unsettled.ALL;
        }
        var found = new TickSet();
        for (TickSet.Span span : ticks.spans()) {
            for (Block block : logged) {
                TickRanges ranges = block.ranges();
                int index = ranges.indexOf(span.clock());
                if (index >= 0) {
                    found.add(
                            span.clock(),
                            Math.max(span.firstTick(), ranges.firstTick(index)),
                            Math.min(span.lastTick(), ranges.lastTick(index)));
                }
            }
        }
        return new Unsettled(false, found);
    }

    /** Two depots have logged all of these writes. On the loop. */
    public synchronized void settle(CausalContext known) {
        unproven.settle(known);
        versions.settle(known);
        TickSet newlySettled = ticks.within(known);
        if (!newlySettled.isEmpty()) {
            settled = settled.union(newlySettled.lastTags());
            ticks.remove(known);
            revision++;
            env.changed();
        }
    }

    /** The depots hold only these writes, whatever they have said before. On the commit lane. */
    void doubtAllBut(CausalContext held) {
        synchronized (this) {
            settled = settled.meet(held);
        }
        env.outbox().forEach(entry -> {
            if (!held.covers(entry.parcel().lastTags())) {
                add(entry.parcel());
            }
        });
    }

    /** Their parcels have been discarded. */
    public synchronized void forget(TickSet gone) {
        ticks = ticks.minus(gone);
        revision++;
    }

    /** The part of a map that is settled, as far as the outbox has parcels of it. */
    public synchronized ClockMap settledPartOf(ClockMap map) {
        // A clock's successor settles it too, and the lineage may only just have learnt of that successor.
        settled = settled.join(ClockMap.EMPTY, env.lineage());
        CausalContext known = env.causalContext(settled);
        revision += ticks.remove(known) ? 1 : 0;
        // Only the writers with parcels here are in it, so this way round there is far less to walk.
        return settled.meet(env.causalContext(map));
    }

    /** About twice a second, on the loop. */
    public synchronized void onTimer(boolean isOnlyDepotNow) {
        isOnlyDepot = isOnlyDepotNow;
        if (isOnlyDepot) {
            settle(env.logged());
        }
        long nowMillis = env.nowMillis();
        samples.add(new Sample(nowMillis, ticks.copy()));
        TickSet before = overdue;
        while (samples.element().atMillis() <= nowMillis - OVERDUE_MILLIS) {
            overdue = samples.remove().ticks().within(ticks);
        }
        revision += overdue.equals(before) ? 0 : 1;
        isSettlingLate = !overdue.isEmpty() && !overdue().within(env.logged()).isEmpty();
    }

    private synchronized void add(Parcel parcel) {
        versions.add(parcel);
        for (Block block : parcel.blocks()) {
            TickRanges ranges = block.ranges();
            for (int i = 0; i < ranges.size(); i++) {
                long clock = ranges.clock(i);
                ticks.add(clock, Math.max(ranges.firstTick(i), settled.headTick(clock) + 1), ranges.lastTick(i));
            }
        }
        revision++;
    }
}
