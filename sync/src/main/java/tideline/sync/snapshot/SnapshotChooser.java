package tideline.sync.snapshot;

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
public final class SnapshotChooser {
    /** How much larger a prepared one may be, before a scan of the whole store is worth the saving. */
    private static final double MOST_EXCESS = 1.5;

    /** Stands for one that cannot be had. */
    static final Choice NEVER = new Choice(false, new SnapshotCost(0, 1L << 50));

    private static final byte[] FIRST_KEY = {};

    public record Choice(boolean isPrepared, SnapshotCost cost) {}

    private final Environment env;
    private final RecentEstimates estimates;

    SnapshotChooser(Environment env) {
        this.env = env;
        estimates = new RecentEstimates(env.lineage());
    }

    Choice estimate(ClockMap base) {
        Choice choice = choose(base);
        boolean fits = choice.isPrepared()
                || choice.cost().sizeBytes() < env.storage().disk().usableBytes();
        return fits ? choice : NEVER;
    }

    /** Null if one should be made on demand. A scope's prepared bands are few, and are not worth an estimate of its own. */
    @Nullable
    PreparedSnapshot openPrepared(ClockMap base, byte[] fromKey, RangeSet ranges) {
        return costOfPrepared(base) != null && (!ranges.isAll() || choose(base).isPrepared())
                ? env.store().preparedSnapshot(base, fromKey, ranges)
                : null;
    }

    private Choice choose(ClockMap base) {
        boolean needsWhole = !env.causalContext(base).covers(env.store().reclaimed());
        var gap = new RecentEstimates.Gap(base, env.store().applied(), needsWhole);
        SnapshotCost onDemand = estimates.costOf(gap, () -> env.store().estimateSnapshot(base));
        SnapshotCost prepared = costOfPrepared(base);
        return prepared != null && prepared.sizeBytes() <= MOST_EXCESS * onDemand.sizeBytes()
                ? new Choice(true, prepared)
                : new Choice(false, onDemand);
    }

    /** With the writes that have come since it was prepared, which follow it as a delta. */
    private @Nullable SnapshotCost costOfPrepared(ClockMap base) {
        try (PreparedSnapshot prepared = env.store().preparedSnapshot(base, FIRST_KEY, RangeSet.ALL)) {
            CausalContext held = env.causalContext(base);
            if (prepared == null
                    || held.covers(prepared.map())
                    || env.isBelowCutoff(env.causalContext(prepared.map()))) {
                return null;
            }
            held.add(prepared.map());
            LogExtent log = env.log().extent();
            long laterBytes = (long) (log.bytesPerWrite() * held.countMissing(log.newest()));
            return new SnapshotCost(prepared.sizeBytes() + laterBytes, 0);
        }
    }
}
