package tideline.query.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.Levels;
import tideline.query.segment.LiveRows;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.store.RecordCursor;
import tideline.store.View;
import tideline.store.run.Keys;

/**
 * Finds the first records that have conflicts.
 *
 * @param collection null for all
 * @param after exclusive; null to start at the first
 */
public record ConflictSearch(
        @Nullable String collection, @Nullable Key after, int limit) {
    List<Key> byIndex(Levels levels, View view) {
        List<Key> found = new ArrayList<>();
        byte[] start = after != null ? Keys.after(after) : collection != null ? Keys.of(collection, "") : Keys.first();
        var rows = new LiveRows(levels, start);
        while (found.size() < limit && rows.next() instanceof BlockTableReader row) {
            Key key = Keys.parse(row.key(), 0, row.keySize());
            if (collection != null && !collection.equals(key.collection())) {
                break;
            }
            addIfInConflict(view.get(key), found);
        }
        return found;
    }

    List<Key> byScan(View view) {
        List<Key> found = new ArrayList<>();
        try (RecordCursor records = view.after(collection, after)) {
            while (found.size() < limit && records.nextRecord() instanceof Merged record) {
                addIfInConflict(record, found);
            }
        }
        return found;
    }

    private static void addIfInConflict(@Nullable Merged record, List<Key> found) {
        if (record != null && !record.conflicts().isEmpty()) {
            found.add(record.key());
        }
    }
}
