package tideline.sync.catchup;

import tideline.sync.commit.Confirmations;
import tideline.sync.delta.LiveBroadcast;
import tideline.sync.host.Environment;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.model.LinkCounters;
import tideline.sync.retention.LogLeases;
import tideline.sync.retention.LogMaintenance;
import tideline.sync.snapshot.SnapshotPool;
import tideline.sync.uplink.UplinkScheduler;

/** What all of a replica's outbound streams share. */
public record Source(
        Environment env,
        LinkCounters counters,
        LogLeases leases,
        Confirmations confirmations,
        LogMaintenance logMaintenance,
        KnownDepots depots,
        UplinkScheduler scheduler,
        LiveBroadcast broadcast,
        SnapshotPool snapshots) {

    public Source(
            Environment env,
            LinkCounters counters,
            LogLeases leases,
            Confirmations confirmations,
            LogMaintenance logMaintenance,
            KnownDepots depots) {
        this(
                env,
                counters,
                leases,
                confirmations,
                logMaintenance,
                depots,
                new UplinkScheduler(env, counters),
                new LiveBroadcast(env, confirmations),
                new SnapshotPool(env, depots));
    }
}
