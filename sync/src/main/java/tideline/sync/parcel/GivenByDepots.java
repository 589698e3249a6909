package tideline.sync.parcel;

import java.util.LinkedHashMap;
import java.util.Map;
import tideline.clock.TickSet;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * The parked writes that came to this depot from a depot that is still linked. Two depots keep those, which is safe, so
 * they go no further. If each depot passed them on, each would have to park and admit the whole fleet's. On the loop.
 */
final class GivenByDepots {
    private final Environment env;
    private final Map<Peer, TickSet> byDepot = new LinkedHashMap<>();

    GivenByDepots(Environment env) {
        this.env = env;
    }

    void add(Peer depot, TickSet writes) {
        TickSet given = byDepot.computeIfAbsent(depot, _ -> new TickSet());
        given.add(writes);
        given.remove(env.logged());
    }

    /** Its link has ended, so this depot may have the only copy. */
    void forget(Peer depot) {
        byDepot.remove(depot);
    }

    TickSet all() {
        var all = new TickSet();
        byDepot.values().forEach(all::add);
        all.remove(env.logged());
        return all;
    }
}
