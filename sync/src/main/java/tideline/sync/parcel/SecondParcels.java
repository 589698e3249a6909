package tideline.sync.parcel;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.sync.catchup.Inbound;
import tideline.sync.host.Environment;

/**
 * A carrier's parcel needs all that was in the carrier's log, and some of that may be lost for good. A full train then gives
 * the same writes in its stream, which a scoped train cannot. So before a depot calls that train stranded, it asks for
 * the train's parcels of the writes that it has parked, and keeps those that it can admit. It asks again only after a pass that
 * has got some writes logged. On the loop.
 */
final class SecondParcels {
    private final Environment env;
    private final Inbound inbound;

    /** The writes whose parcels have been looked at in this pass, and that were not logged then. */
    private TickSet seen = new TickSet();

    /** Those of them that are on their way into the log. */
    private final TickSet admissible = new TickSet();

    SecondParcels(Environment env, Inbound inbound) {
        this.env = env;
        this.inbound = inbound;
    }

    /** Those of some writes to ask for, even if they are parked here. */
    TickSet wantedAmong(TickSet writes) {
        if (!inbound.mayBeStranded()) {
            return new TickSet();
        }
        TickSet unlogged = writes.minus(env.logged());
        if (unlogged.minus(seen).isEmpty() && !seen.within(env.logged()).isEmpty()) {
            // The rest may have come before the writes that they need, which are now logged.
            seen = admissible.minus(env.logged());
        }
        return unlogged.minus(seen);
    }

    /** The writes of those parcels that the log can take, each after the ones before it. */
    TickSet admissibleAmong(List<Parcel> parcels) {
        var found = new TickSet();
        if (inbound.mayBeStranded()) {
            CausalContext held = env.logged().copy();
            held.add(admissible.lastTags());
            for (Parcel parcel : parcels) {
                if (parcel.firstLacking(held).isEmpty()) {
                    held.add(parcel.lastTags());
                    found.add(parcel.writes());
                }
            }
        }
        return found.minus(env.logged());
    }

    /** @param kept what {@link #admissibleAmong} gave, which is now saved */
    void noteSeen(List<Parcel> parcels, TickSet kept) {
        if (inbound.mayBeStranded()) {
            parcels.forEach(parcel -> seen.add(parcel.writes().minus(env.logged())));
            admissible.add(kept);
        }
    }
}
