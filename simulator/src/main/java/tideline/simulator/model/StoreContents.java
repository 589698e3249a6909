package tideline.simulator.model;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.range.Scope;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/**
 * A {@code MemoryStore} at one instant. Never changed.
 *
 * @param writes what was really merged in, whatever {@code applied} says. Only those within the scope have left records.
 */
public record StoreContents(
        SortedMap<Key, RecordState> records,
        ClockMap applied,
        long highestStamp,
        WriteSet writes,
        ClockMap reclaimed,
        Scope scope)
        implements View {
    public static final Comparator<Key> KEY_ORDER =
            Comparator.comparing(Key::collection).thenComparing(Key::id);
    public static final StoreContents EMPTY = emptyWithin(Scope.ALL);

    /** Of a full replica. */
    public StoreContents(
            SortedMap<Key, RecordState> records,
            ClockMap applied,
            long highestStamp,
            WriteSet writes,
            ClockMap reclaimed) {
        this(records, applied, highestStamp, writes, reclaimed, Scope.ALL);
    }

    public static StoreContents emptyWithin(Scope scope) {
        return new StoreContents(new TreeMap<>(KEY_ORDER), ClockMap.EMPTY, 0, WriteSet.EMPTY, ClockMap.EMPTY, scope);
    }

    public static List<Merged> visible(SortedMap<Key, RecordState> records) {
        return records.entrySet().stream()
                .map(record -> record.getValue().visible(record.getKey()))
                .filter(Objects::nonNull)
                .toList();
    }

    public StoreContents with(SortedMap<Key, RecordState> otherRecords) {
        return new StoreContents(otherRecords, applied, highestStamp, writes, reclaimed, scope);
    }

    @Override
    public long step() {
        return writes.size();
    }

    public RecordState stateOf(Key key) {
        return records.getOrDefault(key, RecordState.EMPTY);
    }

    @Override
    public RecordState find(Key key) {
        return stateOf(key);
    }

    @Override
    public RecordCursor scan(String collection, String idPrefix, String afterId) {
        return new ListCursor(
                this,
                after(new Key(collection, afterId))
                        .filter(key ->
                                key.collection().equals(collection) && key.id().startsWith(idPrefix)));
    }

    @Override
    public RecordCursor all(@Nullable Key after) {
        return new ListCursor(this, after(after));
    }

    @Override
    public void close() {}

    private Stream<Key> after(@Nullable Key after) {
        return records.keySet().stream().filter(key -> after == null || KEY_ORDER.compare(key, after) > 0);
    }

    private static final class ListCursor implements RecordCursor {
        private final View view;
        private final List<Key> keys;
        private int at = -1;

        ListCursor(View view, Stream<Key> keys) {
            this.view = view;
            this.keys = keys.toList();
        }

        @Override
        public boolean next() {
            return ++at < keys.size();
        }

        @Override
        public Key key() {
            return keys.get(at);
        }

        @Override
        public StoredRecord stored() {
            return view.find(key());
        }

        @Override
        public void suspend() {}

        @Override
        public void close() {}
    }
}
