package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    boolean areAimedAt(long clock) {
        return firstFrom(clock, Slice.NONE) instanceof Removal found && found.clock() == clock;
    }

    /** Whether a version's value is gone from a field; or, given no field, from all of them. */
    boolean reach(Version version, Slice field) {
        return firstFrom(version.clock(), field) instanceof Removal found
                && found.clock() == version.clock()
                && found.tick() >= version.tick()
                && found.field().equals(field);
    }

    /** The first that does not sort before this clock and field. */
    private @Nullable Removal firstFrom(long clock, Slice field) {
        int low = 0;
        for (int high = needed.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            Removal removal = needed.get(middle);
            if (removal.clock() < clock
                    || (removal.clock() == clock && removal.field().compareTo(field) < 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < needed.size() ? needed.get(low) : null;
    }
}
