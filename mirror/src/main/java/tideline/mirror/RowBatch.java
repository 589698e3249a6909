package tideline.mirror;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.client.Json;
import tideline.client.Stored;
import tideline.client.Sync;

/** A stretch of a sync, as changes to tables. Of a record that comes more than once, it keeps the last state. */
final class RowBatch {
    private static final int OVERHEAD_CHARS = 200;

    /** By collection and id. An empty value is a removal. Rows that come in order of id are cheaper to index. */
    private final Map<String, Map<String, Optional<TableRow>>> rows = new TreeMap<>();

    private boolean startsWithReset;
    private Sync.@Nullable Checkpoint checkpoint;
    private long sizeChars;

    void add(Sync.Event event) {
        switch (event) {
            case Sync.Changed(Stored<Json> record) ->
                put(record.collection(), record.id(), Optional.of(TableRow.of(record)));
            case Sync.Removed(String collection, String id) -> put(collection, id, Optional.empty());
            case Sync.Reset() -> reset();
            case Sync.Checkpoint reached -> checkpoint = reached;
        }
    }

    void append(RowBatch later) {
        if (later.startsWithReset) {
            reset();
        }
        later.rows.forEach((collection, byId) -> rowsOf(collection).putAll(byId));
        checkpoint = later.checkpoint;
        sizeChars += later.sizeChars;
    }

    boolean startsWithReset() {
        return startsWithReset;
    }

    Map<String, Map<String, Optional<TableRow>>> rows() {
        return rows;
    }

    long count() {
        return rows.values().stream().mapToLong(Map::size).sum();
    }

    /** The one that the batch ends with, if any. */
    Sync.@Nullable Checkpoint checkpoint() {
        return checkpoint;
    }

    /** Roughly, and including the states that were replaced. */
    long sizeChars() {
        return sizeChars;
    }

    private void reset() {
        rows.clear();
        startsWithReset = true;
    }

    private void put(String collection, String id, Optional<TableRow> row) {
        rowsOf(collection).put(TableRow.idOf(id), row);
        sizeChars += OVERHEAD_CHARS + row.map(TableRow::sizeChars).orElse(0L);
    }

    private Map<String, Optional<TableRow>> rowsOf(String collection) {
        return rows.computeIfAbsent(collection, _ -> new TreeMap<>());
    }
}
