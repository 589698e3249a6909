package tideline.store.api;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.record.range.RangeSet;

/**
 * The records that a snapshot has.
 *
 * @param trimmed those from which the snapshot's base is left out. The others come whole, for a scope that is widening
 */
public record SnapshotRanges(RangeSet all, RangeSet trimmed) {
    public static final SnapshotRanges EVERYTHING = of(RangeSet.ALL);

    public static SnapshotRanges of(RangeSet ranges) {
        return new SnapshotRanges(ranges, ranges);
    }

    public static SnapshotRanges readFrom(ByteReader in) {
        return new SnapshotRanges(RangeSet.readFrom(in), RangeSet.readFrom(in));
    }

    public void writeTo(ByteWriter out) {
        all.writeTo(out);
        trimmed.writeTo(out);
    }

    public boolean hasWholeRanges() {
        return !trimmed.contains(all);
    }

    public SnapshotRanges within(RangeSet limit) {
        return new SnapshotRanges(all.intersect(limit), trimmed.intersect(limit));
    }

    /** Whether it brings whole every range that a store is adding. */
    public boolean fills(StoreScope scope) {
        return scope.isWidening()
                && all.contains(scope.kept())
                && scope.held().contains(trimmed.intersect(scope.kept()));
    }
}
