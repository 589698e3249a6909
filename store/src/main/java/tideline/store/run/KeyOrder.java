package tideline.store.run;

import java.util.Arrays;

/**
 * The order of some rows by key, found without comparing keys. Keys share long prefixes, so this skips what a group
 * has in common, packs the next five bytes and the row's number into a long, sorts those, and does the same again
 * within each tie.
 */
final class KeyOrder {
    private static final int DIGIT_BYTES = 5;
    private static final int ROW_BITS = 21;
    private static final int LENGTH_BITS = 3;
    static final int MAX_ROWS = 1 << ROW_BITS;

    private final byte[] bytes;
    private final int[] bounds;

    /** Key bytes, then how many of them are real (or one more, if the key goes on), then the row. */
    private final long[] places;

    private final boolean[] hasKeyOfNext;

    /** @param bounds as in {@link Run} */
    KeyOrder(byte[] bytes, int[] bounds, int size) {
        if (size > MAX_ROWS) {
            throw new IllegalArgumentException(size + " rows are too many for one run");
        }
        this.bytes = bytes;
        this.bounds = bounds;
        places = new long[size];
        hasKeyOfNext = new boolean[size];
        Arrays.setAll(places, row -> row);
        if (size > 1) {
            sort(0, size, 0);
        }
    }

    int rowAt(int place) {
        return (int) places[place] & (MAX_ROWS - 1);
    }

    boolean hasKeyOfNext(int place) {
        return hasKeyOfNext[place];
    }

    private void sort(int from, int to, int knownEqual) {
        int depth = commonPrefix(from, to, knownEqual);
        for (int place = from; place < to; place++) {
            int row = rowAt(place);
            // Flipping the sign makes a signed sort unsigned.
            places[place] = (digit(row, depth) << ROW_BITS | row) ^ Long.MIN_VALUE;
        }
        Arrays.sort(places, from, to);
        int tieFrom = from;
        while (tieFrom < to) {
            long digit = places[tieFrom] >>> ROW_BITS;
            int tieTo = tieFrom + 1;
            while (tieTo < to && places[tieTo] >>> ROW_BITS == digit) {
                tieTo++;
            }
            if ((digit & ((1 << LENGTH_BITS) - 1)) <= DIGIT_BYTES) {
                Arrays.fill(hasKeyOfNext, tieFrom, tieTo - 1, true);
            } else if (tieTo - tieFrom > 1) {
                sort(tieFrom, tieTo, depth + DIGIT_BYTES);
            }
            tieFrom = tieTo;
        }
    }

    private int commonPrefix(int from, int to, int knownEqual) {
        int first = bounds[2 * rowAt(from)];
        int common = bounds[2 * rowAt(from) + 1] - first;
        for (int place = from + 1; place < to && common > knownEqual; place++) {
            int start = bounds[2 * rowAt(place)];
            common = Math.min(common, bounds[2 * rowAt(place) + 1] - start);
            int differs = Arrays.mismatch(
                    bytes, first + knownEqual, first + common, bytes, start + knownEqual, start + common);
            common = differs < 0 ? common : knownEqual + differs;
        }
        return common;
    }

    private long digit(int row, int depth) {
        int at = bounds[2 * row] + depth;
        int left = bounds[2 * row + 1] - at;
        long digit = 0;
        for (int i = 0; i < DIGIT_BYTES; i++) {
            digit = digit << Byte.SIZE | (i < left ? bytes[at + i] & 0xff : 0);
        }
        return digit << LENGTH_BITS | Math.min(left, DIGIT_BYTES + 1);
    }
}
