package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The merge rules themselves. Walks a record's versions from the highest stamp down, and keeps each value unless
 *
 * <ul>
 *   <li>a newer {@code latest} write hides it,
 *   <li>its own clock has set that field again, or
 *   <li>a removal reaches it.
 * </ul>
 *
 * A claim that the record exists is no field, so a {@code latest} patch never hides one.
 *
 * <p>Whatever does away with a value stays, or gives way to something that would also have done so. Any part of a record's
 * entries can therefore be reduced alone, in any order and any number of times.
 */
final class Reducer {
    private final Removals removals;
    private final SmallSet<Slice> hidden = new SmallSet<>();
    private final SmallSet<Slot> overwritten = new SmallSet<>();

    /** A bit for each name in those two sets, which spares most fields a search of them. */
    private long sketches;

    /** A shortcut for readings, which mostly hide one another whole. */
    private @Nullable Slice lastHiddenNames;

    private record Slot(long clock, Slice field) implements Comparable<Slot> {
        /** Keeps a hash table fast among names that were chosen to collide. */
        @Override
        public int compareTo(Slot other) {
            return clock != other.clock ? Long.compare(clock, other.clock) : field.compareTo(other.field);
        }
    }

    private Reducer(Removals removals) {
        this.removals = removals;
    }

    /** What is left of the versions, highest stamp first. Sorts the list that it is given. */
    static List<Version> reduce(List<Version> versions, Removals removals) {
        versions.sort(null);
        Reducer reducer = new Reducer(removals);
        List<Version> left = new ArrayList<>();
        for (int i = 0; i < versions.size(); i++) {
            Version version = versions.get(i);
            if ((i > 0 && version.compareTo(versions.get(i - 1)) == 0) || reducer.isPlainlyGone(version)) {
                continue;
            }
            Version rest = reducer.restOf(version, i < versions.size() - 1);
            if (version.kind() == Version.LATEST_WHOLE) {
                left.add(rest);
                break;
            }
            if (rest.names().size() > 0) {
                left.add(rest);
            }
        }
        return left;
    }

    private boolean isPlainlyGone(Version version) {
        return (version.kind() != Version.LATEST_WHOLE && version.names().equals(lastHiddenNames))
                || (version.kind() == Version.KEEP && removals.reach(version, Slice.NONE));
    }

    private Version restOf(Version version, boolean hasOlder) {
        boolean isAimedAt = removals.areAimedAt(version.clock());
        if (!hasOlder && !isAimedAt && sketches == 0) {
            return version;
        }
        boolean isAllRemoved = isAimedAt && removals.reach(version, Slice.NONE);
        Cells cell = new Cells(version);
        while (cell.next()) {
            boolean isContested = (sketches >>> cell.nameSketch() & 1) != 0;
            if (isContested && hidden.contains(cell.name())) {
                cell.drop();
                continue;
            }
            boolean isReplaced = cell.hasValue()
                    && (isAllRemoved
                            || (isContested && overwritten.contains(new Slot(version.clock(), cell.name())))
                            || (isAimedAt && removals.reach(version, cell.name())));
            if (!isReplaced) {
                cell.keep();
            } else if (version.kind() == Version.LATEST && !cell.isClaim()) {
                cell.blank();
            } else {
                cell.drop();
                continue;
            }
            if (hasOlder) {
                standOverOlder(version, cell);
            }
        }
        if (version.kind() != Version.KEEP && !version.mayClaim()) {
            lastHiddenNames = version.names();
        }
        return cell.rest();
    }

    private void standOverOlder(Version version, Cells cell) {
        sketches |= 1L << cell.nameSketch();
        if (version.kind() == Version.KEEP || cell.isClaim()) {
            overwritten.add(new Slot(version.clock(), cell.name()));
        } else {
            hidden.add(cell.name());
        }
    }
}
