package tideline.record.large;

import java.util.ArrayDeque;
import java.util.ArrayList;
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
import tideline.record.entry.RecordVersion;

/** Iterates a {@link LargeRecord}'s body or its conflicts, fetching each value only when its turn comes. */
final class StreamedValues<T> implements Iterator<T> {
    /** The reader holds this much for as long as it has the record, where a sweep holds its window only in passing. */
    private static final long MAX_REMEMBERED_BYTES = 1 << 20;

    private interface Element<T> {
        /** @param winner the version whose value is shown in that field */
        T of(Field field, RecordVersion version, RecordVersion winner);
    }

    private final Supplier<@Nullable FieldEntries> fields;
    private final UnaryOperator<List<StoredCell>> choice;
    private final Element<T> element;
    private final Queue<StoredCell> chosen = new ArrayDeque<>();
    private String name = "";
    private @Nullable RecordVersion winner;
    private @Nullable SourceReader lastReader;

    /** @param choice picks among a field's values, which come highest stamp first */
    private StreamedValues(
            Supplier<@Nullable FieldEntries> fields, UnaryOperator<List<StoredCell>> choice, Element<T> element) {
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
        List<FieldEntries> remembered = new ArrayList<>();
        long roomBytes = Math.min(MAX_REMEMBERED_BYTES, record.windowBytes());
        SortedFieldScan sweep = new SortedFieldScan(record, _ -> true, GarbageMarks.IGNORED);
        for (FieldEntries field = sweep.next(); field != null; field = sweep.next()) {
            List<StoredCell> values = field.values();
            for (StoredCell value : values) {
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
        Supplier<Supplier<@Nullable FieldEntries>> passes = roomBytes >= 0
                ? () -> new ArrayDeque<>(remembered)::poll
                : () -> new SortedFieldScan(record, name -> !name.isNone(), GarbageMarks.IGNORED)::next;
        return new Merged(
                key,
                newest.tag(),
                newest.stamp(),
                newest.authorName(),
                new StreamedList<>(fields, () -> body(passes.get())),
                new StreamedList<>(conflicts, () -> conflicts(passes.get())));
    }

    private static Iterator<Field> body(Supplier<@Nullable FieldEntries> fields) {
        return new StreamedValues<>(fields, values -> values.subList(0, 1), (field, _, _) -> field);
    }

    private static Iterator<Conflict> conflicts(Supplier<@Nullable FieldEntries> fields) {
        return new StreamedValues<>(
                fields,
                values -> values.subList(1, values.size()),
                (field, loser, winner) -> loser.losingTo(winner, field));
    }

    @Override
    public boolean hasNext() {
        while (chosen.isEmpty() && fields.get() instanceof FieldEntries field) {
            List<StoredCell> values = field.values();
            if (!values.isEmpty()) {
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
        StoredCell cell = chosen.remove();
        return element.of(new Field(name, valueOf(cell)), cell.head(), Objects.requireNonNull(winner));
    }

    private byte[] valueOf(StoredCell cell) {
        if (cell.kept() instanceof byte[] kept) {
            return kept;
        }
        if (lastReader == null || !lastReader.source().equals(cell.source())) {
            lastReader = new SourceReader(cell.source());
        }
        lastReader.seek(cell.position());
        return lastReader.raw(cell.size());
    }
}
