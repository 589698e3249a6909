package tideline.store.rocks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksIterator;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.StoredRecord;
import tideline.store.api.StoreDamagedException;
import tideline.store.row.KeyRange;
import tideline.store.row.OperandList;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;

/**
 * Walks a {@link DiskView}'s rows in a range, and perhaps beyond its end. Their entries are not necessarily reduced. In a
 * damaged store it is slower, and fails only on reaching keys that the damage may have taken.
 */
public final class DiskCursor extends RowCursor implements AutoCloseable {
    private final DiskView diskView;
    private final RocksIterator iterator;
    private final KeyRange range;

    private byte[] row = new byte[4 * RowKeys.MAX_BYTES];
    private long steps;
    private boolean ended;
    private boolean hasOverflows;

    /** Takes over once the iterator has met damage. */
    private @Nullable TableKeys detour;

    DiskCursor(DiskView diskView, RocksIterator iterator, KeyRange range) {
        this.diskView = diskView;
        this.iterator = iterator;
        this.range = range;
    }

    @Override
    public boolean next() {
        if (!iterator.isOwningHandle()) {
            throw new IllegalStateException("the view is closed");
        }
        if (detour != null) {
            return nextOf(detour);
        }
        boolean isOnARow = steps > 0 && !ended;
        MergeOperator.JOINING_ONLY.run(this::step);
        ended = !iterator.isValid();
        if (!ended) {
            copyRow();
            return true;
        }
        try {
            RocksFailures.requireCleanEnd(iterator);
            return false;
        } catch (StoreDamagedException damage) {
            byte[] from = isOnARow ? TableKeys.after(keyBytes()) : range.from();
            detour = diskView.detour(damage, new KeyRange(from, range.until()));
            return nextOf(detour);
        }
    }

    public long steps() {
        return steps;
    }

    /** Whether some of the row's entries lie in overflows, even if they were few enough to be shown in an array. */
    public boolean hasOverflows() {
        return hasOverflows;
    }

    @Override
    public void close() {
        iterator.close();
        if (detour != null) {
            detour.close();
        }
    }

    private boolean nextOf(TableKeys keys) {
        while (nextKeyOf(keys) instanceof byte[] key) {
            if (diskView.rowIfAny(key) instanceof StoredRow stored) {
                showRow(key, stored);
                return true;
            }
        }
        return false;
    }

    private byte @Nullable [] nextKeyOf(TableKeys keys) {
        try {
            return MergeOperator.JOINING_ONLY.call(keys::next);
        } catch (StoreDamagedException damage) {
            throw diskView.note(damage);
        }
    }

    private void step() {
        if (steps++ == 0) {
            iterator.seek(range.from());
        } else if (!ended) {
            iterator.next();
        }
    }

    private void copyRow() {
        hasOverflows = false;
        int keySize = iterator.key(row, 0, RowKeys.MAX_BYTES);
        int size = iterator.value(row, keySize, row.length - keySize);
        if (size < 0 || size > StoredRecord.LARGE_BYTES || (size > 0 && row[keySize] == OverflowRef.KIND)) {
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
        showRow(key, StoredRow.parse(value));
    }

    private void showRow(byte[] key, StoredRow stored) {
        OperandList operands = new OperandList();
        hasOverflows = !stored.overflows().isEmpty();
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
