package tideline.log;

import java.util.Map;
import java.util.TreeMap;

/**
 * Places in one segment's file where a known position starts, noted by whoever passes them, so that a stream does not
 * scan the segment from its beginning for every read. Thread-safe.
 */
final class PositionOffsets {
    private static final int SPACING_BYTES = 128 << 10;

    private final TreeMap<Long, Long> offsetsByPosition = new TreeMap<>();

    PositionOffsets(long start, long offset) {
        offsetsByPosition.put(start, offset);
    }

    /** The nearest position at or before this one, with its offset. */
    synchronized Map.Entry<Long, Long> before(long position) {
        return offsetsByPosition.floorEntry(position);
    }

    synchronized void note(long position, long offset) {
        if (offset - before(position).getValue() >= SPACING_BYTES) {
            offsetsByPosition.put(position, offset);
        }
    }
}
