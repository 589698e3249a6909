package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.clock.LongTable;

/** Finds between which two checkpoints a write arrived. Asks the lineage about each clock only once. For one thread. */
final class CheckpointLocator {
    private final List<CausalContext> held;
    private final LongTable placesFromOne = new LongTable(0);

    /** For each clock met so far, its last tick in each checkpoint. */
    private final List<long[]> ticks = new ArrayList<>();

    CheckpointLocator(List<BandCheckpoint> checkpoints, Lineage lineage) {
        held = checkpoints.stream()
                .map(checkpoint -> new CausalContext(lineage, checkpoint.map()))
                .toList();
    }

    /** The place of the last checkpoint that lacks a write, which the first must lack and the last must hold. */
    int lastWithout(long clock, long tick) {
        long[] lastTicks = ticksOf(clock);
        int low = 0;
        for (int count = lastTicks.length - 1; count > 1; count -= count / 2) {
            low = lastTicks[low + count / 2] < tick ? low + count / 2 : low;
        }
        return low;
    }

    private long[] ticksOf(long clock) {
        int place = (int) placesFromOne.get(clock) - 1;
        if (place >= 0) {
            return ticks.get(place);
        }
        ticks.add(held.stream()
                .mapToLong(causalContext -> causalContext.tickOf(clock))
                .toArray());
        placesFromOne.raise(clock, ticks.size());
        return ticks.getLast();
    }
}
