package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.LongTable;

/**
 * A record's removals: for each clock and field, the one that reaches furthest. A contended record gathers many for
 * each, so they are found by hashing, and only those that are needed are ever sorted.
 */
final class Removals {
    private final Slots slots = new Slots();
    private final List<Removal> furthest;

    /** Where in that list each clock's removal from every field is, and each slot's own. */
    private final LongTable placesOfClocks;

    private final LongTable placesOfSlots = new LongTable(0);
    private boolean anyNamesField;

    Removals(List<Removal> all) {
        this.furthest = new ArrayList<>(all.size());
        this.placesOfClocks = new LongTable(Math.min(all.size(), Slots.USUAL_MOST_CLOCKS));
        for (Removal removal : all) {
            if (removal.field().isNone()) {
                add(removal, placesOfClocks, removal.clock());
            } else {
                anyNamesField = true;
                int field = slots.fields().numberOf(removal.field());
                add(removal, placesOfSlots, slots.firstOf(removal.clock()) + field);
            }
        }
    }

    Slots slots() {
        return slots;
    }

    boolean isEmpty() {
        return furthest.isEmpty();
    }

    boolean anyNamesField() {
        return anyNamesField;
    }

    /** Sorted, less those that another one implies. */
    List<Removal> list() {
        List<Removal> needed = new ArrayList<>(furthest.size());
        for (Removal removal : furthest) {
            if (removal.field().isNone() || removal.tick() > reachInEveryField(removal.clock())) {
                needed.add(removal);
            }
        }
        needed.sort(null);
        return needed;
    }

    /** The last tick of a clock's whose values are gone from all fields, or 0. */
    long reachInEveryField(long clock) {
        return tickAt(placesOfClocks.get(clock));
    }

    /** The same for one slot, by the removals that name its field. */
    long reachIn(long slot) {
        return anyNamesField ? tickAt(placesOfSlots.get(slot)) : 0;
    }

    private long tickAt(long placeFromOne) {
        return placeFromOne == 0 ? 0 : furthest.get((int) placeFromOne - 1).tick();
    }

    private void add(Removal removal, LongTable placesFromOne, long key) {
        int place = (int) placesFromOne.get(key) - 1;
        if (place < 0) {
            furthest.add(removal);
            placesFromOne.raise(key, furthest.size());
        } else if (removal.tick() >= furthest.get(place).tick() && removal.compareTo(furthest.get(place)) < 0) {
            furthest.set(place, removal);
        }
    }
}
