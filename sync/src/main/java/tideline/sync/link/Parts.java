package tideline.sync.link;

import tideline.sync.local.Context;
import tideline.sync.local.Held;
import tideline.sync.receive.Sink;
import tideline.sync.send.Source;

/**
 * The rest of the replica, as its links use it.
 *
 * @param instance random at each start
 */
public record Parts(
        Context context, long instance, Fleet fleet, Source source, Sink sink, Held logged, Held readable) {}
