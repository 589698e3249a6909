package tideline.store.rocks;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReaderIterator;
import tideline.store.row.RowKeys;

/**
 * Finds where a table goes on after a bad block. Nothing tells at which key that ends, but RocksDB's message names the
 * block that failed, so the keys that fail alike are a range whose end can be sought.
 */
final class GapSearch {
    private static final int LONGEST_KEY_BYTES = 2 * RowKeys.MAX_BYTES;
    private static final byte[] BEYOND_ALL = {-1, -1};

    private GapSearch() {}

    static @Nullable String failureOf(SstFileReaderIterator iterator) {
        try {
            iterator.status();
            return null;
        } catch (RocksDBException e) {
            return e.toString();
        }
    }

    /** Moves to the first row after that key which can be read. False if there is none. */
    static boolean seekAfter(SstFileReaderIterator iterator, byte[] last) {
        for (byte[] key = after(last); key != null; ) {
            if (!(seek(iterator, key) instanceof String failure)) {
                return iterator.isValid();
            }
            key = firstBeyond(iterator, key, failure);
        }
        return false;
    }

    /**
     * A key beyond those that fail alike, with no row's in between. Null if there is none. It settles one byte at a time,
     * and stops as soon as it can, since each read of a bad sector may take seconds.
     */
    private static byte @Nullable [] firstBeyond(SstFileReaderIterator iterator, byte[] first, String failure) {
        byte[] key = first;
        for (int at = 0; at < LONGEST_KEY_BYTES; at++) {
            byte[] before = key;
            key = at < key.length ? key : after(key);
            for (int beyond = 256; beyond - (key[at] & 0xff) > 1; ) {
                byte[] middle = Arrays.copyOf(key, at + 1);
                middle[at] = (byte) (((key[at] & 0xff) + beyond) / 2);
                if (fails(iterator, middle, failure)) {
                    key = middle;
                } else {
                    beyond = middle[at] & 0xff;
                }
            }
            // Keys are UTF-8, which has no ff.
            if (key[at] == (byte) 0xff) {
                return at == 0 ? null : afterAllThatStartWith(Arrays.copyOf(key, at));
            }
            if (!Arrays.equals(key, before) && !fails(iterator, after(key), failure)) {
                return after(key);
            }
        }
        return null;
    }

    private static boolean fails(SstFileReaderIterator iterator, byte[] key, String failure) {
        return failure.equals(seek(iterator, key));
    }

    private static @Nullable String seek(SstFileReaderIterator iterator, byte[] key) {
        // An iterator that has failed can repeat that for the block after, unless it has been elsewhere.
        iterator.seek(BEYOND_ALL);
        iterator.seek(key);
        return failureOf(iterator);
    }

    private static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    private static byte[] afterAllThatStartWith(byte[] prefix) {
        byte[] key = prefix.clone();
        key[key.length - 1]++;
        return key;
    }
}
