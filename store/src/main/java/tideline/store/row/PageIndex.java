package tideline.store.row;

import java.util.Arrays;

/** Where each page of a {@link PackedRun} starts, and its first key. */
final class PageIndex {
    private final byte[] keys;
    private final int[] keyStarts;
    private final int[] starts;

    /** Both lists of starts have one more than there are pages. */
    PageIndex(byte[] keys, int[] keyStarts, int[] starts) {
        this.keys = keys;
        this.keyStarts = keyStarts;
        this.starts = starts;
    }

    int pages() {
        return starts.length - 1;
    }

    /** Not a copy. */
    int[] starts() {
        return starts;
    }

    int startOf(int page) {
        return starts[page];
    }

    long sizeBytes() {
        return keys.length + 2L * Integer.BYTES * starts.length;
    }

    int pageAround(int offset) {
        int found = Arrays.binarySearch(starts, offset);
        return found >= 0 ? found : -found - 2;
    }

    byte[] firstKeyOf(int page) {
        return Arrays.copyOfRange(keys, keyStarts[page], keyStarts[page + 1]);
    }

    int keySizeOf(int page) {
        return keyStarts[page + 1] - keyStarts[page];
    }

    void copyFirstKey(int page, byte[] to) {
        System.arraycopy(keys, keyStarts[page], to, 0, keySizeOf(page));
    }

    int compareFirstKey(int page, byte[] key) {
        return Arrays.compareUnsigned(keys, keyStarts[page], keyStarts[page + 1], key, 0, key.length);
    }

    /** No earlier page has anything at or after the key. */
    int firstPageFor(byte[] key) {
        int low = 0;
        int high = pages();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareFirstKey(middle, key) >= 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low > 0 && hasCollectionOf(low - 1, key) ? low - 1 : low;
    }

    private boolean hasCollectionOf(int page, byte[] key) {
        int from = keyStarts[page];
        int size = RowKeys.idFrom(keys, from, keyStarts[page + 1]) - from;
        return key.length >= size && Arrays.equals(keys, from, from + size, key, 0, size);
    }
}
