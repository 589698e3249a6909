package tideline.sync.link;

import tideline.sync.catchup.Sink;
import tideline.sync.catchup.Source;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;

/**
 * The rest of the replica, as its links use it.
 *
 * @param instance random at each start
 */
public record Parts(
        Environment env,
        long instance,
        FleetMembership fleet,
        Source source,
        Sink sink,
        TrackedMap logged,
        TrackedMap readable) {}
