package tideline.cli.data;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.client.Json;
import tideline.client.Query;
import tideline.client.Records;
import tideline.client.Stored;
import tideline.record.Key;

/**
 * Tells which ids a collection has, without a request for each. A request learns of a whole stretch of ids, so their number
 * is bounded both by the questions and by the collection's size.
 */
final class ExistingIds {
    private static final int STRETCH = 250;

    /** @param last null if it reaches the end of the collection */
    private record Stretch(Set<String> ids, @Nullable Key last) {}

    private final Records<Json> records;
    private final NavigableMap<Key, Stretch> byFirst = new TreeMap<>(Key.ORDER);

    ExistingIds(Records<Json> records) {
        this.records = records;
    }

    boolean contains(Key key) {
        if (!(byFirst.floorEntry(key) instanceof Map.Entry<Key, Stretch> before)
                || (before.getValue().last() instanceof Key last && Key.ORDER.compare(key, last) > 0)) {
            byFirst.put(key, readFrom(key));
        }
        return byFirst.floorEntry(key).getValue().ids().contains(key.id());
    }

    private Stretch readFrom(Key first) {
        Query query = Query.where(Map.of("_id", Map.of("$gte", first.id())))
                .only(List.of("_id"))
                .atMost(STRETCH);
        List<String> ids = records.query(query).map(Stored::id).toList();
        return new Stretch(Set.copyOf(ids), ids.size() < STRETCH ? null : new Key(first.collection(), ids.getLast()));
    }
}
