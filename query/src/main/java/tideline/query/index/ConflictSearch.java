package tideline.query.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.LiveRows;
import tideline.query.segment.SegmentLevels;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.store.row.RowKeys;

/**
 * Finds the first records that have conflicts.
 *
 * @param collection null for all
 * @param after exclusive; null to start at the first
 */
public record ConflictSearch(
        @Nullable String collection, @Nullable Key after, int limit) {
    List<Key> byIndex(SegmentLevels levels, View view) {
        List<Key> found = new ArrayList<>();
        byte[] start = after != null
                ? RowKeys.after(after)
                : collection != null ? RowKeys.of(collection, "") : RowKeys.first();
        var rows = new LiveRows(levels, start);
        while (found.size() < limit && rows.next() instanceof BlockTableReader row) {
            Key key = RowKeys.parse(row.key(), 0, row.keySize());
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
