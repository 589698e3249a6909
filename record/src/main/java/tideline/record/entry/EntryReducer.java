package tideline.record.entry;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import tideline.clock.LongTable;

/**
 * The merge rules themselves. Walks a record's versions from the highest stamp down, and keeps each value unless
 *
 * <ul>
 *   <li>a newer {@code latest} write hides it,
 *   <li>its own clock has set that field again, by a write that is not sparing, or
 *   <li>a tombstone reaches it.
 * </ul>
 *
 * A claim that the record exists is no field, so a {@code latest} patch never hides one.
 *
 * <p>Whatever does away with a value stays, or gives way to something that would also have done so. Any part of a record's
 * entries can therefore be reduced alone, in any order and any number of times. That is why a span acts only on
 * sparing versions: they do away with nothing, so nothing comes back when they go.
 */
public final class EntryReducer {
    private final TombstoneSet tombstones;
    private final SlotNumbers slots;

    /** How many versions each clock has. One that has a single version overwrites nothing. */
    private final LongTable versionCounts;

    private final BitSet hiddenFields = new BitSet(0);
    private final LongTable overwrittenSlots = new LongTable(0);

    private EntryReducer(TombstoneSet tombstones, int versions) {
        this.tombstones = tombstones;
        this.slots = tombstones.slots();
        this.versionCounts = new LongTable(Math.min(versions, SlotNumbers.USUAL_MOST_CLOCKS));
    }

    /** What is left of the versions, highest stamp first. */
    public static List<RecordVersion> reduce(List<RecordVersion> versions, TombstoneSet tombstones) {
        return versions.size() <= 1 && tombstones.isEmpty()
                ? versions
                : new EntryReducer(tombstones, versions.size()).reduce(versions);
    }

    private List<RecordVersion> reduce(List<RecordVersion> all) {
        List<RecordVersion> versions = new ArrayList<>(all.size());
        for (RecordVersion version : all) {
            if (!version.isKeep() || !isRemovedFromEveryField(version)) {
                versions.add(version);
                versionCounts.raise(version.clock(), versionCounts.get(version.clock()) + 1);
            }
        }
        versions.sort(null);
        List<RecordVersion> left = new ArrayList<>(versions.size());
        for (int i = 0; i < versions.size(); i++) {
            RecordVersion version = versions.get(i);
            if (i > 0 && version.compareTo(versions.get(i - 1)) == 0) {
                continue;
            }
            RecordVersion rest = restOf(version, i < versions.size() - 1);
            if (version.kind() == RecordVersion.LATEST_WHOLE) {
                left.add(rest);
                break;
            }
            if (rest.names().size() > 0) {
                left.add(rest);
            }
        }
        return left;
    }

    private boolean isRemovedFromEveryField(RecordVersion version) {
        return tombstones.reachInEveryField(version.clock()) >= version.tick();
    }

    private RecordVersion restOf(RecordVersion version, boolean hasOlder) {
        boolean isKeep = version.isKeep();
        boolean isAllRemoved = !isKeep && isRemovedFromEveryField(version);
        boolean hasSiblings = versionCounts.get(version.clock()) > 1;
        if (!hasSiblings
                && !isAllRemoved
                && !tombstones.anyNamesField()
                && hiddenFields.isEmpty()
                && (isKeep || !hasOlder)) {
            return version;
        }
        long firstSlot = slots.firstOf(version.clock());
        FieldCursor cell = new FieldCursor(version);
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
                            || tombstones.reachIn(slot) >= version.tick()
                            || (version.isSparing() && tombstones.hasSpanOver(slot, version.tick())));
            if (!isReplaced) {
                cell.keep();
            } else if (version.kind() == RecordVersion.LATEST && !cell.isClaim()) {
                cell.blank();
            } else {
                cell.drop();
                continue;
            }
            if (!isKeep && !cell.isClaim()) {
                hiddenFields.set(field);
            } else if (hasSiblings && !version.isSparing()) {
                overwrittenSlots.raise(slot, 1);
            }
        }
        return cell.rest();
    }
}
