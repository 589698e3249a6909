package tideline.sync.refill;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.custody.ParcelSeal;
import tideline.sync.host.Environment;

/**
 * Frees parked parcels that wait for each other. A parcel that was made from a stream needs all that its maker had logged.
 * Two replicas may log concurrent writes in opposite orders, and their parcels then form a circle. A stream usually ends
 * that wait, but after a loss no log may have those writes any more. On the commit lane.
 *
 * <p>A parcel's needs include the causes of every write among them. So the true causes of a write lie within the needs of each
 * parcel that waits for it, and narrowing them down in that way leads to a write whose causes are all held. Only a write that
 * follows on in its lineage can be that one, although needs that were made after damage may include later ones.
 */
final class CircularNeeds {
    private final Environment env;
    private final Predicate<Outbox.Entry> isKept;
    private final CausalContext reachable;

    /** The log, and the parcels that will be admitted. The next field is the same, as a map. */
    private final CausalContext held;

    private ClockMap heldMap;

    /** @param part one clock's writes from the parcel */
    private record Earliest(Parcel parcel, Block part, TickSet possibleCauses) {}

    private @Nullable Earliest earliest;

    /** @param isKept false for a parcel that is about to be discarded */
    CircularNeeds(Environment env, Predicate<Outbox.Entry> isKept) {
        this.env = env;
        this.isKept = isKept;
        heldMap = env.newest();
        held = env.causalContext(heldMap);
        reachable = env.causalContext(env.outbox().reachableFrom(heldMap));
    }

    /** Adds a freed parcel for each circle. The others stay, and are admitted after it. */
    void breakAll(Predicate<Parcel> mayFree) {
        while (findEarliest() instanceof Earliest found && mayFree.test(found.parcel)) {
            Parcel whole = found.parcel;
            Parcel part = whole.blocks().equals(List.of(found.part))
                    ? whole
                    : Parcel.ofCommit(whole.needs(), List.of(found.part), Parcel.NO_HASH, whole.isBlind());
            env.outbox().keep(List.of(ParcelSeal.free(part, heldMap.meet(env.causalContext(whole.needs())))));
            hold(found.part);
        }
    }

    private @Nullable Earliest findEarliest() {
        ClockMap before;
        do {
            before = heldMap;
            forEachWaiting(this::holdIfAdmissible);
        } while (!heldMap.equals(before));
        var stuck = new TickSet();
        forEachWaiting(parcel -> stuck.add(parcel.writes().minus(held)));
        earliest = null;
        forEachWaiting(parcel -> narrow(parcel, earliest == null ? stuck : earliest.possibleCauses));
        return earliest;
    }

    private void narrow(Parcel parcel, TickSet among) {
        parcel.blocks().stream()
                .filter(block -> among.overlaps(block.ranges()))
                .flatMap(block -> Blocks.splitByClock(block).stream())
                .filter(part -> among.overlaps(part.ranges()) && held.admits(part.ranges()))
                .findFirst()
                .ifPresent(part -> {
                    CausalContext past = env.causalContext(parcel.needs().union(parcel.lastTags()));
                    earliest = new Earliest(parcel, part, among.within(past).minus(parcel.writes()));
                });
    }

    private void holdIfAdmissible(Parcel parcel) {
        if (parcel.firstLacking(held).isEmpty()) {
            parcel.blocks().forEach(this::hold);
        }
    }

    private void hold(Block block) {
        held.add(block.ranges());
        heldMap = heldMap.union(ClockMap.of(block.ranges().lastTags()));
    }

    private void forEachWaiting(Consumer<Parcel> action) {
        env.outbox().forEach(entry -> {
            ClockMap last = entry.parcel().lastTags();
            if (isKept.test(entry) && !held.covers(last) && reachable.covers(last)) {
                action.accept(entry.parcel());
            }
        });
    }
}
