package tideline.record.large;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntryReducer;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;
import tideline.record.entry.TombstoneSet;

/** The cells and tombstones that a {@link LargeRecord} has in one field, which the {@link EntryReducer} can merge alone. */
public final class FieldEntries {
    private static final long OBJECT_BYTES = 160;
    private static final int TOMBSTONE_BYTES = 80;

    /** A field that was written over and over is reduced along the way, whenever it has doubled. */
    private static final int LEAST_TO_REDUCE = 4_096;

    private record StoredTombstone(Tombstone tombstone, long number) {}

    private final EntrySlice name;
    private final RecordTombstones recordWide;
    private final GarbageMarks garbage;
    private List<StoredCell> cells = new ArrayList<>(1);
    private List<StoredTombstone> tombstones = new ArrayList<>(0);
    private int reduceAt = LEAST_TO_REDUCE;
    private long heapBytes;

    /** @param garbage is told of all that reducing does away with */
    FieldEntries(EntrySlice name, RecordTombstones recordWide, GarbageMarks garbage) {
        this.name = name;
        this.recordWide = recordWide;
        this.garbage = garbage;
        this.heapBytes = OBJECT_BYTES + name.size();
    }

    public EntrySlice name() {
        return name;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Once reduced, highest stamp first. */
    public List<StoredCell> values() {
        return cells.size() == 1 && cells.getFirst().hasValue()
                ? cells
                : cells.stream().filter(StoredCell::hasValue).toList();
    }

    /** Once reduced, the {@code latest} write that hides all older ones, whether or not it has left a value. */
    @Nullable
    RecordVersion newestLatest() {
        return cells.isEmpty() || cells.getLast().head().isKeep()
                ? null
                : cells.getLast().head();
    }

    void add(StoredCell cell) {
        cells.add(cell);
        grow(cell.heapBytes());
    }

    void add(Tombstone tombstone, long number) {
        Tombstone sharingName = new Tombstone(
                tombstone.clock(),
                tombstone.tick(),
                tombstone.removerClock(),
                tombstone.removerTick(),
                tombstone.afterTick(),
                name);
        tombstones.add(new StoredTombstone(sharingName, number));
        grow(TOMBSTONE_BYTES);
    }

    void reduce() {
        List<Tombstone> aimed = new ArrayList<>(0);
        tombstones.forEach(stored -> aimed.add(stored.tombstone()));
        cells.forEach(cell -> addTombstoneOf(cell.head().clock(), aimed));
        tombstones.forEach(stored -> addTombstoneOf(stored.tombstone().clock(), aimed));
        if (aimed.isEmpty() && cells.size() <= 1) {
            return;
        }
        TombstoneSet needed = new TombstoneSet(aimed);
        keepSurvivingCells(needed);
        keepOnly(needed.list());
        heapBytes = OBJECT_BYTES
                + name.size()
                + cells.stream().mapToLong(StoredCell::heapBytes).sum()
                + (long) TOMBSTONE_BYTES * tombstones.size();
    }

    private void grow(int bytes) {
        heapBytes += bytes;
        if (cells.size() + tombstones.size() >= reduceAt) {
            reduce();
            reduceAt = LEAST_TO_REDUCE + 2 * (cells.size() + tombstones.size());
        }
    }

    private void addTombstoneOf(long clock, List<Tombstone> into) {
        if (recordWide.tombstoneOf(clock) instanceof Tombstone tombstone) {
            into.add(tombstone);
        }
    }

    private void keepSurvivingCells(TombstoneSet needed) {
        // Both sorts are stable, so of two copies of a cell the earlier stays, here and in every other field.
        cells.sort(Comparator.comparing(StoredCell::head));
        List<RecordVersion> versions = new ArrayList<>(cells.size());
        cells.forEach(cell -> versions.add(cell.asVersion(name)));
        List<RecordVersion> survivors = EntryReducer.reduce(versions, needed);
        List<StoredCell> left = new ArrayList<>(survivors.size());
        int next = 0;
        RecordVersion previous = null;
        for (StoredCell cell : cells) {
            if (previous != null && previous.compareTo(cell.head()) == 0) {
                // A later merge takes any one copy of a version for all of it, so a copy goes whole or not at all.
                garbage.drop(cell.versionNumber());
                continue;
            }
            previous = cell.head();
            RecordVersion rest = next < survivors.size() && survivors.get(next).compareTo(cell.head()) == 0
                    ? survivors.get(next++)
                    : null;
            if (rest == null || rest.names().size() == 0) {
                garbage.drop(cell.number());
            } else if (cell.hasValue() && rest.values().isNone()) {
                garbage.blank(cell.number());
                left.add(cell.blanked());
            } else {
                left.add(cell);
            }
        }
        cells = left;
    }

    private void keepOnly(List<Tombstone> needed) {
        if (tombstones.isEmpty()) {
            return;
        }
        Set<Tombstone> wanted = Collections.newSetFromMap(new IdentityHashMap<>());
        wanted.addAll(needed);
        List<StoredTombstone> left = new ArrayList<>();
        for (StoredTombstone stored : tombstones) {
            if (wanted.contains(stored.tombstone())) {
                left.add(stored);
            } else {
                garbage.drop(stored.number());
            }
        }
        tombstones = left;
    }
}
