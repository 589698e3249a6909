package tideline.record.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import tideline.clock.LongTable;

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
    private final Slots slots;

    /** How many versions each clock has. One that has a single version overwrites nothing. */
    private final LongTable versionCounts;

    private final BitSet hiddenFields = new BitSet(0);
    private final LongTable overwrittenSlots = new LongTable(0);

    private Reducer(Removals removals, int versions) {
        this.removals = removals;
        this.slots = removals.slots();
        this.versionCounts = new LongTable(Math.min(versions, Slots.USUAL_MOST_CLOCKS));
    }

    /** What is left of the versions, highest stamp first. */
    static List<Version> reduce(List<Version> versions, Removals removals) {
        return versions.size() <= 1 && removals.isEmpty()
                ? versions
                : new Reducer(removals, versions.size()).reduce(versions);
    }

    private List<Version> reduce(List<Version> all) {
        List<Version> versions = new ArrayList<>(all.size());
        for (Version version : all) {
            if (version.kind() != Version.KEEP || !isRemovedFromEveryField(version)) {
                versions.add(version);
                versionCounts.raise(version.clock(), versionCounts.get(version.clock()) + 1);
            }
        }
        versions.sort(null);
        List<Version> left = new ArrayList<>(versions.size());
        for (int i = 0; i < versions.size(); i++) {
            Version version = versions.get(i);
            if (i > 0 && version.compareTo(versions.get(i - 1)) == 0) {
                continue;
            }
            Version rest = restOf(version, i < versions.size() - 1);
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

    private boolean isRemovedFromEveryField(Version version) {
        return removals.reachInEveryField(version.clock()) >= version.tick();
    }

    private Version restOf(Version version, boolean hasOlder) {
        boolean isKeep = version.kind() == Version.KEEP;
        boolean isAllRemoved = !isKeep && isRemovedFromEveryField(version);
        boolean hasSiblings = versionCounts.get(version.clock()) > 1;
        if (!hasSiblings
                && !isAllRemoved
                && !removals.anyNamesField()
                && hiddenFields.isEmpty()
                && (isKeep || !hasOlder)) {
            return version;
        }
        long firstSlot = slots.firstOf(version.clock());
        Cells cell = new Cells(version);
        for (int field : slots.fields().numbersOf(version.names())) {
            cell.next();
            long slot = firstSlot + field;
            if (hiddenFields.get(field)) {
                cell.drop();
                continue;
            }
            boolean isReplaced = cell.hasValue()
                    && (isAllRemoved
                            || (hasSiblings && overwrittenSlots.get(slot) > 0)
                            || removals.reachIn(slot) >= version.tick());
            if (!isReplaced) {
                cell.keep();
            } else if (version.kind() == Version.LATEST && !cell.isClaim()) {
                cell.blank();
            } else {
                cell.drop();
                continue;
            }
            if (!isKeep && !cell.isClaim()) {
                hiddenFields.set(field);
            } else if (hasSiblings) {
                overwrittenSlots.raise(slot, 1);
            }
        }
        return cell.rest();
    }
}
