package tideline.query.index;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.ClockMap;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.LevelsEdit;
import tideline.query.segment.RowFinder;
import tideline.query.segment.SegmentBuilder;
import tideline.record.Merged;
import tideline.record.merge.VersionStamps;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;

/**
 * Has an empty row for every record with conflicts, and perhaps for some whose conflicts a {@code latest} write has since
 * hidden. Any field may conflict, so it keeps no merge state, and marks a changed record as {@linkplain RowMark#UNREAD
 * unread}.
 *
 * <p>A {@code latest} write that is newer than every {@code keep} write to its collection makes no conflict, so its
 * record need not be read. Most writes are such.
 */
final class ConflictIndexer implements Indexer {
    private static final int MAX_COLLECTIONS_TRACKED = 1_000;
    private static final KeyRange EVERY_KEY = new KeyRange(RowKeys.first(), null);

    private final Map<String, Long> newestKeepStamps = new HashMap<>();

    /** No {@code keep} write that the map above leaves out has a higher stamp. */
    private long untrackedStamp;

    /** The start of the last key that was sifted, and the collection that it names. */
    private byte[] prefix = {0};

    private String collection = "";

    @Override
    public KeyRange keys() {
        return EVERY_KEY;
    }

    @Override
    public boolean sift(RowCursor change, ByteWriter entries) {
        if (!change.keyStartsWith(prefix)) {
            collection = change.key().collection();
            prefix = RowKeys.of(collection, "");
        }
        var stamps = VersionStamps.of(change.bytes(), change.stateFrom(), change.stateSize());
        if (stamps.newestKeep() < 0) {
            long newestKeep = Math.max(untrackedStamp, newestKeepStamps.getOrDefault(collection, 0L));
            return stamps.hasTombstones() || stamps.oldestLatest() <= newestKeep;
        }
        if (newestKeepStamps.size() < MAX_COLLECTIONS_TRACKED) {
            newestKeepStamps.merge(collection, stamps.newestKeep(), Math::max);
        } else {
            noteUnseenWrites(stamps.newestKeep());
        }
        return true;
    }

    @Override
    public void noteUnseenWrites(long highestStamp) {
        untrackedStamp = Math.max(untrackedStamp, highestStamp);
    }

    @Override
    public boolean followsSnapshots() {
        return false;
    }

    @Override
    public RowMaker rowMaker(LevelsEdit edit, long maxHeapBytes) {
        return new ConflictRowMaker(edit, edit.newBuilder(0, maxHeapBytes));
    }

    private record ConflictRowMaker(LevelsEdit edit, SegmentBuilder out) implements RowMaker {
        @Override
        public void addRecord(RowCursor record) {
            boolean mayConflict = !record.isInline()
                    || VersionStamps.of(record.bytes(), record.stateFrom(), record.stateSize())
                            .mayConflict();
            if (mayConflict
                    && record.state().visible(record.key()) instanceof Merged merged
                    && !merged.conflicts().isEmpty()) {
                out.addRow(record.bytes(), record.keyFrom(), record.stateFrom(), new ByteWriter(0));
            }
        }

        @Override
        public void addChange(RowCursor change, RowFinder oldRows, CachedCausalContext known, ClockMap tombstoneReach) {
            if (oldRows.find(change.bytes(), change.keyFrom(), change.stateFrom()) instanceof BlockTableReader old) {
                edit.kill(old);
            }
            addMark(change.keyBytes(), UnindexedRow.UNREAD);
        }

        @Override
        public void addCopy(BlockTableReader row) {
            if (UnindexedRow.on(row) instanceof UnindexedRow mark) {
                addMark(Arrays.copyOf(row.key(), row.keySize()), mark);
            } else {
                out.addRow(row.key(), 0, row.keySize(), new ByteWriter(0));
            }
        }

        @Override
        public void addMark(byte[] key, UnindexedRow mark) {
            mark.addRow(key, 0, key.length, out);
        }

        @Override
        public void finish() {
            out.finish();
        }
    }
}
