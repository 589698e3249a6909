package tideline.store.rocks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.RocksIterator;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.StoredRecord;
import tideline.store.row.OperandList;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;

/** Walks a {@link DiskView}'s rows, whose entries are not necessarily reduced. */
public final class DiskCursor extends RowCursor implements AutoCloseable {
    private final DiskView diskView;
    private final RocksIterator iterator;
    private final byte[] from;

    private byte[] row = new byte[4 * RowKeys.MAX_BYTES];
    private boolean started;
    private boolean ended;
    private boolean hasBlobs;

    DiskCursor(DiskView diskView, RocksIterator iterator, byte[] from) {
        this.diskView = diskView;
        this.iterator = iterator;
        this.from = from;
    }

    @Override
    public boolean next() {
        if (!iterator.isOwningHandle()) {
            throw new IllegalStateException("the view is closed");
        }
        MergeOperator.JOINING_ONLY.run(this::step);
        ended = !iterator.isValid();
        if (ended) {
            RocksFailures.requireCleanEnd(iterator);
        } else {
            copyRow();
        }
        return !ended;
    }

    /** Whether some of the row's entries lie in blobs, even if they were few enough to be shown in an array. */
    public boolean hasBlobs() {
        return hasBlobs;
    }

    @Override
    public void close() {
        iterator.close();
    }

    private void step() {
        if (!started) {
            iterator.seek(from);
            started = true;
        } else if (!ended) {
            iterator.next();
        }
    }

    private void copyRow() {
        hasBlobs = false;
        int keySize = iterator.key(row, 0, RowKeys.MAX_BYTES);
        int size = iterator.value(row, keySize, row.length - keySize);
        if (size < 0 || size > StoredRecord.LARGE_BYTES || (size > 0 && row[keySize] == BlobRef.KIND)) {
            joinRow(Arrays.copyOf(row, keySize), size);
            return;
        }
        int end = keySize + size;
        if (end > row.length) {
            row = Arrays.copyOf(row, end + end / 2);
            iterator.value(row, keySize, row.length - keySize);
        }
        show(row, 0, keySize, end);
    }

    private void joinRow(byte[] key, int size) {
        ByteBuffer value;
        if (RowBuffers.fitsHeap(size)) {
            value = ByteBuffer.wrap(iterator.value());
        } else {
            value = RowBuffers.offHeap(size);
            iterator.value(value);
        }
        OperandList operands = new OperandList();
        StoredRow stored = StoredRow.parse(value);
        hasBlobs = !stored.blobs().isEmpty();
        stored.sources(key, diskView).forEach(operands::add);
        if (operands.large() instanceof StoredRecord large) {
            showLarge(key, large);
        } else {
            ByteWriter whole = new ByteWriter().raw(key);
            operands.appendTo(whole);
            show(whole.buffer(), 0, key.length, whole.size());
        }
    }
}
