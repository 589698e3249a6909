package tideline.store.snapshot.prepared;

import java.util.List;
import java.util.function.ToLongFunction;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.record.range.RangeSet;
import tideline.store.row.KeyRange;
import tideline.store.row.KeyRanges;

/**
 * What one receiver needs of a catalog.
 *
 * @param storedBytes what a range takes in the store, by which the size of a part of a shard is guessed
 */
record WantedBands(
        Lineage lineage, CausalContext base, byte[] fromKey, RangeSet ranges, ToLongFunction<KeyRange> storedBytes) {
    /** The parts of a shard that are within the ranges. None, if the receiver has them all. */
    List<KeyRange> partsOf(Shard shard) {
        List<KeyRange> parts = KeyRanges.within(ranges, shard.range());
        return parts.stream().anyMatch(part -> part.notBelow(fromKey).isPresent()) ? parts : List.of();
    }

    boolean divides(Shard shard) {
        return KeyRanges.outside(ranges).stream()
                .anyMatch(gap -> gap.within(shard.range()).isPresent());
    }

    /** From 0 to 1. */
    double shareOf(Shard shard) {
        double partsBytes =
                partsOf(shard).stream().mapToDouble(storedBytes::applyAsLong).sum();
        return Math.min(1, partsBytes / Math.max(1, storedBytes.applyAsLong(shard.range())));
    }
}
