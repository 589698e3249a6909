package tideline.query.segment;

import java.util.BitSet;

/**
 * A segment as it is at one instant.
 *
 * @param dead the rows that have been replaced or deleted. Never changed, so a reader needs no lock
 */
public record LiveSegment(IndexSegment segment, BitSet dead, int liveRows) {
    static LiveSegment of(IndexSegment segment, BitSet dead) {
        return new LiveSegment(segment, dead, segment.rowCount() - dead.cardinality());
    }

    public boolean isLive(int row) {
        return !dead.get(row);
    }

    LiveSegment without(BitSet rows) {
        BitSet both = (BitSet) dead.clone();
        both.or(rows);
        return of(segment, both);
    }
}
