package tideline.sync.refill;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Replaced;
import tideline.sync.host.Environment;

/**
 * Visits each parcel after those of the stranded writes that it follows, since a write can only replace the copies that
 * have been made already. The outbox is nearly in that order, but a parcel that was made again from a log, or that came
 * back from a peer, is at its end. On the commit lane, and for one use.
 */
final class RescueOrder {
    private final Environment env;
    private final Set<Long> unvisited = new HashSet<>();

    /** The writes of the unvisited parcels that are behind a hole. */
    private TickSet stranded = new TickSet();

    RescueOrder(Environment env, Predicate<Parcel> isMeant, CausalContext reachable) {
        this.env = env;
        env.outbox().forEach(entry -> {
            if (isMeant.test(entry.parcel())) {
                unvisited.add(entry.position());
                stranded.add(entry.parcel().writes().minus(reachable));
            }
        });
    }

    void forEach(Consumer<Outbox.Entry> action) {
        int before;
        do {
            before = unvisited.size();
            visit(parcel -> isReady(parcel, parcel.needs()), action);
            if (unvisited.size() == before) {
                // Needs that were worked out from a log can form a circle. Only a blind write relies on them alone.
                visit(parcel -> !parcel.isBlind() && isReady(parcel, replacedBy(parcel)), action);
            }
        } while (unvisited.size() < before);
        // Any that are left wait for a parcel that has become unreadable.
        visit(_ -> true, action);
    }

    private void visit(Predicate<Parcel> isDue, Consumer<Outbox.Entry> action) {
        if (unvisited.isEmpty()) {
            return;
        }
        env.outbox().forEach(entry -> {
            if (unvisited.contains(entry.position()) && isDue.test(entry.parcel())) {
                unvisited.remove(entry.position());
                stranded = stranded.minus(entry.parcel().writes());
                action.accept(entry);
            }
        });
    }

    private static ClockMap replacedBy(Parcel parcel) {
        return ClockMap.of(parcel.blocks().stream()
                .flatMap(block -> block.writes().stream())
                .flatMap(write -> write.replaces().stream())
                .map(Replaced::tag)
                .toList());
    }

    private boolean isReady(Parcel parcel, ClockMap awaited) {
        CausalContext past = env.causalContext(awaited.union(parcel.lastTags()));
        return stranded.minus(parcel.writes()).within(past).isEmpty();
    }
}
