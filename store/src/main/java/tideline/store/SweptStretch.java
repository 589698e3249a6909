package tideline.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.record.Thresholds;
import tideline.store.rocks.BlobRef;
import tideline.store.run.KeyRange;

/** What a sweep has rewritten in some neighbouring ranges of keys, and whether that is worth a compaction. */
final class SweptStretch {
    /** A scan must step over deleted rows until they are compacted away, so more than this are not left to chance. */
    private static final long MOST_DELETED_ROWS = Thresholds.of(1_000, 3);

    /** Otherwise a compaction must free one part in this many of what it rewrites. */
    private static final int LEAST_SHARE_FREED = 8;

    private final byte[] from;
    private long rowBytes;
    private long freedRowBytes;
    private long deletedRows;
    private long blobBytes;
    private long freedBlobBytes;

    SweptStretch(byte[] from) {
        this.from = from;
    }

    void noteRow(long sizeBytes, long freedBytes, boolean isDeleted) {
        rowBytes += sizeBytes;
        freedRowBytes += freedBytes;
        deletedRows += isDeleted ? 1 : 0;
    }

    void noteBlobs(long sizeBytes, long freedBytes) {
        blobBytes += sizeBytes;
        freedBlobBytes += freedBytes;
    }

    /** Rows and the chunks of their blobs lie apart, so either may be worth it without the other. */
    List<KeyRange> worthCompacting(byte @Nullable [] until) {
        KeyRange rows = new KeyRange(from, until);
        List<KeyRange> ranges = new ArrayList<>();
        if (LEAST_SHARE_FREED * freedBlobBytes > blobBytes) {
            ranges.add(BlobRef.chunksOf(rows));
        }
        if (deletedRows > MOST_DELETED_ROWS || LEAST_SHARE_FREED * freedRowBytes > rowBytes) {
            ranges.add(rows);
        }
        return ranges;
    }
}
