package tideline.store.rocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.store.row.KeyRange;

/**
 * Deletes the tables that lie wholly in some deleted ranges of records, which unlike a compaction needs no room.
 *
 * <p>The markers of the deletion must outlive those tables, since they also hide rows in others. So compaction, which could
 * cut the markers' tables into pieces that lie within the ranges, is paused from before they are ingested.
 */
final class RangeDrop {
    private RangeDrop() {}

    /** @param ingestMarkers must also let go of the edition from before them */
    static void run(RocksDB db, List<KeyRange> ranges, Runnable ingestMarkers) throws RocksDBException {
        db.pauseBackgroundWork();
        try {
            ingestMarkers.run();
            // An older edition would miss its rows, and take that for damage.
            if (db.getLongProperty("rocksdb.oldest-snapshot-sequence") >= db.getLatestSequenceNumber()) {
                db.deleteFilesInRanges(db.getDefaultColumnFamily(), boundsOf(ranges), false);
            }
        } finally {
            db.continueBackgroundWork();
        }
    }

    /** Each leaves out its first key, at or before which the markers' table begins. */
    private static List<byte[]> boundsOf(List<KeyRange> ranges) {
        List<byte[]> bounds = new ArrayList<>();
        for (KeyRange records : ranges) {
            for (KeyRange range : List.of(records, OverflowRef.chunksOf(records))) {
                bounds.add(Arrays.copyOf(range.from(), range.from().length + 1));
                bounds.add(Objects.requireNonNullElse(range.until(), TableWriter.BEYOND_EVERY_KEY));
            }
        }
        return bounds;
    }
}
