package tideline.record.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record's removals, sorted, less those that another one implies. */
final class Removals {
    private static final int MANY = 256;
    private static final int MOST_SLOTS = 1 << 15;
    private static final int PROBES = 4;

    static final Removals NONE = new Removals(new ArrayList<>());

    private final List<Removal> needed;

    /** May reorder the list that it is given. */
    Removals(List<Removal> given) {
        List<Removal> all = given.size() < MANY ? given : thinned(given);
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

    /**
     * Drops most of those that a later one of the same clock and field implies. A contended record gathers many for
     * each, and hashing costs a tenth of sorting them. What finds no slot is simply left to the sort.
     */
    private static List<Removal> thinned(List<Removal> all) {
        Removal[] slots = new Removal[Math.min(MOST_SLOTS, 4 * Integer.highestOneBit(all.size()))];
        List<Removal> left = new ArrayList<>();
        for (Removal removal : all) {
            if (!place(removal, slots)) {
                left.add(removal);
            }
        }
        Arrays.stream(slots).filter(Objects::nonNull).forEach(left::add);
        return left;
    }

    private static boolean place(Removal removal, Removal[] slots) {
        int hash = (int) (((removal.clock() + removal.field().hashCode()) * 0x9e3779b97f4a7c15L) >>> Integer.SIZE);
        for (int probe = 0; probe < PROBES; probe++) {
            int slot = (hash + probe) & (slots.length - 1);
            Removal held = slots[slot];
            if (held == null || (held.clock() == removal.clock() && held.field().equals(removal.field()))) {
                slots[slot] = held == null || removal.compareTo(held) < 0 ? removal : held;
                return true;
            }
        }
        return false;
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
