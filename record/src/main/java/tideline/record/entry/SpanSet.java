package tideline.record.entry;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The {@linkplain Tombstone#isSpan spans} of one clock in one field. None lies within another, so they end in the order in which they begin. */
final class SpanSet {
    private final NavigableMap<Long, Tombstone> byAfterTick = new TreeMap<>();

    void add(Tombstone span) {
        Map.Entry<Long, Tombstone> earlier = byAfterTick.floorEntry(span.afterTick());
        if (earlier != null && earlier.getValue().compareTo(span) <= 0) {
            return;
        }
        NavigableMap<Long, Tombstone> later = byAfterTick.tailMap(span.afterTick(), true);
        while (!later.isEmpty() && later.firstEntry().getValue().tick() <= span.tick()) {
            later.pollFirstEntry();
        }
        byAfterTick.put(span.afterTick(), span);
    }

    boolean reaches(long tick) {
        Map.Entry<Long, Tombstone> nearest = byAfterTick.lowerEntry(tick);
        return nearest != null && nearest.getValue().tick() >= tick;
    }

    Collection<Tombstone> all() {
        return byAfterTick.values();
    }
}
