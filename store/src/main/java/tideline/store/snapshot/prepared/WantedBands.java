package tideline.store.snapshot.prepared;

import java.util.Arrays;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.record.range.RangeSet;
import tideline.store.row.KeyRange;
import tideline.store.row.KeyRanges;

/** What one receiver needs of a catalog. */
record WantedBands(Lineage lineage, CausalContext base, byte[] fromKey, RangeSet ranges) {
    boolean needs(Shard shard) {
        return KeyRanges.within(ranges, shard.range()).stream()
                .anyMatch(part -> part.notBelow(fromKey).isPresent());
    }

    /** Whether a shard that it needs also has keys outside the ranges. */
    boolean divides(Shard shard) {
        List<KeyRange> parts = KeyRanges.within(ranges, shard.range());
        return !Arrays.equals(parts.getFirst().from(), shard.range().from())
                || !Arrays.equals(parts.getFirst().until(), shard.range().until());
    }
}
