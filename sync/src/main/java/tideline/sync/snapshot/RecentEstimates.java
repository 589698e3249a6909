package tideline.sync.snapshot;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.store.api.SnapshotCost;

/**
 * Remembers what snapshots were estimated to cost. An estimate samples up to 20 MB of the store, and the trains of one
 * storm lack much the same writes. Thread-safe, and one sample is taken at a time, since the next caller can usually share it.
 */
final class RecentEstimates {
    private static final int MOST_KEPT = 8;

    /** Two gaps are alike if they differ in no more than one write of so many. */
    private static final int DIFFERENT_ONE_IN = 5;

    /**
     * The writes between two maps.
     *
     * @param needsWhole whether the snapshot must have every record, however few those writes are
     */
    record Gap(ClockMap base, ClockMap applied, boolean needsWhole) {}

    private record Estimate(Gap gap, SnapshotCost cost) {}

    private final Lineage lineage;
    private final Deque<Estimate> newestFirst = new ArrayDeque<>();

    RecentEstimates(Lineage lineage) {
        this.lineage = lineage;
    }

    synchronized SnapshotCost costOf(Gap gap, Supplier<SnapshotCost> sample) {
        for (Estimate earlier : newestFirst) {
            if (areAlike(earlier.gap(), gap)) {
                return earlier.cost();
            }
        }
        SnapshotCost cost = sample.get();
        newestFirst.addFirst(new Estimate(gap, cost));
        if (newestFirst.size() > MOST_KEPT) {
            newestFirst.removeLast();
        }
        return cost;
    }

    private boolean areAlike(Gap earlier, Gap later) {
        long different = countBetween(earlier.base(), later.base())
                + countBetween(later.base(), earlier.base())
                + countBetween(earlier.applied(), later.applied());
        return earlier.needsWhole() == later.needsWhole()
                && different <= countBetween(later.base(), later.applied()) / DIFFERENT_ONE_IN;
    }

    private long countBetween(ClockMap from, ClockMap to) {
        return new CausalContext(lineage, from).countMissing(to);
    }
}
