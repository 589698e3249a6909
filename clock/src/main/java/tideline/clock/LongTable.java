package tideline.clock;

/**
 * A hash table from any long to a positive long, where 0 stands for absent. It is here because this module has no
 * dependencies, and boxing would dominate both catch-up and the lineage's memory.
 */
public final class LongTable {
    private long[] slots;
    private int size;

    public LongTable(int expectedSize) {
        slots = new long[4 * Integer.highestOneBit(Math.max(2, expectedSize + expectedSize / 2))];
    }

    public long get(long key) {
        return slots[slotOf(key) + 1];
    }

    /** Raises the key's value to at least {@code value}, and returns what it was. */
    public long raise(long key, long value) {
        int slot = slotOf(key);
        long old = slots[slot + 1];
        if (value > old) {
            slots[slot] = key;
            slots[slot + 1] = value;
            if (old == 0 && ++size > slots.length / 8 * 3) {
                grow();
            }
        }
        return old;
    }

    LongTable copy() {
        LongTable copy = new LongTable(0);
        copy.slots = slots.clone();
        copy.size = size;
        return copy;
    }

    private int slotOf(long key) {
        int mask = slots.length - 2;
        int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> 32) & mask;
        while (slots[slot + 1] != 0 && slots[slot] != key) {
            slot = (slot + 2) & mask;
        }
        return slot;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[old.length * 2];
        size = 0;
        for (int slot = 0; slot < old.length; slot += 2) {
            raise(old[slot], old[slot + 1]);
        }
    }
}
