package tideline.sync.catchup;

import tideline.sync.commit.Applier;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.host.Environment;
import tideline.sync.model.LinkCounters;
import tideline.sync.snapshot.SnapshotInstallation;

/** What all of a replica's inbound streams share. */
public record Sink(
        Environment env,
        LinkCounters counters,
        GroupCommitter committer,
        Applier applier,
        Confirmations confirmations,
        CatchUpPermit permit,
        SnapshotInstallation installation) {}
