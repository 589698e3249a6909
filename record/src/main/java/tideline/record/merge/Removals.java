package tideline.record.merge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A record's removals, sorted, less those that another one implies. */
final class Removals {
    static final Removals NONE = new Removals(new ArrayList<>());

    private final List<Removal> needed;

    /** Sorts the list that it is given. */
    Removals(List<Removal> all) {
        all.sort(null);
        needed = new ArrayList<>(all.size());
        Removal previous = null;
        long goneInEveryField = 0;
        for (Removal removal : all) {
            boolean sameClock = previous != null && previous.clock() == removal.clock();
            boolean sameField =
                    previous != null && sameClock && previous.field().equals(removal.field());
            goneInEveryField = sameClock ? goneInEveryField : 0;
            if (!sameField && removal.tick() > goneInEveryField) {
                needed.add(removal);
                goneInEveryField = removal.field().isNone() ? removal.tick() : goneInEveryField;
            }
            previous = removal;
        }
    }

    List<Removal> list() {
        return needed;
    }

    /** Whether a version's value is gone from a field; or, given no field, from all of them. */
    boolean reach(Version version, Slice field) {
        if (needed.isEmpty()) {
            return false;
        }
        Removal probe = new Removal(version.clock(), Long.MAX_VALUE, 0, 0, field);
        int place = Collections.binarySearch(needed, probe);
        int at = place < 0 ? -1 - place : place;
        if (at == needed.size()) {
            return false;
        }
        Removal found = needed.get(at);
        return found.clock() == version.clock() && found.field().equals(field) && found.tick() >= version.tick();
    }
}
