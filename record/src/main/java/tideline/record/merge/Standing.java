package tideline.record.merge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;

/**
 * Whose values stand in each field of one record, as its origin makes one write after another. Each new write outranks
 * all that is here, so an edit costs only as much as the fields that it touches.
 */
public final class Standing {
    // Roughly what the collections below take for each.
    private static final int FIELD_BYTES = 150;
    private static final int WRITE_BYTES = 80;

    /** The writer's own writes, which stand here under the clocks of its earlier runs. */
    private final List<Tag> own;

    /** Highest stamp last, so the last is the one shown. Under no name are the claims that the record exists. */
    private final Map<Slice, List<Tag>> byField = new LinkedHashMap<>();

    /** How many values each write has left. */
    private final NavigableMap<Tag, Integer> valueCounts = new TreeMap<>();

    private long fieldBytes = FIELD_BYTES;

    public Standing(RecordState held, Lineage lineage, String writer) {

        for (Version version : held.survivors().reversed()) {
            List<Slice> names = new ArrayList<>();
            for (Cell cell : version.cells()) {
                if (!cell.value().isNone()) {
                    names.add(cell.name());
                }
            }
            add(names, version.tag());
        }
        own = lineage.writtenBy(writer, List.copyOf(valueCounts.keySet()));
    }

    /** About how much memory it takes. It keeps no values, nor anything else of the state that it was made from. */
    public long sizeBytes() {
        return fieldBytes + (long) WRITE_BYTES * valueCounts.size();
    }

    /** Takes in an edit, and returns what its write must say that it replaces. */
    List<Replaced> take(Edit edit, Tag tag) {
        Map<Slice, Field> fields = new LinkedHashMap<>();
        edit.fields().forEach(field -> fields.put(Slice.of(field.name()), field));
        boolean claimsExistence =
                edit.op() != Op.DELETE && edit.fields().stream().allMatch(field -> field.json() == null);
        NavigableMap<Tag, List<String>> losses = new TreeMap<>();
        Set<Tag> resolves = new HashSet<>(edit.resolves());
        own.removeIf(earlier -> earlier.clock() == tag.clock() || !valueCounts.containsKey(earlier));
        resolves.addAll(own);
        for (Slice name : List.copyOf(edit.op() == Op.PATCH ? fields.keySet() : byField.keySet())) {
            Field field = fields.get(name);
            if (edit.merge() == Merge.KEEP && field != null && field.json() != null) {
                overwrite(name, tag.clock(), resolves, losses);
            } else if (!name.isNone() || edit.op() == Op.DELETE || edit.merge() == Merge.LATEST) {
                remove(name, _ -> true).forEach(lost -> note(lost, name, losses));
            }
        }
        if (claimsExistence) {
            remove(Slice.NONE, claim -> claim.clock() == tag.clock());
            add(List.of(Slice.NONE), tag);
        }
        fields.values().removeIf(field -> field.json() == null);
        add(fields.keySet(), tag);
        return edit.merge() == Merge.KEEP ? shortestFormOf(losses) : List.of();
    }

    /** A value replaces the one shown, its own clock's, and those that it resolves, as it does its writer's. */
    private void overwrite(Slice name, long ownClock, Set<Tag> resolves, Map<Tag, List<String>> losses) {
        List<Tag> rivals = byField.get(name);
        if (rivals == null) {
            return;
        }
        Tag shown = rivals.getLast();
        Predicate<Tag> goes = rival ->
                rival.equals(shown) || rival.clock() == ownClock || (!resolves.isEmpty() && resolves.contains(rival));
        for (Tag lost : remove(name, goes)) {
            // A clock's next value replaces its last, so there is no need to say so.
            if (lost.clock() != ownClock) {
                note(lost, name, losses);
            }
        }
    }

    /** Where a clock has nothing left up to its newest loss, that one tag says it all. */
    private List<Replaced> shortestFormOf(NavigableMap<Tag, List<String>> losses) {
        List<Replaced> replaces = new ArrayList<>();
        Map<Long, Tag> newestLosses = new HashMap<>();
        losses.keySet().forEach(lost -> newestLosses.put(lost.clock(), lost));
        losses.forEach((lost, names) -> {
            Tag newest = newestLosses.getOrDefault(lost.clock(), lost);
            Tag kept = valueCounts.floorKey(newest);
            if (kept != null && kept.clock() == lost.clock()) {
                replaces.add(new Replaced(lost, names, false));
            } else if (lost.equals(newest)) {
                replaces.add(new Replaced(lost, List.of(), true));
            }
        });
        return replaces;
    }

    private static void note(Tag lost, Slice name, Map<Tag, List<String>> losses) {
        losses.computeIfAbsent(lost, _ -> new ArrayList<>()).add(name.text());
    }

    private void add(Collection<Slice> names, Tag tag) {
        for (Slice name : names) {
            List<Tag> rivals = byField.get(name);
            if (rivals == null) {
                rivals = new ArrayList<>(2);
                byField.put(name.copy(), rivals);
                fieldBytes += FIELD_BYTES + name.size();
            }
            rivals.add(tag);
        }
        if (!names.isEmpty()) {
            valueCounts.put(tag, names.size());
        }
    }

    private List<Tag> remove(Slice name, Predicate<Tag> goes) {
        List<Tag> gone = new ArrayList<>(2);
        byField.computeIfPresent(name, (_, rivals) -> {
            rivals.removeIf(rival -> goes.test(rival) && gone.add(rival));
            fieldBytes -= rivals.isEmpty() ? FIELD_BYTES + name.size() : 0;
            return rivals.isEmpty() ? null : rivals;
        });
        gone.forEach(tag -> valueCounts.computeIfPresent(tag, (_, count) -> count == 1 ? null : count - 1));

        return gone;
    }
}
