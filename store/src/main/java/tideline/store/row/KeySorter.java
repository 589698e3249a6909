package tideline.store.row;

import java.util.Arrays;

/**
 * The order of some rows by key, found without comparing keys. Keys share long prefixes, so this skips what a group
 * has in common, packs the next five bytes and the row's number into a long, sorts those, and does the same again
 * within each tie.
 */
public final class KeySorter {
    private static final int DIGIT_BYTES = 5;
    private static final int ROW_BITS = 21;
    private static final int LENGTH_BITS = 3;
    static final int MAX_ROWS = 1 << ROW_BITS;

    private final byte[] bytes;
    private final int[] starts;

    /** Key bytes, then how many of them are real (or one more, if the key goes on), then the row. */
    private final long[] places;

    private final boolean[] hasKeyOfNext;

    private int repeats;

    /** @param starts where each key starts, and then where the last ends */
    public KeySorter(byte[] bytes, int[] starts, int size) {
        if (size > MAX_ROWS) {
            throw new IllegalArgumentException(size + " rows are too many for one run");
        }
        this.bytes = bytes;
        this.starts = starts;
        places = new long[size];
        hasKeyOfNext = new boolean[size];
        Arrays.setAll(places, row -> row);
        if (size > 1) {
            sort(0, size, 0);
        }
    }

    int distinctKeys() {
        return places.length - repeats;
    }

    /** Rows with one key come in the order in which they were given. */
    public int rowAt(int place) {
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
                repeats += tieTo - 1 - tieFrom;
            } else if (tieTo - tieFrom > 1) {
                sort(tieFrom, tieTo, depth + DIGIT_BYTES);
            }
            tieFrom = tieTo;
        }
    }

    private int commonPrefix(int from, int to, int knownEqual) {
        for (int depth = knownEqual; ; depth += Long.BYTES) {
            long first = word(rowAt(from), depth);
            long differences = 0;
            int shortest = Integer.MAX_VALUE;
            for (int place = from; place < to; place++) {
                int row = rowAt(place);
                differences |= word(row, depth) ^ first;
                shortest = Math.min(shortest, starts[row + 1] - starts[row]);
            }
            if (differences != 0 || shortest <= depth + Long.BYTES) {
                return Math.min(shortest, depth + Long.numberOfLeadingZeros(differences) / Byte.SIZE);
            }
        }
    }

    private long digit(int row, int depth) {
        long digit = word(row, depth) >>> (Long.SIZE - DIGIT_BYTES * Byte.SIZE);
        return digit << LENGTH_BITS | Math.min(starts[row + 1] - starts[row] - depth, DIGIT_BYTES + 1);
    }

    private long word(int row, int depth) {
        return KeyWords.at(bytes, starts[row] + depth, starts[row + 1]);
    }
}
