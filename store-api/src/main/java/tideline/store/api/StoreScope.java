package tideline.store.api;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;

/**
 * Which records a store has. It is saved in one step with the rows and the applied map.
 *
 * <p>A scope is widened in two steps. First the store begins to keep the writes to the added ranges. Later a snapshot
 * brings all that came before, and those ranges are held too. So no write that is made meanwhile needs applying again.
 *
 * @param held the records that are just what the applied writes add up to
 * @param kept the records whose writes are applied. Any other write only advances the applied map
 * @param since the records that are kept but not held may lack these writes, and no others
 */
public record StoreScope(RangeSet held, RangeSet kept, ClockMap since) {
    public static final StoreScope FULL = of(RangeSet.ALL);

    public static StoreScope of(RangeSet ranges) {
        return new StoreScope(ranges, ranges, ClockMap.EMPTY);
    }

    public static StoreScope readFrom(ByteReader in) {
        return new StoreScope(RangeSet.readFrom(in), RangeSet.readFrom(in), ClockMap.readFrom(in));
    }

    public void writeTo(ByteWriter out) {
        held.writeTo(out);
        kept.writeTo(out);
        since.writeTo(out);
    }

    public boolean isFull() {
        return held.isAll();
    }

    public boolean isWidening() {
        return !held.equals(kept);
    }

    /** See {@link Store#rescope}. The rows outside the result's held ranges must be deleted with the change. */
    public StoreScope changedTo(RangeSet ranges, ClockMap earlierWrites) {
        return held.contains(ranges) || earlierWrites.isEmpty()
                ? of(ranges)
                : new StoreScope(held.intersect(ranges), ranges, earlierWrites);
    }

    /**
     * The writes that a snapshot must have to end the widening. Without those of the reclaimed map, it could bring a value
     * whose tombstone has been dropped here.
     */
    public ClockMap wideningNeeds(ClockMap reclaimed) {
        return since.union(reclaimed);
    }
}
