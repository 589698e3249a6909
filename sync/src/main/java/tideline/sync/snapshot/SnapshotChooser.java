package tideline.sync.snapshot;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.record.range.RangeSet;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotCost;
import tideline.sync.host.Environment;

/**
 * Chooses between a snapshot that was prepared ahead and one made on demand, by their estimated bytes. The first costs
 * the source nothing, but has all that arrived since the oldest write that the peer lacks, which may be a lone
 * straggler. Blocks.
 */
public record SnapshotChooser(Environment env, RangeSet ranges) {
    /** How much larger a prepared one may be, before a scan of the store is worth the saving. */
    private static final double MOST_EXCESS = 1.5;

    /** Stands for one that cannot be had. */
    static final Choice NEVER = new Choice(false, new SnapshotCost(0, 1L << 50));

    private static final byte[] FIRST_KEY = {};

    public record Choice(boolean isPrepared, SnapshotCost cost) {}

    /** @param preparedBytes with the writes that have come since it was prepared, which follow it as a delta */
    public record Sizes(long deltaBytes, long preparedBytes) {}

    Choice estimate(ClockMap base) {
        Choice choice = choose(base);
        boolean fits = choice.isPrepared()
                || choice.cost().sizeBytes() < env.storage().disk().usableBytes();
        return fits ? choice : NEVER;
    }

    /**
     * What a gap would take as a delta and as a prepared snapshot, if there is one. It reads no rows. A scope is taken
     * to have the same share of the log as it has of the prepared pages.
     */
    public Optional<Sizes> compareWithDelta(ClockMap base) {
        try (PreparedSnapshot all = env.store().preparedSnapshot(base, FIRST_KEY, RangeSet.ALL);
                PreparedSnapshot some = env.store().preparedSnapshot(base, FIRST_KEY, ranges)) {
            CausalContext held = env.causalContext(base);
            if (all == null
                    || some == null
                    || held.covers(some.map())
                    || env.isBelowCutoff(env.causalContext(some.map()))) {
                return Optional.empty();
            }
            LogExtent log = env.log().extent();
            double bytesPerWrite = log.bytesPerWrite() * some.sizeBytes() / all.sizeBytes();
            long deltaBytes = (long) (bytesPerWrite * held.countMissing(log.newest()));
            held.add(some.map());
            return Optional.of(
                    new Sizes(deltaBytes, some.sizeBytes() + (long) (bytesPerWrite * held.countMissing(log.newest()))));
        }
    }

    /** Null if one should be made on demand. */
    @Nullable
    PreparedSnapshot openPrepared(ClockMap base, byte[] fromKey) {
        return costOfPrepared(base) != null && choose(base).isPrepared()
                ? env.store().preparedSnapshot(base, fromKey, ranges)
                : null;
    }

    private Choice choose(ClockMap base) {
        SnapshotCost onDemand = env.store().estimateSnapshot(base, ranges);
        SnapshotCost prepared = costOfPrepared(base);
        return prepared != null && prepared.sizeBytes() <= MOST_EXCESS * onDemand.sizeBytes()
                ? new Choice(true, prepared)
                : new Choice(false, onDemand);
    }

    private @Nullable SnapshotCost costOfPrepared(ClockMap base) {
        return compareWithDelta(base)
                .map(sizes -> new SnapshotCost(sizes.preparedBytes(), 0))
                .orElse(null);
    }
}
