package tideline.sync.send;

import tideline.sync.local.Confirmations;
import tideline.sync.local.Context;
import tideline.sync.local.Counters;
import tideline.sync.local.KnownDepots;
import tideline.sync.local.Leases;
import tideline.sync.local.Upkeep;
import tideline.sync.uplink.Scheduler;

/** What all of a replica's outbound streams share. */
public record Source(
        Context context,
        Counters counters,
        Leases leases,
        Confirmations confirmations,
        Upkeep upkeep,
        KnownDepots depots,
        Scheduler scheduler,
        Feed feed,
        Snapshots snapshots) {

    public Source(
            Context context,
            Counters counters,
            Leases leases,
            Confirmations confirmations,
            Upkeep upkeep,
            KnownDepots depots) {
        this(
                context,
                counters,
                leases,
                confirmations,
                upkeep,
                depots,
                new Scheduler(context, counters),
                new Feed(context, confirmations),
                new Snapshots(context, depots));
    }
}
