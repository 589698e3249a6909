package tideline.sync.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import tideline.sync.Role;
import tideline.sync.local.Context;
import tideline.sync.local.Memo;
import tideline.sync.local.MemoKeeper;
import tideline.sync.wire.Membership.Rank;
import tideline.sync.wire.Message.Hello;

/** The fleet's depots that this replica has linked with, and when it last heard each. */
final class Acquaintances {
    private static final int MOST_KEPT = 1_000;

    /** @param doubtMillis how much later it may really have been */
    private record Heard(long atMillis, long doubtMillis) {}

    private final Context context;
    private final SequencedMap<String, Heard> byName = new LinkedHashMap<>();

    Acquaintances(Context context, List<Memo.Depot> saved) {
        this.context = context;
        saved.forEach(depot -> byName.put(depot.name(), new Heard(depot.heardMillis(), MemoKeeper.LAZY_MILLIS)));
    }

    void heardFrom(Hello peer) {
        if (peer.role() == Role.DEPOT) {
            byName.putLast(peer.name(), new Heard(context.steadyWallMillis(), 0));
            if (byName.size() > MOST_KEPT) {
                byName.pollFirstEntry();
            }
        }
    }

    /**
     * Whether this is a known depot on a new disk. A namesake in another fleet gives itself away by having run while the
     * real one did. Only spans of time are compared, each by its own clock. In doubt, having trains counts against it.
     */
    boolean isReborn(Hello peer) {
        if (peer.role() != Role.DEPOT || !(byName.get(peer.name()) instanceof Heard heard)) {
            return false;
        }
        long doubtMillis = peer.membership().rank() == Rank.FOUNDED ? 0 : heard.doubtMillis();
        return peer.diskAgeMillis() < context.steadyWallMillis() - heard.atMillis() - doubtMillis;
    }

    List<Memo.Depot> all() {
        return byName.entrySet().stream()
                .map(entry -> new Memo.Depot(entry.getKey(), entry.getValue().atMillis()))
                .toList();
    }
}
