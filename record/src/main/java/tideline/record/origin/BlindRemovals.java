package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.FittedWrites;
import tideline.record.entry.StoredRecord;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.record.update.BlindMarks;
import tideline.record.update.FieldParts;
import tideline.record.update.PartName;
import tideline.record.update.UpdatedFields;

/**
 * Makes the writes that remove what blind writes would have replaced, had their writer been able to read its records.
 * Whoever admits blind writes logs these just before them. Two replicas may each do so, and then remove the same values.
 *
 * <p>A feed shows a removal as a delete if it comes long after its write and the record goes, and otherwise as a patch of no fields. That would claim that
 * the record exists, and keep it alive through a concurrent delete. So it replaces itself too, along with all the earlier
 * values of its clock, which is why removals need a clock of their own. A delete does the same, since that is how
 * {@link RemovalTraces} tells a removal from a client's write.
 *
 * <p>A removal that carries {@link BlindMarks} has values, and so makes no claim and does not replace itself.
 */
public final class BlindRemovals {
    private final Function<Key, ? extends StoredRecord> stored;
    private final Tag first;
    private final long wallMillis;
    private final List<Write> removals = new ArrayList<>();

    /** What the writes and removals so far will add to each record. */
    private final Map<Key, RecordState> added = new HashMap<>();

    /** How many removals there were once each blind write had its own. */
    private final Map<Tag, Integer> removalsThrough = new HashMap<>();

    private final Map<Tag, Tag> blindWritesByRemoval = new HashMap<>();
    private long lastStamp;
    private UpdatedFields updated = new UpdatedFields();
    private BlindMarks.TotalsLog totals = BlindMarks.TotalsLog.NONE;

    /**
     * @param stored has all the needs of the blind writes, apart from those writes themselves
     * @param lastStamp of the removals' clock
     */
    public BlindRemovals(Function<Key, ? extends StoredRecord> stored, Tag first, long lastStamp, long wallMillis) {
        this.stored = stored;
        this.first = first;
        this.lastStamp = lastStamp;
        this.wallMillis = wallMillis;
    }

    /** For a store that may have counters or sets. */
    public BlindRemovals withUpdates(UpdatedFields filter, BlindMarks.TotalsLog log) {
        updated = filter;
        totals = log;
        return this;
    }

    /**
     * For each blind write, in order.
     *
     * @param former its needs, to which it is then added
     * @param choosesShown see {@link OwedRemovals#in}
     */
    public void add(Write blind, FormerWrites former, boolean choosesShown) {
        former.knowRemovals(blindWritesByRemoval);
        int earlier = removals.size();
        // Never a delete, since a second admitter's can reach a feed after later writes to the record.
        removeFor(blind, former, choosesShown, false);
        removals.subList(earlier, removals.size()).forEach(each -> blindWritesByRemoval.put(each.tag(), blind.tag()));
        removalsThrough.putIfAbsent(blind.tag(), removals.size());
        pass(blind, former);
    }

    /** For a blind write that was admitted without some of its needs, which have come since. */
    public void addLate(Write blind, FormerWrites former, boolean choosesShown) {
        removeFor(blind, former, choosesShown, true);
    }

    private void removeFor(Write blind, FormerWrites former, boolean choosesShown, boolean isLate) {
        updated.note(blind.key(), blind.fields());
        Map<String, FieldParts> parts = Map.of();
        if (updated.mayMeet(blind.op(), blind.key(), blind.fields())) {
            Set<String> named = blind.fields().stream()
                    .map(field -> PartName.fieldOf(field.name()))
                    .collect(Collectors.toSet());
            parts = HeldParts.in(recordOf(blind.key()), named, blind.op() != Op.PATCH);
        }
        var changes = new BlindMarks(blind, parts, former::lastTickOf, totals);
        var removal = new OwedRemovals.Removal(List.of(), false);
        if (blind.merge() == Merge.KEEP) {
            var owed = new OwedRemovals();
            owed.add(BlindEdit.of(blind).alsoRemoving(changes.removed()), blind.stamp());
            removal = removalOf(blind.key(), owed, former, choosesShown);
        }
        boolean isWhole = blind.op() != Op.PATCH;
        List<Field> marks =
                changes.marks(isWhole && (!isLate || !removal.replaces().isEmpty()));
        if (!marks.isEmpty() && isWhole && blind.merge() == Merge.LATEST) {
            // Or the blind write would hide them.
            lastStamp = Math.max(lastStamp, blind.stamp());
        }
        remove(blind.key(), new OwedRemovals.Removal(removal.replaces(), isLate && removal.isGone()), marks);
    }

