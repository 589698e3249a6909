package tideline.lab.rig.host;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.prepare.HistoryArchive;
import tideline.lab.prepare.HistoryReplay;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.workload.Workload;
import tideline.sync.model.Role;

/** Fills a host's folders from a recorded history, so that a run begins with real data and trains hours behind. */
public final class FolderPreparer {
    private final HistoryArchive archive;

    public FolderPreparer(URI history) throws IOException, InterruptedException {
        this.archive = new HistoryArchive(history);
    }

    Workload workload() {
        return archive.plan().workload();
    }

    /** @param startEpochMillis when the load begins, or 0 if it does as soon as it can */
    void prepare(List<HostedReplica> members, Scenario scenario, long startEpochMillis)
            throws IOException, InterruptedException {
        long historyEndMillis = System.currentTimeMillis();
        HistoryReplay replay = new HistoryReplay(archive);
        for (HostedReplica member : members) {
            ReplicaSpec spec = member.process().spec();
            member.process().wipe();
            if (spec.role() == Role.DEPOT) {
                replay.depot(spec.data(), spec.name(), historyEndMillis);
            } else {
                int gapMinutes = scenario.gapMinutes().getOrDefault(spec.name(), 0);
                replay.train(spec.data(), spec.name(), 0, archive.plan().partsBefore(gapMinutes));
            }
        }
        // The wait for the start must not eat into the six hours that the log holds.
        long waitMillis = Math.max(startEpochMillis, System.currentTimeMillis()) - historyEndMillis;
        Duration retention = HistoryReplay.LOG_RETENTION.plusMillis(waitMillis);
        for (HostedReplica member : members) {
            member.process().respecify(spec -> spec.withFlags("--log-retention", retention.toSeconds() + "s"));
        }
    }
}
