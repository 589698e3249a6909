package tideline.record.merge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** The cells and removals that a {@link LargeRecord} has in one field, which the {@link Reducer} can merge alone. */
final class FieldEntries {
    private static final long OBJECT_BYTES = 160;
    private static final int REMOVAL_BYTES = 80;

    /** A field that was written over and over is reduced along the way, whenever it has doubled. */
    private static final int LEAST_TO_REDUCE = 4_096;

    private record StoredRemoval(Removal removal, long number) {}

    private final Slice name;
    private final RecordTombstones tombstones;
    private final Garbage garbage;
    private List<StoredCell> cells = new ArrayList<>(1);
    private List<StoredRemoval> removals = new ArrayList<>(0);
    private int reduceAt = LEAST_TO_REDUCE;
    private long heapBytes;

    /** @param garbage is told of all that reducing does away with */
    FieldEntries(Slice name, RecordTombstones tombstones, Garbage garbage) {
        this.name = name;
        this.tombstones = tombstones;
        this.garbage = garbage;
        this.heapBytes = OBJECT_BYTES + name.size();
    }

    Slice name() {
        return name;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Once reduced, highest stamp first. */
    List<StoredCell> values() {
        return cells.size() == 1 && cells.getFirst().hasValue()
                ? cells
                : cells.stream().filter(StoredCell::hasValue).toList();
    }

    void add(StoredCell cell) {
        cells.add(cell);
        grow(cell.heapBytes());
    }

    void add(Removal removal, long number) {
        Removal sharingName =
                new Removal(removal.clock(), removal.tick(), removal.removerClock(), removal.removerTick(), name);
        removals.add(new StoredRemoval(sharingName, number));
        grow(REMOVAL_BYTES);
    }

    void reduce() {
        List<Removal> aimed = new ArrayList<>(0);
        removals.forEach(stored -> aimed.add(stored.removal()));
        cells.forEach(cell -> addTombstoneOf(cell.head().clock(), aimed));
        removals.forEach(stored -> addTombstoneOf(stored.removal().clock(), aimed));
        if (aimed.isEmpty() && cells.size() <= 1) {
            return;
        }
        Removals needed = new Removals(aimed);
        keepSurvivingCells(needed);
        keepOnly(needed.list());
        heapBytes = OBJECT_BYTES
                + name.size()
                + cells.stream().mapToLong(StoredCell::heapBytes).sum()
                + (long) REMOVAL_BYTES * removals.size();
    }

    private void grow(int bytes) {
        heapBytes += bytes;
        if (cells.size() + removals.size() >= reduceAt) {
            reduce();
            reduceAt = LEAST_TO_REDUCE + 2 * (cells.size() + removals.size());
        }
    }

    private void addTombstoneOf(long clock, List<Removal> into) {
        if (tombstones.removalOf(clock) instanceof Removal removal) {
            into.add(removal);
        }
    }

    private void keepSurvivingCells(Removals needed) {
        // Both sorts are stable, so of two copies of a cell the earlier stays, here and in every other field.
        cells.sort(Comparator.comparing(StoredCell::head));
        List<Version> versions = new ArrayList<>(cells.size());
        cells.forEach(cell -> versions.add(cell.asVersion(name)));
        List<Version> survivors = Reducer.reduce(versions, needed);
        List<StoredCell> left = new ArrayList<>(survivors.size());
        int next = 0;
        Version previous = null;
        for (StoredCell cell : cells) {
            if (previous != null && previous.compareTo(cell.head()) == 0) {
                // A later merge takes any one copy of a version for all of it, so a copy goes whole or not at all.
                garbage.drop(cell.versionNumber());
                continue;
            }
            previous = cell.head();
            Version rest = next < survivors.size() && survivors.get(next).compareTo(cell.head()) == 0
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

    private void keepOnly(List<Removal> needed) {
        if (removals.isEmpty()) {
            return;
        }
        Set<Removal> wanted = Collections.newSetFromMap(new IdentityHashMap<>());
        wanted.addAll(needed);
        List<StoredRemoval> left = new ArrayList<>();
        for (StoredRemoval stored : removals) {
            if (wanted.contains(stored.removal())) {
                left.add(stored);
            } else {
                garbage.drop(stored.number());
            }
        }
        removals = left;
    }
}
