package tideline.record.large;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Merged.Conflict;
import tideline.record.StreamedList;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.update.FieldValue;

/** Iterates a {@link LargeRecord}'s body or its conflicts, fetching each value only when its turn comes. */
final class StreamedValues<T> implements Iterator<T> {
    /** The reader holds this much for as long as it has the record, where a sweep holds its window only in passing. */
    private static final long MAX_REMEMBERED_BYTES = 1 << 20;

    private static final int OBJECT_BYTES = 160;

    /** @param values the one that is shown, and then its conflicts */
    private record Values(EntrySlice name, List<FieldValue> values) {
        long heapBytes() {
            long bytes = (long) OBJECT_BYTES + name.size();
            for (FieldValue value : values) {
                bytes += value instanceof StoredCell cell ? cell.heapBytes() : OBJECT_BYTES + value.json().length;
            }
            return bytes;
        }
    }

    private interface Element<T> {
        /** @param winner the version whose value is shown in that field */
        T of(Field field, RecordVersion version, RecordVersion winner);
    }

    private final Supplier<@Nullable Values> fields;
    private final UnaryOperator<List<FieldValue>> choice;
    private final Element<T> element;
    private final Queue<FieldValue> chosen = new ArrayDeque<>();
    private String name = "";
    private @Nullable RecordVersion winner;
    private @Nullable SourceReader lastReader;

    /** @param choice picks among a field's values, which come highest stamp first */
    private StreamedValues(
            Supplier<@Nullable Values> fields, UnaryOperator<List<FieldValue>> choice, Element<T> element) {
        this.fields = fields;
        this.choice = choice;
        this.element = element;
    }

    /**
     * One sweep finds whether the record exists, its tag and its counts, and fetches no long value. If few fields are
     * left, however much garbage lies around them, it remembers where their values are, and no other sweep is needed.
     */
    static @Nullable Merged merge(LargeRecord record, Key key) {
        RecordVersion newest = null;
        long fields = 0;
        long conflicts = 0;
        List<Values> remembered = new ArrayList<>();
        long roomBytes = Math.min(MAX_REMEMBERED_BYTES, record.windowBytes());
        Supplier<@Nullable Values> sweep = sweepOf(record);
        for (Values field = sweep.get(); field != null; field = sweep.get()) {
            List<FieldValue> values = field.values();
            for (FieldValue value : values) {
                newest = newest == null || value.head().compareTo(newest) < 0 ? value.head() : newest;
            }
            if (!values.isEmpty() && !field.name().isNone()) {
                fields++;
                conflicts += values.size() - 1;
                roomBytes -= field.heapBytes();
                if (roomBytes >= 0) {
                    remembered.add(field);
                }
            }
        }
        if (newest == null) {
            return null;
        }
        Supplier<Supplier<@Nullable Values>> passes =
                roomBytes >= 0 ? () -> new ArrayDeque<>(remembered)::poll : () -> sweepOf(record);
        return new Merged(
                key,
                newest.tag(),
                newest.stamp(),
                newest.authorName(),
                new StreamedList<>(fields, () -> body(passes.get())),
                new StreamedList<>(conflicts, () -> conflicts(passes.get())));
    }

    private static Supplier<@Nullable Values> sweepOf(LargeRecord record) {
        var groups = new FieldGroups(record, _ -> true);
        return () -> groups.next() instanceof FieldGroups.Group group
                ? new Values(group.name(), Collections.unmodifiableList(group.values()))
                : null;
    }

    private static Iterator<Field> body(Supplier<@Nullable Values> fields) {
        return new StreamedValues<>(fields, values -> values.subList(0, 1), (field, _, _) -> field);
    }

    private static Iterator<Conflict> conflicts(Supplier<@Nullable Values> fields) {
        return new StreamedValues<>(
                fields,
                values -> values.subList(1, values.size()),
                (field, loser, winner) -> loser.losingTo(winner, field));
    }

    @Override
    public boolean hasNext() {
        while (chosen.isEmpty() && fields.get() instanceof Values field) {
            List<FieldValue> values = field.values();
            if (!values.isEmpty() && !field.name().isNone()) {
                chosen.addAll(choice.apply(values));
                name = field.name().text();
                winner = values.getFirst().head();
            }
        }
        return !chosen.isEmpty();
    }

    @Override
    public T next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        FieldValue cell = chosen.remove();
        return element.of(new Field(name, valueOf(cell)), cell.head(), Objects.requireNonNull(winner));
    }

    private byte[] valueOf(FieldValue value) {
        if (!(value instanceof StoredCell cell) || cell.kept() != null) {
            return value.json();
        }
        if (lastReader == null || !lastReader.source().equals(cell.source())) {
            lastReader = new SourceReader(cell.source());
        }
        return cell.readWith(lastReader);
    }
}
