package tideline.simulator;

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
import tideline.record.merge.RecordState;
import tideline.record.merge.StoredRecord;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/**
 * A {@link MemoryStore} at one instant. Never changed.
 *
 * @param writes what was really merged in, whatever {@code applied} says
 */
record Contents(
        SortedMap<Key, RecordState> records, ClockMap applied, long highestStamp, WriteSet writes, ClockMap reclaimed)
        implements View {
    static final Comparator<Key> KEY_ORDER =
            Comparator.comparing(Key::collection).thenComparing(Key::id);
    static final Contents EMPTY =
            new Contents(new TreeMap<>(KEY_ORDER), ClockMap.EMPTY, 0, WriteSet.EMPTY, ClockMap.EMPTY);

    static List<Merged> visible(SortedMap<Key, RecordState> records) {
        return records.entrySet().stream()
                .map(record -> record.getValue().visible(record.getKey()))
                .filter(Objects::nonNull)
                .toList();
    }

    Contents with(SortedMap<Key, RecordState> otherRecords) {
        return new Contents(otherRecords, applied, highestStamp, writes, reclaimed);
    }

    @Override
    public long step() {
        return writes.size();
    }

    RecordState stateOf(Key key) {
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
