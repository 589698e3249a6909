package tideline.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;

/**
 * The merge rules as they are worded for users, sharing no code with the real ones. It keeps every edit for ever, with
 * the exact values that each did away with, and works each answer out from scratch.
 */
final class Model {
    private static final Comparator<Event> OLDEST_FIRST =
            Comparator.comparingLong(Event::stamp).thenComparing(Event::tag);

    private final Map<Tag, Event> events = new HashMap<>();

    private record Event(Edit edit, Tag tag, long stamp, Set<Value> removes) {}

    /** With no field, an edit's claim that the record exists. */
    private record Value(Tag tag, Field field) {
        String name() {
            return field == null ? null : field.name();
        }
    }

    /** Notes an edit that was made on a replica which held these writes. */
    void record(Edit edit, Tag tag, long stamp, Set<Tag> held) {
        if (held.stream().anyMatch(earlier -> events.get(earlier).stamp() >= stamp)) {
            throw new AssertionError(tag + " does not outrank all that its replica held");
        }
        List<Value> values = liveValues(edit.key(), held);
        Set<Value> removes = new HashSet<>();
        for (Value value : values) {
            Value shown = values.stream()
                    .filter(other -> Objects.equals(other.name(), value.name()))
                    .findFirst()
                    .orElseThrow();
            if (edit.merge() == Merge.KEEP && removes(edit, value, value.equals(shown))) {
                removes.add(value);
            }
        }
        if (edit.replaces() != null && edit.op() == Op.DELETE) {
            removes.addAll(claimsThatGo(edit.replaces().tags(), values, removes));
        }
        events.put(tag, new Event(edit, tag, stamp, removes));
    }

    /** What a replica that holds these writes shows, or null. */
    Merged read(Key key, Set<Tag> held) {
        List<Value> values = liveValues(key, held);
        Map<String, List<Value>> byField = new TreeMap<>();
        values.stream()
                .filter(value -> value.field() != null)
                .forEach(value -> byField.computeIfAbsent(value.name(), _ -> new ArrayList<>())
                        .add(value));
        List<Field> body = new ArrayList<>();
        List<Merged.Conflict> conflicts = new ArrayList<>();
        for (List<Value> rivals : byField.values()) {
            body.add(rivals.getFirst().field());
            Event winner = events.get(rivals.getFirst().tag());
            for (Value loser : rivals.subList(1, rivals.size())) {
                long stamp = events.get(loser.tag()).stamp();
                conflicts.add(new Merged.Conflict(
                        loser.field(), loser.tag(), stamp, null, winner.tag(), winner.stamp(), null));
            }
        }
        return values.isEmpty()
                ? null
                : new Merged(
                        key,
                        values.getFirst().tag(),
                        events.get(values.getFirst().tag()).stamp(),
                        null,
                        body,
                        conflicts);
    }

    /** A clock's last claim stands for its earlier ones, and goes only if the clock keeps no older value. */
    private static List<Value> claimsThatGo(Set<Tag> named, List<Value> values, Set<Value> removed) {
        List<Value> gone = new ArrayList<>();
        for (Value claim : values) {
            List<Value> ofClock = values.stream()
                    .filter(other -> other.tag().clock() == claim.tag().clock() && !removed.contains(other))
                    .toList();
            List<Value> upToIt = ofClock.stream()
                    .filter(other -> other.tag().tick() <= claim.tag().tick())
                    .toList();
            boolean isLast = ofClock.stream()
                    .filter(other -> other.field() == null)
                    .findFirst()
                    .equals(Optional.of(claim));
            if (isLast && named.contains(claim.tag()) && upToIt.stream().allMatch(other -> other.field() == null)) {
                gone.addAll(upToIt);
            }
        }
        return gone;
    }

    private boolean removes(Edit edit, Value value, boolean isShown) {
        if (edit.replaces() != null) {
            return value.field() != null
                    && edit.replaces().tags().contains(value.tag())
                    && (edit.op() != Op.PATCH
                            || edit.fields().stream()
                                    .anyMatch(field -> field.name().equals(value.name())));
        }
        if (edit.op() == Op.DELETE || value.field() == null) {
            return edit.op() == Op.DELETE;
        }
        for (Field field : edit.fields()) {
            if (field.name().equals(value.name())) {
                return field.json() == null || isShown || edit.resolves().contains(value.tag());
            }
        }
        return edit.op() == Op.PUT;
    }

    /** Newest first. */
    private List<Value> liveValues(Key key, Set<Tag> held) {
        List<Event> history = held.stream()
                .map(events::get)
                .filter(event -> event.edit().key().equals(key))
                .sorted(OLDEST_FIRST)
                .toList();
        List<Value> values = new ArrayList<>();
        for (Event event : history) {
            Edit edit = event.edit();
            List<Value> brought = new ArrayList<>();
            edit.fields().stream()
                    .filter(field -> field.json() != null)
                    .forEach(field -> brought.add(new Value(event.tag(), field)));
            if (brought.isEmpty() && edit.op() != Op.DELETE) {
                brought.add(new Value(event.tag(), null));
            }
            if (edit.merge() == Merge.LATEST) {
                values.removeIf(older -> edit.op() != Op.PATCH
                        || edit.fields().stream().anyMatch(field -> field.name().equals(older.name())));
            }
            values.addAll(0, brought);
        }
        history.forEach(event -> values.removeAll(event.removes()));
        return values;
    }
}