    private StoredRecord recordOf(Key key) {
        StoredRecord record = stored.apply(key);
        if (!(added.get(key) instanceof RecordState more)) {
            return record;
        }
        return record instanceof RecordState small
                ? small.merge(more)
                : new LargeRecord(Stream.concat(record.sources().stream(), more.sources().stream())
                        .toList());
    }

    /** Whether no tombstone has been reclaimed from a record but those of former writes. See {@link RemovalTraces}. */
    public boolean hasAllLaterTombstones(Key key, FormerWrites former, CausalContext surveyed) {
        return RemovalTraces.areAllFormer(stored.apply(key), former, surveyed);
    }

    /** For one that has been logged, and so has had its removal. The store may not have it yet. */
    public void pass(Write write, FormerWrites former) {
        note(write);
        former.add(write.tag());
    }

    private void note(Write write) {
        added.merge(
                write.key(),
                RecordState.of(write),
                (before, more) -> before.merge(more).reduced());
    }

    public void add(Key key, OwedRemovals owed, FormerWrites former, boolean choosesShown) {
        remove(key, removalOf(key, owed, former, choosesShown));
    }

    private OwedRemovals.Removal removalOf(Key key, OwedRemovals owed, FormerWrites former, boolean choosesShown) {
        StoredRecord record = stored.apply(key);
        if (!(added.get(key) instanceof RecordState more)) {
            return owed.in(record, former, choosesShown);
        }
        if (record instanceof RecordState small) {
            return owed.in(small.merge(more), former, choosesShown);
        }
        // A large record cannot be merged on the heap, and neither part alone says which value is shown.
        OwedRemovals.Removal old = owed.in(record, former, false);
        OwedRemovals.Removal recent = owed.inLatestPart(more, former);
        return new OwedRemovals.Removal(
                Stream.concat(old.replaces().stream(), recent.replaces().stream())
                        .toList(),
                old.isGone() && recent.isGone());
    }

    public List<Write> writes() {
        return removals;
    }

    /**
     * All the removals and these blind writes in the order for the log, with each write in one group with its own removals. A
     * reader that had only those would see neither the old values nor the new.
     */
    public List<List<Write>> groupedWith(List<Write> blind) {
        List<List<Write>> groups = new ArrayList<>();
        int taken = 0;
        for (Write write : blind) {
            int through = Math.max(taken, removalsThrough.getOrDefault(write.tag(), 0));
            groups.add(Stream.concat(removals.subList(taken, through).stream(), Stream.of(write))
                    .toList());
            taken = through;
        }
        removals.subList(taken, removals.size()).forEach(removal -> groups.add(List.of(removal)));
        return groups;
    }

    public void remove(Key key, OwedRemovals.Removal removal) {
        remove(key, removal, List.of());
    }

    private void remove(Key key, OwedRemovals.Removal removal, List<Field> newMarks) {
        if (removal.replaces().isEmpty() && newMarks.isEmpty()) {
            return;
        }
        Map<String, Field> marks = new LinkedHashMap<>();
        if (newMarks.isEmpty() && updated.mayHave(key.collection())) {
            // To replace itself would take the marks that its clock has made here.
            HeldParts.in(recordOf(key), Set.of(), true).values().stream()
                    .flatMap(field -> field.marksBy(first.clock()))
                    .forEach(mark -> marks.put(mark.name(), mark));
        }
        newMarks.forEach(mark -> marks.put(mark.name(), mark));
        for (List<Replaced> share : FittedWrites.sharesOf(removal.replaces())) {
            var tag = new Tag(first.clock(), first.tick() + removals.size());
            List<Replaced> replaces = new ArrayList<>(share);
            if (marks.isEmpty()) {
                replaces.add(new Replaced(tag, List.of(), true));
            }
            lastStamp = Stamps.next(lastStamp, wallMillis);
            Op op = removal.isGone() ? Op.DELETE : Op.PATCH;
            removals.add(new Write(tag, lastStamp, op, Merge.KEEP, key, List.copyOf(marks.values()), replaces));
            note(removals.getLast());
        }
    }
}
