package tideline.record.origin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.FieldNumbers;
import tideline.record.entry.RecordVersion;
import tideline.record.large.FieldEntries;
import tideline.record.large.SortedFieldScan;
import tideline.record.large.StoredCell;
import tideline.record.merge.RecordState;

/**
 * Whose values stand in each field of one record, as its origin makes one write after another. Each new write outranks
 * all that is here, so an edit costs only as much as the fields that it touches.
 */
public final class LiveValueIndex {
    // Roughly what the collections below take for each.
    private static final int FIELD_BYTES = 150;
    private static final int WRITE_BYTES = 80;
    private static final int CONFLICT_BYTES = 8;

    /** A put lists no more fields than this for the sake of an older claim that the record exists. */
    private static final int MOST_LISTED_TO_SPARE_A_CLAIM = 256;

    private record Loss(List<Tag> tags, EntrySlice name) {}

    /** Highest stamp last, so the last is the one shown. Under no name are the claims that the record exists. */
    private final Map<EntrySlice, List<Tag>> byField = new LinkedHashMap<>();

    /** How many values each write has left. */
    private final NavigableMap<Tag, Integer> valueCounts = new TreeMap<>();

    private long fieldBytes = FIELD_BYTES;

    private @Nullable UnreadFields unread;

    LiveValueIndex(RecordState held) {
        FieldNumbers fields = new FieldNumbers();
        List<List<Tag>> rivals = new ArrayList<>();
        for (RecordVersion version : held.survivors().reversed()) {
            Tag tag = version.tag();
            byte[] values = version.values().bytes();
            int from = version.values().from();
            int count = 0;
            for (int field : fields.numbersOf(version.names())) {
                if (field == rivals.size()) {
                    rivals.add(new ArrayList<>(2));
                }
                if (values[from] != 0) {
                    rivals.get(field).add(tag);
                    count++;
                }
                from = EntrySlice.endOf(values, from);
            }
            if (count > 0) {
                valueCounts.put(tag, count);
            }
        }
        for (int field = 0; field < rivals.size(); field++) {
            if (!rivals.get(field).isEmpty()) {
                byField.put(fields.name(field).copy(), rivals.get(field));
                fieldBytes += FIELD_BYTES + fields.name(field).size();
            }
        }
    }

    LiveValueIndex(UnreadFields unread, ReplacedBudget budget) {
        this.unread = unread;
        SortedFieldScan sweep = unread.indexedFields();
        for (FieldEntries field = sweep.next(); field != null; field = sweep.next()) {
            List<StoredCell> values = field.values();
            // A first value costs no more than the edit that named its field.
            budget.spend((long) CONFLICT_BYTES * Math.max(0, values.size() - 1));
            for (StoredCell value : values.reversed()) {
                add(List.of(field.name()), shared(value.head().tag()));
            }
        }
    }

    /** Whether it knows every field, and so is good for later edits too. */
    public boolean isComplete() {
        return unread == null;
    }

    /** About how much memory it takes. It keeps no values, nor anything else of the state that it was made from. */
    public long sizeBytes() {
        return fieldBytes + (long) WRITE_BYTES * valueCounts.size();
    }

    /** Takes in an edit, and adds what its write must say that it replaces. */
    void take(Edit edit, Tag tag, Replacements out) {
        Map<EntrySlice, Field> fields = new LinkedHashMap<>();
        edit.fields().forEach(field -> fields.put(EntrySlice.of(field.name()), field));
        boolean claimsExistence =
                edit.op() != Op.DELETE && edit.fields().stream().allMatch(field -> field.json() == null);
        List<Loss> lost = new ArrayList<>();
        Set<Tag> resolves = new HashSet<>(edit.resolves());
        for (EntrySlice name : List.copyOf(edit.op() == Op.PATCH ? fields.keySet() : byField.keySet())) {
            Field field = fields.get(name);
            if (edit.merge() == Merge.KEEP && field != null && field.json() != null) {
                overwrite(name, tag.clock(), resolves, edit.sparesHidden(), lost);
            } else if (!name.isNone() || edit.op() == Op.DELETE || edit.merge() == Merge.LATEST) {
                noteLoss(remove(name, _ -> true), name, lost);
            }
        }
        if (edit.op() == Op.PUT && byField.containsKey(EntrySlice.NONE) && areTooManyToList(lost)) {
            replaceClaims(lost);
        }
        if (claimsExistence) {
            remove(EntrySlice.NONE, claim -> claim.clock() == tag.clock());
            add(List.of(EntrySlice.NONE), tag);
        }
        fields.values().removeIf(field -> field.json() == null);
        add(fields.keySet(), tag);
        UnreadFields removed = edit.op() == Op.PATCH ? null : unread;
        unread = edit.op() == Op.PATCH ? unread : null;
        if (edit.merge() == Merge.KEEP && (!lost.isEmpty() || removed != null)) {
            addShortestForm(lost, removed, tag, out);
        }
    }

