package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;

/**
 * Takes a snapshot's clocks into the lineage. Where a thief has had one defined otherwise here, this replica's definition
 * stands, and the parents that the source gives it are added to the snapshot's map, which then means the same at both.
 */
final class SnapshotClocks {
    /** Beyond what any link carries. */
    private static final int MOST_IMPLIED = 1_000_000;

    private final ClockMap map;
    private final Lineage lineage;
    private final CausalContext held;
    private Consumer<Clock> check = _ -> {};
    private int newWriters;
    private ClockMap implied = ClockMap.EMPTY;
    private volatile ClockMap claimed;

    SnapshotClocks(ClockMap map, Lineage lineage, ClockMap held) {
        this.map = map;
        this.lineage = lineage;
        this.held = new CausalContext(lineage, held);
        claimed = map;
    }

    void checkWith(Consumer<Clock> test) {
        check = test;
    }

    void learn(List<Clock> clocks) {
        List<Tag> parents = new ArrayList<>();
        boolean meetsPlanted = false;
        for (Clock theirs : clocks) {
            check.accept(theirs);
            Clock own = lineage.fitted(List.of(theirs)).getFirst();
            newWriters += lineage.knowsWriter(own.writer()) ? 0 : 1;
            MalformedException.unless(newWriters <= map.size(), "more writers than its map has heads");
            lineage.add(own);
            if (!own.parents().equals(theirs.parents())) {
                parents.addAll(theirs.parents());
            }
            // Holding it would mean holding parents that may never come.
            if (own.hasParentsBeyond(theirs) && !held.covers(own.id(), 1)) {
                lineage.doubt(own.id());
                meetsPlanted = true;
            }
        }
        MalformedException.unless(!meetsPlanted, "it defines a clock otherwise than an earlier snapshot or block did");
        if (!parents.isEmpty()) {
            implied = implied.union(ClockMap.of(parents));
            MalformedException.unless(implied.size() <= MOST_IMPLIED, "too many clocks are defined otherwise");
            claimed = map.union(implied);
        }
    }

    ClockMap implied() {
        return implied;
    }

    /** The writes of the snapshot. From any thread. */
    ClockMap claimed() {
        return claimed;
    }
}
