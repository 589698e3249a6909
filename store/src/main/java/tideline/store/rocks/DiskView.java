package tideline.store.rocks;

import static java.util.stream.Collectors.toMap;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;
import tideline.store.api.StoreDamagedException;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;

/** The database between two ingests, shared by every thread that retains it. Its maker holds the first share. */
public final class DiskView {
    /** RocksDB tells a value's size only by copying it, and nearly every row fits one of these. */
    private static final int BUFFER_BYTES = 288 << 10;

    private static final int MOST_PASSED_BYTES = 16 << 20;

    /** No thread waits while it has one, so there are no more than have ever read at once. */
    private static final Queue<byte[]> SPARE_BUFFERS = new ConcurrentLinkedQueue<>();

    private final RocksDB db;
    private final Options options;
    private final DamageReports reports;
    private final ReadOptions pointReads;
    private final ReadOptions scans;
    private final RefCounted refCounted;
    private final Queue<RunFile> runFiles = new ConcurrentLinkedQueue<>();

    DiskView(RocksDB db, Options options, RefCounted database, DamageReports reports) {
        this.db = db;
        this.options = options;
        this.reports = reports;
        Snapshot snapshot = db.getSnapshot();
        pointReads = new ReadOptions().setSnapshot(snapshot);
        scans = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
        refCounted = new RefCounted(() -> {
            pointReads.close();
            scans.close();
            db.releaseSnapshot(snapshot);
            database.release();
            runFiles.forEach(RunFile::release);
        });
    }

    /** False if the last share has been released. */
    public boolean tryRetain() {
        return refCounted.tryRetain();
    }

    public void release() {
        refCounted.release();
    }

    /** Keeps a file that is read together with these rows for as long as they are. For one who has a share of both. */
    public void keep(RunFile file) {
        file.retain();
        runFiles.add(file);
    }

    /** Null in a new database. */
    public byte @Nullable [] label() {
        return get(pointReads, RocksDatabase.LABEL_KEY);
    }

    /** Empty if there is none. */
    public StoredRow row(byte[] key) {
        return Objects.requireNonNullElse(rowIfAny(key), StoredRow.ABSENT);
    }

    @Nullable
    StoredRow rowIfAny(byte[] key) {
        try {
            ByteBuffer value = MergeOperator.JOINING_ONLY.call(() -> value(key));
            return value == null ? null : StoredRow.parse(value);
        } catch (RocksDBException e) {
            throw reports.note(RocksFailures.of(e));
        }
    }

    /** Must be closed before the share is released. */
    public OverflowKeys overflowKeys() {
        return new OverflowKeys(db, scans, reports);
    }

    /** Ascending keys with roughly this many bytes of files between each and the next. */
    public List<byte[]> cuts(long everyBytes) {
        return KeyPartitioner.every(everyBytes, db);
    }

    /** At most so many of those, from a key on. */
    public List<byte[]> cutsFrom(byte[] key, long everyBytes, int count) {
        return KeyPartitioner.from(key, everyBytes, count, db);
    }

    /** The key that lies so many rows before the end of a range, or fewer large ones. Null if none can be found. */
    public byte @Nullable [] keyBefore(KeyRange range, int rows) {
        try (RocksIterator iterator = db.newIterator(scans)) {
            return MergeOperator.JOINING_ONLY.call(() -> {
                iterator.seekForPrev(range.until());
                long bytes = 0;
                for (int passed = 0; iterator.isValid(); passed++, iterator.prev()) {
                    byte[] key = iterator.key();
                    bytes += iterator.value(new byte[0]);
                    if (passed == rows || bytes > MOST_PASSED_BYTES || Arrays.compareUnsigned(key, range.from()) < 0) {
                        return key;
                    }
                }
                return null;
            });
        }
    }

    /** Where there is damage, it cannot tell. */
    public boolean mayHaveRowsIn(KeyRange range) {
        try (DiskCursor rows = cursor(range)) {
            return rows.next() && range.reaches(rows);
        } catch (StoreDamagedException | RowBuffers.TooLargeException _) {
            return true;
        }
    }

    /** Roughly, of the files as they are now. */
    public long bytesIn(KeyRange range) {
        return KeyPartitioner.bytesIn(range, db) + KeyPartitioner.bytesIn(OverflowRef.chunksOf(range), db);
    }

    /** Roughly, as {@link #bytesIn}. */
    public long overflowBytes() {
        return KeyPartitioner.bytesIn(OverflowRef.chunksOf(new KeyRange(RowKeys.first(), null)), db);
    }

    /** Must be closed before the share is released. */
    public DiskCursor cursor(KeyRange range) {
        return new DiskCursor(this, db.newIterator(scans), range);
    }

    /** For a cursor that has met this damage. */
    TableKeys detour(StoreDamagedException damage, KeyRange rest) {
        reports.tell(damage);
        return new TableKeys(db, options, scans, rest);
    }

    /** For a cursor that has met more on its detour. */
    RuntimeException note(StoreDamagedException damage) {
        return reports.note(damage);
    }

    /** Checks for itself that the disk view is still there, since a large record may outlive its view by mistake. */
    byte @Nullable [] chunk(byte[] key) {
        refCounted.retain();
        try {
            return get(scans, key);
        } finally {
            refCounted.release();
        }
    }

    private @Nullable ByteBuffer value(byte[] key) throws RocksDBException {
        byte[] buffer = SPARE_BUFFERS.poll() instanceof byte[] spare ? spare : new byte[BUFFER_BYTES];
        int size = db.get(pointReads, key, buffer);
        ByteBuffer copy = size >= 0 && size <= BUFFER_BYTES ? ByteBuffer.wrap(Arrays.copyOf(buffer, size)) : null;
        SPARE_BUFFERS.add(buffer);
        if (copy != null || size == RocksDB.NOT_FOUND) {
            return copy;
        }
        if (RowBuffers.fitsHeap(size)) {
            return ByteBuffer.wrap(db.get(pointReads, key));
        }
        ByteBuffer value = RowBuffers.offHeap(size);
        db.get(pointReads, ByteBuffer.allocateDirect(key.length).put(key).flip(), value);
        return value;
    }

    private byte @Nullable [] get(ReadOptions reads, byte[] key) {
        try {
            return db.get(reads, key);
        } catch (RocksDBException e) {
            throw reports.note(RocksFailures.of(e));
        }
    }

    /** The names of the database's tables now, which need not be those that this view reads. */
    public Map<String, Long> tableSizes() {
        return db.getLiveFilesMetaData().stream()
                .collect(toMap(file -> file.fileName().replace("/", ""), LiveFileMetaData::size));
    }
}