    /** A value replaces the one shown, and those that it resolves. It cannot help replacing its own clock's. */
    private void overwrite(EntrySlice name, long ownClock, Set<Tag> resolves, boolean sparesHidden, List<Loss> losses) {
        List<Tag> rivals = byField.get(name);
        if (rivals == null) {
            return;
        }
        Tag shown = rivals.getLast();
        if (shown.clock() == ownClock && resolves.isEmpty()) {
            // A writer mostly overwrites its own value, and then thousands of conflicts need no looking at.
            rivals.removeLast();
            forgetValue(shown);
            return;
        }
        Predicate<Tag> goes = rival ->
                rival.equals(shown) || rival.clock() == ownClock || (!resolves.isEmpty() && resolves.contains(rival));
        List<Tag> lost = remove(name, goes);
        if (sparesHidden && lost.stream().anyMatch(each -> !each.equals(shown) && !resolves.contains(each))) {
            throw new HiddenValueException();
        }
        // A clock's next value replaces its last, so there is no need to say so.
        lost.removeIf(each -> each.clock() == ownClock);
        noteLoss(lost, name, losses);
    }

    private static void noteLoss(List<Tag> tags, EntrySlice name, List<Loss> losses) {
        if (!tags.isEmpty()) {
            losses.add(new Loss(tags, name));
        }
    }

    private boolean areTooManyToList(List<Loss> lost) {
        return lost.stream().mapToLong(loss -> loss.tags().size()).sum() > MOST_LISTED_TO_SPARE_A_CLAIM
                || (unread != null && unread.hasMoreCellsThan(MOST_LISTED_TO_SPARE_A_CLAIM));
    }

    /**
     * A claim that stayed would force the put to list every later field of that clock's. The put shows that the record
     * exists as well as the claim did, so the claim goes with those fields, unless its clock keeps something older.
     */
    private void replaceClaims(List<Loss> losses) {
        noteLoss(
                remove(EntrySlice.NONE, claim -> !isSameClock(valueCounts.lowerKey(claim), claim)),
                EntrySlice.NONE,
                losses);
    }

    private void addShortestForm(List<Loss> lost, @Nullable UnreadFields removed, Tag by, Replacements out) {
        ReplacedValues losses =
                new ReplacedValues(tag -> unread != null || isSameClock(valueCounts.floorKey(tag), tag), by, out);
        lost.forEach(loss -> loss.tags().forEach(tag -> losses.add(tag, loss.name())));
        if (removed != null) {
            removed.addTo(losses);
        }
        losses.flush();
    }

    /** One object for all of a write's values, of which there may be millions. */
    private Tag shared(Tag tag) {
        return valueCounts.floorKey(tag) instanceof Tag known && known.equals(tag) ? known : tag;
    }

    private static boolean isSameClock(@Nullable Tag one, Tag other) {
        return one != null && one.clock() == other.clock();
    }

    private void add(Collection<EntrySlice> names, Tag tag) {
        for (EntrySlice name : names) {
            List<Tag> rivals = byField.get(name);
            if (rivals == null) {
                rivals = new ArrayList<>(2);
                byField.put(name.copy(), rivals);
                fieldBytes += FIELD_BYTES + name.size();
            }
            rivals.add(tag);
        }
        if (!names.isEmpty()) {
            valueCounts.merge(tag, names.size(), Integer::sum);
        }
    }

    private List<Tag> remove(EntrySlice name, Predicate<Tag> goes) {
        List<Tag> gone = new ArrayList<>(2);
        byField.computeIfPresent(name, (_, rivals) -> {
            rivals.removeIf(rival -> goes.test(rival) && gone.add(rival));
            fieldBytes -= rivals.isEmpty() ? FIELD_BYTES + name.size() : 0;
            return rivals.isEmpty() ? null : rivals;
        });
        gone.forEach(this::forgetValue);
        return gone;
    }

    private void forgetValue(Tag tag) {
        valueCounts.computeIfPresent(tag, (_, count) -> count == 1 ? null : count - 1);
    }
}
