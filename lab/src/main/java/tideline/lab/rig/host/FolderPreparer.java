package tideline.lab.rig.host;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.prepare.HistoryArchive;
import tideline.lab.prepare.HistoryReplay;
import tideline.lab.prepare.PreparedFolder;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.workload.Workload;
import tideline.sync.model.Role;

/** Fills a host's folders from a recorded history, so that a run begins with real data and trains hours behind. */
public final class FolderPreparer {
    /** Beside a folder that is filled and has yet to be used. It holds the time at which the history ends there. */
    private static final String READY_SUFFIX = ".prepared";

    private final HistoryArchive archive;

    public FolderPreparer(URI history) throws IOException, InterruptedException {
        this.archive = new HistoryArchive(history);
    }

    Workload workload() {
        return archive.plan().workload();
    }

    /** Fills the folders that are not ready yet. */
    void prepare(List<HostedReplica> members, Scenario scenario) throws IOException, InterruptedException {
        for (HostedReplica member : members) {
            if (!Files.exists(readyFile(member))) {
                long historyEndMillis = System.currentTimeMillis();
                // A folder that has never held a replica is kept, so that its log can be a link to another disk.
                if (Files.exists(member.process().spec().data().resolve("replica.properties"))) {
                    member.process().wipe();
                }
                fill(member.process().spec(), scenario, historyEndMillis);
                Files.writeString(readyFile(member), Long.toString(historyEndMillis));
            }
        }
    }

    /**
     * Takes the prepared folders for a run.
     *
     * @param startEpochMillis when the load begins, or 0 if it does as soon as it can
     */
    void use(List<HostedReplica> members, long startEpochMillis) throws IOException {
        for (HostedReplica member : members) {
            long historyEndMillis = Long.parseLong(Files.readString(readyFile(member)));
            Files.delete(readyFile(member));
            // The wait for the start must not eat into the six hours that the log holds.
            long waitMillis = Math.max(startEpochMillis, System.currentTimeMillis()) - historyEndMillis;
            Duration retention = HistoryReplay.LOG_RETENTION.plusMillis(waitMillis);
            member.process().respecify(spec -> spec.withFlags("--log-retention", retention.toSeconds() + "s"));
        }
    }

    private void fill(ReplicaSpec spec, Scenario scenario, long historyEndMillis)
            throws IOException, InterruptedException {
        HistoryReplay replay = new HistoryReplay(archive);
        if (spec.role() == Role.DEPOT) {
            replay.depot(spec.data(), spec.name(), historyEndMillis);
        } else {
            if (scenario.scoped().contains(spec.name())) {
                PreparedFolder.narrow(
                        spec.data(), scenario.scopeOf(spec.name(), workload()).ranges());
            }
            int gapMinutes = scenario.gapMinutes().getOrDefault(spec.name(), 0);
            replay.train(spec.data(), spec.name(), 0, archive.plan().partsBefore(gapMinutes));
        }
    }

    private static Path readyFile(HostedReplica member) {
        return Path.of(member.process().spec().data() + READY_SUFFIX);
    }
}
