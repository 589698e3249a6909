package tideline.store.rocks;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import tideline.base.bytes.ByteWriter;
import tideline.store.row.RowKeys;

/** Finds the records that have overflows, by skipping from one's chunks to the next one's. */
public final class OverflowKeys implements AutoCloseable {
    private final Slice end = new Slice(RowKeys.first());
    private final ReadOptions options;
    private final RocksIterator iterator;
    private final DamageReports reports;

    OverflowKeys(RocksDB db, ReadOptions scans, DamageReports reports) {
        this.reports = reports;
        options = new ReadOptions(scans).setIterateUpperBound(end);
        iterator = db.newIterator(options);
    }

    /** The lowest such record's key above a given one, if any. */
    public byte @Nullable [] after(byte[] recordKey) {
        ByteWriter beyond = OverflowRef.prefixOf(recordKey);
        beyond.truncate(beyond.size() - 1);
        iterator.seek(beyond.oneByte(1).toBytes());
        if (!iterator.isValid()) {
            try {
                RocksFailures.requireCleanEnd(iterator);
            } catch (RuntimeException failure) {
                throw reports.note(failure);
            }
            return null;
        }
        return OverflowRef.recordKeyOf(iterator.key());
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        end.close();
    }
}
