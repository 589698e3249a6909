package tideline.record.entry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.LongTable;

/**
 * A record's tombstones: for each clock and field, the one that reaches furthest. A contended record gathers many for
 * each, so they are found by hashing, and only those that are needed are ever sorted.
 */
public final class TombstoneSet {
    private final SlotNumbers slots = new SlotNumbers();
    private final List<Tombstone> furthest;

    /** Where in that list each clock's tombstone from every field is, and each slot's own. */
    private final LongTable placesOfClocks;

    private final LongTable placesOfSlots = new LongTable(0);
    private final Map<Long, SpanSet> spansOfSlots = new HashMap<>(0);

    private boolean anyNamesField;

    public TombstoneSet(List<Tombstone> all) {
        this.furthest = new ArrayList<>(all.size());
        this.placesOfClocks = new LongTable(Math.min(all.size(), SlotNumbers.USUAL_MOST_CLOCKS));
        for (Tombstone tombstone : all) {
            if (tombstone.field().isNone()) {
                add(tombstone, placesOfClocks, tombstone.clock());
            } else {
                anyNamesField = true;
                int field = slots.fields().numberOf(tombstone.field());
                long slot = slots.firstOf(tombstone.clock()) + field;
                if (tombstone.isSpan()) {
                    spansOfSlots.computeIfAbsent(slot, _ -> new SpanSet()).add(tombstone);
                } else {
                    add(tombstone, placesOfSlots, slot);
                }
            }
        }
    }

    SlotNumbers slots() {
        return slots;
    }

    boolean isEmpty() {
        return furthest.isEmpty() && spansOfSlots.isEmpty();
    }

    boolean anyNamesField() {
        return anyNamesField;
    }

    /** Sorted, less those that another one implies. */
    public List<Tombstone> list() {
        List<Tombstone> needed = new ArrayList<>(furthest.size());
        for (Tombstone tombstone : furthest) {
            if (tombstone.field().isNone() || tombstone.tick() > reachInEveryField(tombstone.clock())) {
                needed.add(tombstone);
            }
        }
        spansOfSlots.forEach((slot, spans) -> spans.all().stream()
                .filter(span -> span.tick() > Math.max(reachIn(slot), reachInEveryField(span.clock())))
                .forEach(needed::add));
        needed.sort(null);
        return needed;
    }

    /** The last tick of a clock's whose values are gone from all fields, or 0. */
    long reachInEveryField(long clock) {
        return tickAt(placesOfClocks.get(clock));
    }

    /** The same for one slot, by the tombstones that name its field. */
    long reachIn(long slot) {
        return anyNamesField ? tickAt(placesOfSlots.get(slot)) : 0;
    }

    boolean hasSpanOver(long slot, long tick) {
        return spansOfSlots.get(slot) instanceof SpanSet spans && spans.reaches(tick);
    }

    private long tickAt(long placeFromOne) {
        return placeFromOne == 0 ? 0 : furthest.get((int) placeFromOne - 1).tick();
    }

    private void add(Tombstone tombstone, LongTable placesFromOne, long key) {
        int place = (int) placesFromOne.get(key) - 1;
        if (place < 0) {
            furthest.add(tombstone);
            placesFromOne.raise(key, furthest.size());
        } else if (tombstone.tick() >= furthest.get(place).tick() && tombstone.compareTo(furthest.get(place)) < 0) {
            furthest.set(place, tombstone);
        }
    }
}
