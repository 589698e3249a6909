package tideline.store.row;

import java.util.Arrays;

/**
 * The order of some rows by key, found without comparing keys. Keys share long prefixes, so this skips what a group
 * has in common, packs the next five bytes and the row's number into a long, sorts those, and does the same again
 * within each tie.
 */
public final class KeySorter {
    private static final int ROW_BITS = 21;
    private static final int LENGTH_BITS = 5;
    private static final int DIGIT_BITS = Long.SIZE - 1 - LENGTH_BITS - ROW_BITS;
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
        Window window = windowFor(from, to, knownEqual);
        pack(from, to, window);
        Arrays.sort(places, from, to);
        int tieFrom = from;
        while (tieFrom < to) {
            long digit = places[tieFrom] >>> ROW_BITS;
            int tieTo = tieFrom + 1;
            while (tieTo < to && places[tieTo] >>> ROW_BITS == digit) {
                tieTo++;
            }
            if ((digit & ((1 << LENGTH_BITS) - 1)) <= window.size()) {
                Arrays.fill(hasKeyOfNext, tieFrom, tieTo - 1, true);
                repeats += tieTo - 1 - tieFrom;
            } else if (tieTo - tieFrom > 1) {
                sort(tieFrom, tieTo, window.depth() + window.size());
            }
            tieFrom = tieTo;
        }
    }

    private record Window(int depth, int size, long firstMask, long secondMask) {
        static Window of(int depth, long firstDifferences, long secondDifferences) {
            int size = 2 * Long.BYTES;
            long first = firstDifferences;
            long second = secondDifferences;
            while (Long.bitCount(first) + Long.bitCount(second) > DIGIT_BITS) {
                size--;
                long dropped = 0xffL << (Byte.SIZE * (7 - size % Long.BYTES));
                if (size < Long.BYTES) first &= ~dropped; else second &= ~dropped;
            }
            return new Window(depth, size, first, second);
        }
    }

    private Window windowFor(int from, int to, int knownEqual) {
        for (int depth = knownEqual; ; depth += 2 * Long.BYTES) {
            long first = word(rowAt(from), depth);
            long second = word(rowAt(from), depth + Long.BYTES);
            long firstDifferences = 0;
            long secondDifferences = 0;
            int shortest = Integer.MAX_VALUE;
            for (int place = from; place < to; place++) {
                int row = rowAt(place);
                firstDifferences |= word(row, depth) ^ first;
                secondDifferences |= word(row, depth + Long.BYTES) ^ second;
                shortest = Math.min(shortest, starts[row + 1] - starts[row]);
            }
            if ((firstDifferences | secondDifferences) != 0 || shortest <= depth + 2 * Long.BYTES) {
                return Window.of(depth, firstDifferences, secondDifferences);
            }
        }
    }

    private void pack(int from, int to, Window window) {
        int secondBits = Long.bitCount(window.secondMask());
        for (int place = from; place < to; place++) {
            int row = rowAt(place);
            long digit = Long.compress(word(row, window.depth()), window.firstMask()) << secondBits
                    | Long.compress(word(row, window.depth() + Long.BYTES), window.secondMask());
            int length = Math.min(starts[row + 1] - starts[row] - window.depth(), window.size() + 1);
            places[place] = (digit << LENGTH_BITS | length) << ROW_BITS | row;
        }
    }

    private long word(int row, int depth) {
        return KeyWords.at(bytes, starts[row] + depth, starts[row + 1]);
    }
}
