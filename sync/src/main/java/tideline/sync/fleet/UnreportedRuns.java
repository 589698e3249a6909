package tideline.sync.fleet;

import java.util.HashMap;
import java.util.Map;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.EarlierRun;
import tideline.sync.wire.Sighting;

/**
 * A depot on a new disk learns from the reports that it has run before. But a run of the oldest version leaves no report, and
 * this depot's sighting of it is replaced as the next run links. So that run is told, on each of its links.
 */
final class UnreportedRuns {
    /** Without certificates a caller can make up names. */
    private static final int MOST_NAMES = 4_096;

    private final Environment env;
    private final ReportTable table;

    /** By name, when such a run was last heard. */
    private final Map<String, Long> heardMillis = new HashMap<>();

    UnreportedRuns(Environment env, ReportTable table) {
        this.env = env;
        this.table = table;
    }

    /** For a link to a depot, before that is sighted. */
    void onUp(Link depot) {
        if (table.own().sightingOf(depot.name()) instanceof Sighting before
                && before.build().role() == Role.DEPOT
                && before.build().linkVersion() == ProtocolVersions.OLDEST
                && before.build().instance() != depot.instance()
                && heardMillis.size() < MOST_NAMES) {
            heardMillis.put(depot.name(), before.heardMillis());
        }
        if (heardMillis.get(depot.name()) instanceof Long millis && depot.canTake(EarlierRun.class)) {
            depot.send(new EarlierRun(env.nowMillis() - millis));
        }
    }
}
