package tideline.store.row;

import java.util.Arrays;

/**
 * The order of some rows by key, found without comparing keys. Keys are much alike, so this takes only the bits that differ
 * among a group's next sixteen bytes, packs as many as fit into a long with the row's number, sorts those, and does the
 * same again within each tie.
 */
public final class KeySorter {
    private static final int WINDOW_BYTES = 2 * Long.BYTES;
    private static final int LENGTH_BITS = 5;
    private static final int RADIX_BITS = 11;
    private static final int LEAST_ROWS_FOR_RADIX = 1_000;
    static final int MAX_ROWS = 1 << 21;

    private final byte[] bytes;
    private final int[] starts;
    private final int rowBits;

    /** Key bits, then how many of their bytes are real (or one more, if the key goes on), then the row. */
    private final long[] places;

    private final boolean[] hasKeyOfNext;
    private final int[] groupEnds;
    private long[] spare = {};
    private int repeats;

    /** @param starts where each key starts, and then where the last ends */
    public KeySorter(byte[] bytes, int[] starts, int size) {
        this(bytes, starts, size, new int[size], 1);
    }

    /** Sorts by group first. Rows of two groups never have the same key. */
    KeySorter(byte[] bytes, int[] starts, int size, int[] groupOfRow, int groups) {
        if (size > MAX_ROWS) {
            throw new IllegalArgumentException(size + " rows are too many for one run");
        }
        this.bytes = bytes;
        this.starts = starts;
        rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, size - 1));
        places = new long[size];
        hasKeyOfNext = new boolean[size];
        int from = 0;
        groupEnds = placeByGroup(groupOfRow, groups);
        for (int to : groupEnds) {
            if (to - from > 1) {
                sort(from, to, 0);
            }
            from = to;
        }
    }

    /** The place after its last. */
    int endOf(int group) {
        return groupEnds[group];
    }

    int distinctKeys() {
        return places.length - repeats;
    }

    /** Rows with one key come in the order in which they were given. */
    public int rowAt(int place) {
        return (int) places[place] & ((1 << rowBits) - 1);
    }

    boolean hasKeyOfNext(int place) {
        return hasKeyOfNext[place];
    }

    /** Returns where each group ends. */
    private int[] placeByGroup(int[] groupOfRow, int groups) {
        int[] next = new int[groups];
        for (int row = 0; row < places.length; row++) {
            next[groupOfRow[row]]++;
        }
        toStarts(next, 0);
        for (int row = 0; row < places.length; row++) {
            places[next[groupOfRow[row]]++] = row;
        }
        return next;
    }

    private void sort(int from, int to, int knownEqual) {
        // A loop, since keys may have any number of windows in common.
        for (int depth = knownEqual; ; ) {
            Digit digit = digitOf(from, to, depth);
            if (digit.bits() > 0) {
                setDigits(from, to, depth, digit);
                sortPlaces(from, to, digit.bits());
                sortTies(from, to, depth + digit.bytes());
                return;
            }
            depth += digit.bytes();
            if (lengthOf(rowAt(from)) <= depth) {
                markEqual(from, to);
                return;
            }
        }
    }

    /**
     * What tells some keys apart in their next bytes.
     *
     * @param highMask the bits of the first word that differ
     * @param lengthBits 0 if the keys all end at the same place, or all go on
     */
    private record Digit(long highMask, long lowMask, int bytes, int lengthBits) {
        int bits() {
            return Long.bitCount(highMask) + Long.bitCount(lowMask) + lengthBits;
        }
    }

    private Digit digitOf(int from, int to, int depth) {
        long firstHigh = word(rowAt(from), depth);
        long firstLow = word(rowAt(from), depth + Long.BYTES);
        long high = 0;
        long low = 0;
        int shortest = Integer.MAX_VALUE;
        int longest = 0;
        for (int place = from; place < to; place++) {
            int row = rowAt(place);
            high |= word(row, depth) ^ firstHigh;
            low |= word(row, depth + Long.BYTES) ^ firstLow;
            shortest = Math.min(shortest, lengthOf(row));
            longest = Math.max(longest, lengthOf(row));
        }
        return fitted(high, low, shortest - depth, longest - depth);
    }

    private Digit fitted(long highMask, long lowMask, int shortest, int longest) {
        long high = highMask;
        long low = lowMask;
        int taken = WINDOW_BYTES;
        // The sign bit stays clear.
        while (Long.bitCount(high) + Long.bitCount(low) + LENGTH_BITS + rowBits >= Long.SIZE) {
            taken--;
            long kept = ~(-1L >>> (Byte.SIZE * taken));
            high &= taken < Long.BYTES ? kept : -1;
            low &= taken < Long.BYTES ? 0 : kept;
        }
        return new Digit(high, low, taken, shortest == longest || shortest > taken ? 0 : LENGTH_BITS);
    }

    private void setDigits(int from, int to, int depth, Digit digit) {
        long highMask = digit.highMask();
        long lowMask = digit.lowMask();
        int lowBits = Long.bitCount(lowMask);
        int lengthBits = digit.lengthBits();
        int mostLength = lengthBits == 0 ? 0 : digit.bytes() + 1;
        for (int place = from; place < to; place++) {
            int row = rowAt(place);
            long bits = Long.compress(word(row, depth), highMask) << lowBits
                    | Long.compress(word(row, depth + Long.BYTES), lowMask);
            places[place] = (bits << lengthBits | Math.min(lengthOf(row) - depth, mostLength)) << rowBits | row;
        }
    }

    /** The rows come in ascending order, and a radix sort keeps that among equals. */
    private void sortPlaces(int from, int to, int bits) {
        if (to - from < LEAST_ROWS_FOR_RADIX) {
            Arrays.sort(places, from, to);
            return;
        }
        if (spare.length == 0) {
            spare = new long[places.length];
        }
        int passes = Math.ceilDiv(bits, RADIX_BITS);
        int passBits = Math.ceilDiv(bits, passes);
        for (int pass = 0; pass < passes; pass++) {
            boolean isOut = pass % 2 == 0;
            distribute(isOut ? places : spare, isOut ? spare : places, from, to, rowBits + pass * passBits, passBits);
        }
        if (passes % 2 == 1) {
            System.arraycopy(spare, from, places, from, to - from);
        }
    }

    private static void distribute(long[] source, long[] target, int from, int to, int shift, int bits) {
        int[] next = new int[1 << bits];
        int mask = next.length - 1;
        for (int place = from; place < to; place++) {
            next[(int) (source[place] >>> shift) & mask]++;
        }
        toStarts(next, from);
        for (int place = from; place < to; place++) {
            target[next[(int) (source[place] >>> shift) & mask]++] = source[place];
        }
    }

    private static void toStarts(int[] counts, int first) {
        for (int i = 0, start = first; i < counts.length; i++) {
            int count = counts[i];
            counts[i] = start;
            start += count;
        }
    }

    private void sortTies(int from, int to, int depth) {
        for (int tieFrom = from, tieTo; tieFrom < to; tieFrom = tieTo) {
            long digit = places[tieFrom] >>> rowBits;
            for (tieTo = tieFrom + 1; tieTo < to && places[tieTo] >>> rowBits == digit; ) {
                tieTo++;
            }
            if (tieTo - tieFrom == 1) {
                continue;
            }
            if (lengthOf(rowAt(tieFrom)) <= depth) {
                markEqual(tieFrom, tieTo);
            } else {
                sort(tieFrom, tieTo, depth);
            }
        }
    }

    private void markEqual(int from, int to) {
        Arrays.fill(hasKeyOfNext, from, to - 1, true);
        repeats += to - 1 - from;
    }

    private int lengthOf(int row) {
        return starts[row + 1] - starts[row];
    }

    private long word(int row, int depth) {
        return KeyWords.at(bytes, starts[row] + depth, starts[row + 1]);
    }
}
