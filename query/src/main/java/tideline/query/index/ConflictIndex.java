package tideline.query.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.block.Batch;
import tideline.store.RecordCursor;
import tideline.store.View;
import tideline.store.run.Keys;

/**
 * Lists every record that has conflicts, and perhaps some whose conflicts a {@code latest} write has since hidden.
 *
 * <p>A value loses and stays only beneath a newer {@code keep} value. So a {@code latest} write that is newer than every
 * {@code keep} write to its collection makes no conflict, and its record need not be read. Most writes are such.
 */
final class ConflictIndex implements Index {
    static final long ID = 0;

    private static final int MAX_COLLECTIONS_TRACKED = 1_000;

    private final Map<String, Long> newestKeepStamps = new HashMap<>();

    /** No {@code keep} write that the map above leaves out has a higher stamp. */
    private long untrackedStamp;

    static List<Key> find(IndexCursor cursor, View view, @Nullable String collection, @Nullable Key after, int limit) {
        byte[] start = collection == null ? new byte[0] : Keys.of(collection, "");
        List<Key> found = new ArrayList<>();
        cursor.ascend(
                entryKey(after == null ? start : Keys.after(after)), IndexFiles.endOf(entryKey(start)), (key, _) -> {
                    if (view.get(Keys.parse(key, IndexFiles.PREFIX_BYTES, key.length)) instanceof Merged record) {
                        addIfInConflict(record, found);
                    }
                    return found.size() < limit;
                });
        return found;
    }

    /** What {@link #find} gives, without the index. */
    static List<Key> scan(View view, @Nullable String collection, @Nullable Key after, int limit) {
        List<Key> found = new ArrayList<>();
        try (RecordCursor records = view.after(collection, after)) {
            while (found.size() < limit && records.nextRecord() instanceof Merged record) {
                addIfInConflict(record, found);
            }
        }
        return found;
    }

    /** Says that writes up to this stamp may have come without passing {@link #effectOf}. */
    void noteUnseenWrites(long highestStamp) {
        untrackedStamp = Math.max(untrackedStamp, highestStamp);
    }

    @Override
    public long id() {
        return ID;
    }

    @Override
    public @Nullable String collection() {
        return null;
    }

    @Override
    public Effect effectOf(Batch batch, int row) {
        String collection = batch.shape(row).collection();
        long stamp = batch.stamp(row);
        if (batch.shape(row).merge() == Merge.LATEST) {
            boolean isNewest = stamp > Math.max(untrackedStamp, newestKeepStamps.getOrDefault(collection, 0L));
            return isNewest ? Effect.NONE : Effect.CHANGES;
        }
        if (newestKeepStamps.size() < MAX_COLLECTIONS_TRACKED) {
            newestKeepStamps.merge(collection, stamp, Math::max);
        } else {
            noteUnseenWrites(stamp);
        }
        return Effect.CHANGES;
    }

    @Override
    public List<IndexEntry> entriesOf(Merged record) {
        return record.conflicts().isEmpty() ? List.of() : List.of(new IndexEntry(List.of(), 0, Keys.of(record.key())));
    }

    private static void addIfInConflict(Merged record, List<Key> found) {
        if (!record.conflicts().isEmpty()) {
            found.add(record.key());
        }
    }

    private static byte[] entryKey(byte[] recordKey) {
        return IndexFiles.prefix(IndexFiles.ENTRIES, ID).raw(recordKey).toBytes();
    }
}
