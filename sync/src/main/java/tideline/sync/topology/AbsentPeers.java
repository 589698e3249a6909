package tideline.sync.topology;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;
import tideline.sync.retention.RetentionEstimate;

/** The peers that were linked and are not now, for the fleet view. Those gone longest are forgotten first. */
final class AbsentPeers {
    private static final int MOST_KEPT = 10_000;

    /** @param hadAllMillis about when the first write that it lacks arrived here */
    private record Absence(Role role, int version, long heardMillis, long hadAllMillis) {}

    private final Environment env;
    private final SequencedMap<String, Absence> byName = new LinkedHashMap<>();

    AbsentPeers(Environment env) {
        this.env = env;
    }

    void left(Link link, long undeliveredWrites) {
        long hadAllMillis =
                Math.min(link.heardMillis(), env.nowMillis() - estimate().millisToLog(undeliveredWrites));
        byName.putLast(link.name(), new Absence(link.role(), link.version(), link.heardMillis(), hadAllMillis));
        if (byName.size() > MOST_KEPT) {
            byName.pollFirstEntry();
        }
    }

    void returned(String name) {
        byName.remove(name);
    }

    List<ReplicaStatus.Absent> describe() {
        RetentionEstimate estimate = estimate();
        return byName.entrySet().stream()
                .map(entry -> {
                    Absence absence = entry.getValue();
                    long gapMillis = env.nowMillis() - absence.hadAllMillis();
                    return new ReplicaStatus.Absent(
                            entry.getKey(),
                            absence.role(),
                            absence.version(),
                            (env.nowMillis() - absence.heardMillis()) / 1000,
                            estimate.millisLeft(gapMillis) / 1000);
                })
                .toList();
    }

    private RetentionEstimate estimate() {
        return new RetentionEstimate(env.log().extent(), env.log().limits(), env.steadyWallMillis());
    }
}
