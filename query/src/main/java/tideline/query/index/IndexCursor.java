package tideline.query.index;

import java.util.Arrays;
import java.util.function.BiPredicate;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads ranges of the indexes at one instant. A visitor gets a key and its value, and returns whether to go on. */
final class IndexCursor implements AutoCloseable {
    private final RocksIterator iterator;

    IndexCursor(RocksIterator iterator) {
        this.iterator = iterator;
    }

    /**
     * @param until exclusive
     * @return false if the visitor stopped it
     */
    boolean ascend(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
        for (iterator.seek(from); isValid(); iterator.next()) {
            byte[] key = iterator.key();
            if (Arrays.compareUnsigned(key, until) >= 0) {
                break;
            }
            if (!visitor.test(key, iterator.value())) {
                return false;
            }
        }
        return true;
    }

    /** As {@link #ascend} over entries, from the highest values down. Ties still come in rising order of id. */
    boolean descend(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
        for (byte[] end = until; stepBefore(end) && Arrays.compareUnsigned(iterator.key(), from) >= 0; ) {
            byte[] last = iterator.key();
            int idBytes = IndexEntry.parse(last, IndexFiles.PREFIX_BYTES, iterator.value())
                    .id()
                    .length;
            byte[] values = Arrays.copyOf(last, last.length - idBytes);
            if (!ascend(values, Arrays.copyOf(last, last.length + 1), visitor)) {
                return false;
            }
            end = values;
        }
        return true;
    }

    @Override
    public void close() {
        iterator.close();
    }

    private boolean stepBefore(byte[] key) {
        iterator.seekForPrev(key);
        if (isValid() && Arrays.equals(iterator.key(), key)) {
            iterator.prev();
        }
        return isValid();
    }

    /** An iterator that meets a bad checksum looks just like one that has finished. */
    private boolean isValid() {
        try {
            if (!iterator.isValid()) {
                iterator.status();
                return false;
            }
            return true;
        } catch (RocksDBException e) {
            throw new IndexFailure(e);
        }
    }
}
