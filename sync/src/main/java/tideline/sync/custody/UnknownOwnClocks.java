package tideline.sync.custody;

import java.util.LinkedHashMap;
import java.util.Map;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.sync.wire.Peer;

/**
 * Clocks of this replica's name that linked depots hold, and that this disk has never heard of. Such a clock stands in a map
 * for all its ancestors. So if the machine restarted before it was reverted, the depot's map hides the tags that have been used
 * twice, until the depot has sent the clock's ancestry or the lineage has learnt the clock.
 */
final class UnknownOwnClocks {
    private final Lineage lineage;
    private final Map<Peer, ClockMap> byDepot = new LinkedHashMap<>();

    UnknownOwnClocks(Lineage lineage) {
        this.lineage = lineage;
    }

    void note(Peer depot, ClockMap ownHeads) {
        if (!lineage.knows(ownHeads)) {
            byDepot.put(depot, ownHeads);
        }
    }

    boolean isEmpty() {
        return byDepot.isEmpty();
    }

    boolean areHeldBy(Peer depot) {
        return byDepot.containsKey(depot);
    }

    boolean areLearnt(Peer depot) {
        return byDepot.get(depot) instanceof ClockMap heads && lineage.knows(heads);
    }

    /** Returns whether the depot had any. */
    boolean forget(Peer depot) {
        return byDepot.remove(depot) != null;
    }
}
