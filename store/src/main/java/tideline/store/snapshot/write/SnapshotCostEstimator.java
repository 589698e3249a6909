package tideline.store.snapshot.write;

import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageWriter;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;
import tideline.store.snapshot.MissingEntries;
import tideline.store.snapshot.RowSource;

/**
 * Estimates what a snapshot would cost by making a sample of it: the first rows of each of many ranges of keys.
 * The samples share their pages, since a small page packs worse than a real one would.
 *
 * <p>The time is reckoned from the work counted, and not measured. Neither a busy machine nor code that is not yet
 * compiled may change the answer, since it decides which way a catch-up goes.
 */
public final class SnapshotCostEstimator {
    private static final int SAMPLES = 128;
    private static final long SAMPLE_STORED_BYTES = 160 << 10;

    /** Asking how far a sample has got costs as much as reading some dozens of rows. */
    private static final int CHECK_EVERY_BYTES = 64 << 10;

    // Fitted to snapshots of the railway, for several gaps. See journal/prepared-snapshots.md.
    private static final long NANOS_PER_ROW_READ = 500;
    private static final long NANOS_PER_BYTE_READ = 2;
    private static final long NANOS_PER_BYTE_PACKED = 10;

    /**
     * @param rowBytes of the keys and entries that would be packed
     * @param workNanos on one thread
     */
    public record Estimate(long packedBytes, long rowBytes, long workNanos) {}

    private final RowSource source;
    private final NumberedHeads heads;
    private final int pageBytes;
    private final ByteWriter text = new ByteWriter();
    private final MissingEntries lacking;
    private PageWriter page;
    private long packedBytes;
    private long rowBytes;
    private long workNanos;

    private SnapshotCostEstimator(RowSource source, CachedCausalContext base, int pageBytes) {
        this.source = source;
        this.lacking = new MissingEntries(base, pageBytes);
        this.heads = new NumberedHeads(source.applied());
        this.pageBytes = pageBytes;
        this.page = new PageWriter(heads, text);
    }

    public static Estimate estimate(RowSource source, CausalContext base, int pageBytes) {
        return new SnapshotCostEstimator(source, new CachedCausalContext(base), pageBytes).estimate();
    }

    public static long nanosToRead(RowCursor row) {
        return NANOS_PER_ROW_READ + NANOS_PER_BYTE_READ * row.sizeBytes();
    }

    public static long nanosToPack(long entryBytes) {
        return NANOS_PER_BYTE_PACKED * entryBytes;
    }

    private Estimate estimate() {
        long storedBytes = source.storedBytes(new KeyRange(RowKeys.first(), null));
        List<KeyRange> ranges = source.ranges(Math.max(storedBytes / SAMPLES, SAMPLE_STORED_BYTES));
        double allRowBytes = 0;
        double allWorkNanos = 0;
        for (KeyRange range : ranges) {
            long rowBytesBefore = rowBytes;
            long workNanosBefore = workNanos;
            long sampledBytes = source.readFrom(range.from(), rows -> sample(range, rows));
            double scale = sampledBytes == 0 ? 1 : (double) source.storedBytes(range) / sampledBytes;
            allRowBytes += scale * (rowBytes - rowBytesBefore);
            allWorkNanos += scale * (workNanos - workNanosBefore);
        }
        packedBytes += page.pack().length;
        return new Estimate(
                Math.round(packedBytes * allRowBytes / Math.max(1, rowBytes)),
                Math.round(allRowBytes),
                Math.round(allWorkNanos));
    }

    /** Returns how many of the store's bytes the sample stands for. */
    private long sample(KeyRange range, RowCursor rows) {
        if (!rows.next() || !range.reaches(rows)) {
            return 0;
        }
        // Sizes are known only to a block. Measured from one row to another, the errors at the two ends cancel.
        byte[] from = rows.keyBytes();
        long uncheckedBytes = 0;
        do {
            if (uncheckedBytes >= CHECK_EVERY_BYTES) {
                long storedBytes = source.storedBytes(new KeyRange(from, rows.keyBytes()));
                if (storedBytes >= SAMPLE_STORED_BYTES) {
                    return storedBytes;
                }
                uncheckedBytes = 0;
            }
            uncheckedBytes += rows.sizeBytes();
            add(rows);
        } while (rows.next() && range.reaches(rows));
        return source.storedBytes(range);
    }

    private void add(RowCursor row) {
        workNanos += nanosToRead(row);
        lacking.start(row);
        while (lacking.next()) {
            if (lacking.continuesRow() || page.sizeBytes() >= pageBytes) {
                packedBytes += page.pack().length;
                page = new PageWriter(heads, text);
            }
            lacking.addTo(page, row);
            rowBytes += row.keySize() + lacking.sizeBytes();
            workNanos += nanosToPack(lacking.sizeBytes());
        }
    }
}
