package tideline.query.index;

import java.util.List;
import tideline.clock.ClockMap;
import tideline.query.segment.HeldLevels;
import tideline.query.segment.SegmentLevels;
import tideline.store.row.KeyRange;

/**
 * An index at one instant. Its segments can be read until it is closed.
 *
 * @param unbuilt in order. The rows in these ranges mean nothing, and no query is served until none is left
 * @param map exactly the writes that the other rows reflect
 * @param tombstoneReach how far the tombstones that the rows have forgotten reach, at least wherever that is beyond the map
 */
record IndexState(HeldLevels held, List<KeyRange> unbuilt, ClockMap map, ClockMap tombstoneReach)
        implements AutoCloseable {
    SegmentLevels levels() {
        return held.levels();
    }

    boolean isBuilt() {
        return unbuilt.isEmpty();
    }

    @Override
    public void close() {
        held.close();
    }
}
