package tideline.store.rocks;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import tideline.store.run.KeyRange;

/** The database between two ingests, shared by every thread that retains it. Its maker holds the first share. */
public final class Edition {
    private final RocksDB db;
    private final ReadOptions pointReads;
    private final ReadOptions scans;
    private final Shared shared;

    Edition(RocksDB db, Shared database) {
        this.db = db;
        Snapshot snapshot = db.getSnapshot();
        pointReads = new ReadOptions().setSnapshot(snapshot);
        scans = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
        shared = new Shared(() -> {
            pointReads.close();
            scans.close();
            db.releaseSnapshot(snapshot);
            database.release();
        });
    }

    /** False if the last share has been released. */
    public boolean tryRetain() {
        return shared.tryRetain();
    }

    public void release() {
        shared.release();
    }

    /** Null in a new database. */
    public byte @Nullable [] label() {
        return get(Database.LABEL_KEY);
    }

    /** A row's entries, not necessarily reduced. */
    public byte @Nullable [] get(byte[] key) {
        try {
            return MergeOperator.JOINING_ONLY.call(() -> db.get(pointReads, key));
        } catch (RocksDBException e) {
            throw Failures.of(e);
        }
    }

    /** Ascending keys with roughly this many bytes of files between each and the next. */
    public List<byte[]> cuts(long everyBytes) {
        return Cuts.every(everyBytes, db);
    }

    /** Roughly, of the files as they are now. */
    public long bytesIn(KeyRange range) {
        return Cuts.bytesIn(range, db);
    }

    /**
     * Must be closed before the share is released.
     *
     */
    public DiskCursor cursor(byte[] from) {
        return new DiskCursor(db.newIterator(scans), from);
    }
}
