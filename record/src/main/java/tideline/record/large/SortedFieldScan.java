package tideline.record.large;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * Gives a {@link LargeRecord}'s fields in order of name, each merged. Entries lie in no such order, so it goes through
 * them all and keeps a <em>window</em>: the lowest names not yet given, as many as fit in its memory. A window holds
 * the places of values and not the values, so only a record with very many fields takes more than one pass.
 */
public final class SortedFieldScan {
    private final LargeRecord record;
    private final Predicate<EntrySlice> isWanted;
    private final GarbageMarks garbage;
    private final NavigableMap<EntrySlice, FieldEntries> window = new TreeMap<>(EntrySlice::compareAsText);

    /** The last name given, and the lowest that this pass had no room for. Both lie outside the window. */
    private @Nullable EntrySlice floor;

    private @Nullable EntrySlice ceiling;

    /** Made when the first window overflows, which most never do. */
    private @Nullable NavigableSet<EntrySlice> plan;

    private long cellsThatFit;
    private long maxWindowBytes;
    private long windowBytes;
    private int passes;

    public SortedFieldScan(LargeRecord record, Predicate<EntrySlice> isWanted, GarbageMarks garbage) {
        this.record = record;
        this.isWanted = isWanted;
        this.garbage = garbage;
        this.maxWindowBytes = record.windowBytes();
    }

    /** Null after the last. The claims that the record exists come first, under no name. */
    public @Nullable FieldEntries next() {
        while (window.isEmpty() && (passes == 0 || ceiling != null)) {
            passes++;
            fillWindow();
        }
        if (window.isEmpty()) {
            return null;
        }
        FieldEntries field = window.pollFirstEntry().getValue();
        floor = field.name();
        field.reduce();
        return field;
    }

    /** Whether the next field would take one pass more than so many. */
    boolean hasUsedUp(int allowedPasses) {
        return window.isEmpty() && passes >= allowedPasses;
    }

    private void fillWindow() {
        ceiling = plan == null ? null : ceiling == null ? plan.ceiling(EntrySlice.NONE) : plan.higher(ceiling);
        windowBytes = 0;
        EntryStream entries = record.entries();
        for (RecordEntry entry = entries.next(); entry != null; entry = entries.next()) {
            switch (entry) {
                case RecordVersion version -> addCells(version, entries);
                case Tombstone tombstone -> addTombstone(tombstone, entries.number());
            }
            if (plan == null && ceiling != null) {
                startAgainWithPlan();
                return;
            }
        }
    }

    private void startAgainWithPlan() {
        window.clear();
        ceiling = null;
        long narrowBytes = Math.max(1, maxWindowBytes);
        maxWindowBytes = record.wideWindowBytes();
        plan = WindowPlan.ceilings(record, isWanted, Math.max(1, cellsThatFit * maxWindowBytes / narrowBytes));
        fillWindow();
    }

    private void addCells(RecordVersion version, EntryStream entries) {
        if (record.tombstones().hide(version)) {
            return;
        }
        RecordVersion head = version.with(EntrySlice.NONE, EntrySlice.NONE);
        byte[] names = version.names().bytes();
        int skipped = 0;
        for (int from = 0, to; from < names.length; from = to) {
            to = EntrySlice.endOf(names, from);
            EntrySlice name = new EntrySlice(names, from, to);
            if (!belongs(name)) {
                // Put off, so that a version with nothing in the window has none of its values fetched.
                skipped++;
                continue;
            }
            for (; skipped > 0; skipped--) {
                entries.skipValue();
            }
            FieldEntries field = fieldOf(name);
            long before = field.heapBytes();
            field.add(entries.locateValue(head));
            grow(field.heapBytes() - before);
        }
    }

    private void addTombstone(Tombstone tombstone, long number) {
        if (!tombstone.field().isNone() && belongs(tombstone.field())) {
            FieldEntries field = fieldOf(tombstone.field());
            long before = field.heapBytes();
            field.add(tombstone, number);
            grow(field.heapBytes() - before);
        }
    }

    private boolean belongs(EntrySlice name) {
        return (floor == null || name.compareAsText(floor) > 0)
                && (ceiling == null || name.compareAsText(ceiling) < 0)
                && isWanted.test(name);
    }

    private FieldEntries fieldOf(EntrySlice name) {
        FieldEntries field = window.get(name);
        if (field == null) {
            field = new FieldEntries(name.copy(), record.tombstones(), garbage);
            window.put(field.name(), field);
            windowBytes += field.heapBytes();
        }
        return field;
    }

    private void grow(long bytes) {
        cellsThatFit += ceiling == null ? 1 : 0;
        windowBytes += bytes;
        while (windowBytes > maxWindowBytes && window.size() > 1) {
            FieldEntries last = requireNonNull(window.pollLastEntry()).getValue();
            windowBytes -= last.heapBytes();
            ceiling = last.name();
        }
    }
}
