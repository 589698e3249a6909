package tideline.sync.parcel;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.sync.catchup.Inbound;
import tideline.sync.host.Environment;

/**
 * A carrier's parcel needs all that was in the carrier's log, and some of that may be lost for good. A full train then gives
 * the same writes in its stream, which a scoped train cannot. So before a depot calls that train stranded, it asks once for
 * the train's parcels of the writes that it has parked, and keeps those that it can admit. On the loop.
 */
final class SecondParcels {
    private final Environment env;
    private final Inbound inbound;

    /** The writes whose parcels have been looked at. */
    private final TickSet seen = new TickSet();

    /** Those of them that are on their way into the log. */
    private final TickSet admissible = new TickSet();

    SecondParcels(Environment env, Inbound inbound) {
        this.env = env;
        this.inbound = inbound;
    }

    /** Those of some writes to ask for, even if they are parked here. */
    TickSet wantedAmong(TickSet writes) {
        return inbound.mayBeStranded() ? writes.minus(env.logged()).minus(seen) : new TickSet();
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
            parcels.forEach(parcel -> seen.add(parcel.writes()));
            admissible.add(kept);
        }
    }
}
