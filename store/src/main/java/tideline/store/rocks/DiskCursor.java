package tideline.store.rocks;

import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import tideline.store.run.Cursor;
import tideline.store.run.Keys;

/** Walks an {@link Edition}'s rows, whose entries are not necessarily reduced. */
public final class DiskCursor extends Cursor implements AutoCloseable {
    private final RocksIterator iterator;
    private final byte[] from;

    private byte[] row = new byte[4 * Keys.MAX_BYTES];
    private boolean started;
    private boolean ended;

    DiskCursor(RocksIterator iterator, byte[] from) {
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
            requireCleanEnd();
        } else {
            copyRow();
        }
        return !ended;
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

    /** An iterator that meets a bad checksum looks just like one that has finished. */
    private void requireCleanEnd() {
        try {
            iterator.status();
        } catch (RocksDBException e) {
            throw Failures.of(e);
        }
    }

    private void copyRow() {
        int keySize = iterator.key(row, 0, Keys.MAX_BYTES);
        int end = keySize + iterator.value(row, keySize, row.length - keySize);
        if (end > row.length) {
            row = Arrays.copyOf(row, end + end / 2);
            iterator.value(row, keySize, row.length - keySize);
        }
        show(row, 0, keySize, end);
    }
}
