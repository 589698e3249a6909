package tideline.lab.sim;

import java.util.Comparator;
import java.util.Iterator;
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
import tideline.store.View;

/**
 * A {@link MemoryStore} at one instant. Never changed.
 *
 * @param writes what was really merged in, whatever {@code applied} says
 */
record Contents(SortedMap<Key, RecordState> records, ClockMap applied, long highestStamp, WriteSet writes)
        implements View {
    static final Comparator<Key> KEY_ORDER =
            Comparator.comparing(Key::collection).thenComparing(Key::id);
    static final Contents EMPTY = new Contents(new TreeMap<>(KEY_ORDER), ClockMap.EMPTY, 0, WriteSet.EMPTY);

    static List<Merged> visible(SortedMap<Key, RecordState> records) {
        return records.entrySet().stream()
                .map(record -> record.getValue().visible(record.getKey()))
                .filter(Objects::nonNull)
                .toList();
    }

    RecordState stateOf(Key key) {
        return records.getOrDefault(key, RecordState.EMPTY);
    }

    @Override
    public @Nullable Merged get(Key key) {
        return stateOf(key).visible(key);
    }

    @Override
    public Iterator<Merged> scan(String collection, String idPrefix, String afterId) {
        return after(new Key(collection, afterId))
                .filter(record -> record.key().collection().equals(collection))
                .filter(record -> record.key().id().startsWith(idPrefix))
                .iterator();
    }

    @Override
    public Iterator<Merged> all(@Nullable Key after) {
        return after(after).iterator();
    }

    @Override
    public void close() {}

    private Stream<Merged> after(@Nullable Key key) {
        return visible(records).stream().filter(record -> key == null || KEY_ORDER.compare(record.key(), key) > 0);
    }
}
