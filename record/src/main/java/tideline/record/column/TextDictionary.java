package tideline.record.column;

import java.util.concurrent.ThreadLocalRandom;
import org.agrona.collections.LongArrayList;

/** Numbers the distinct slices of one text, in order of first appearance. */
final class TextDictionary {
    /** So that no client can choose ids that collide. The numbering, and so a block's bytes, do not depend on it. */
    private static final long SALT = ThreadLocalRandom.current().nextLong();

    private final LongArrayList entries;

    /** Open addressing. A slot is 0, or a hash above its entry's number plus one. */
    private long[] slots;

    TextDictionary(int expectedSize) {
        this.entries = new LongArrayList(expectedSize, LongArrayList.DEFAULT_NULL_VALUE);
        this.slots = new long[4 * Integer.highestOneBit(expectedSize + 1)];
    }

    /** The slice's number, which is the dictionary's former size if it is new. */
    int add(byte[] text, long slice) {
        int hash = hash(text, slice);
        int mask = slots.length - 1;
        int at = hash & mask;
        for (; slots[at] != 0; at = (at + 1) & mask) {
            int number = (int) slots[at] - 1;
            if ((int) (slots[at] >>> 32) == hash && TextSlices.equal(text, entries.getLong(number), slice)) {
                return number;
            }
        }
        entries.addLong(slice);
        slots[at] = (long) hash << 32 | size();
        if (2 * size() > slots.length) {
            grow();
        }
        return size() - 1;
    }

    int size() {
        return entries.size();
    }

    long entry(int number) {
        return entries.getLong(number);
    }

    long[] entries() {
        return entries.toLongArray();
    }

    private static int hash(byte[] text, long slice) {
        long hash = SALT + TextSlices.length(slice);
        for (int at = 0; at < TextSlices.length(slice); at += Long.BYTES) {
            long mixed = hash ^ TextSlices.word(text, slice, at);
            hash = Math.unsignedMultiplyHigh(mixed, 0x9E3779B97F4A7C15L) ^ (mixed * 0x9E3779B97F4A7C15L);
        }
        return (int) (hash ^ hash >>> 32);
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        int mask = slots.length - 1;
        for (long slot : old) {
            if (slot != 0) {
                int at = (int) (slot >>> 32) & mask;
                while (slots[at] != 0) {
                    at = (at + 1) & mask;
                }
                slots[at] = slot;
            }
        }
    }
}
