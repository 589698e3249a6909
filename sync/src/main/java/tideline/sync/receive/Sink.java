package tideline.sync.receive;

import tideline.sync.local.Applier;
import tideline.sync.local.Committer;
import tideline.sync.local.Confirmations;
import tideline.sync.local.Context;
import tideline.sync.local.Counters;

/** What all of a replica's inbound streams share. */
public record Sink(
        Context context,
        Counters counters,
        Committer committer,
        Applier applier,
        Confirmations confirmations,
        Turn turn,
        Installation installation) {}
