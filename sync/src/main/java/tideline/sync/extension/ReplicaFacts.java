package tideline.sync.extension;

import java.util.List;
import java.util.function.Supplier;
import tideline.clock.ClockMap;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaState;
import tideline.sync.roster.Roster;

/**
 * What an {@link Extension} may read of its replica. On the loop.
 *
 * @param waysToDepots empty on a train
 */
public record ReplicaFacts(
        Environment env,
        Roster roster,
        UnsettledWrites unsettled,
        Supplier<ReplicaState> state,
        Supplier<ClockMap> readable,
        Supplier<List<FleetTracker.Reached>> waysToDepots) {}
