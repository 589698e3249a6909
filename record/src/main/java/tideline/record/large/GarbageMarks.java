package tideline.record.large;

import java.util.BitSet;

/**
 * Marks the entries and cells of a {@link LargeRecord} that can never matter again, by the numbers that an {@link
 * EntryStream} gives them. Those beyond its capacity stay unmarked, which is safe: garbage costs only space.
 */
public final class GarbageMarks {
    /** For a reader, which leaves the record as it is. */
    public static final GarbageMarks IGNORED = new GarbageMarks(0);

    private final int capacity;
    private final BitSet dropped = new BitSet();
    private final BitSet blanked = new BitSet();

    private boolean overflowed;

    /** @param capacity how many numbers, at two bits each */
    GarbageMarks(int capacity) {
        this.capacity = capacity;
    }

    void drop(long number) {
        if (number < capacity) {
            dropped.set((int) number);
        } else {
            overflowed = true;
        }
    }

    /** The cell keeps its name, since a {@code latest} write goes on hiding older values once its own is removed. */
    void blank(long number) {
        if (number < capacity) {
            blanked.set((int) number);
        } else {
            overflowed = true;
        }
    }

    /** Whether some garbage had to stay unmarked. */
    boolean hasOverflowed() {
        return overflowed;
    }

    boolean isDropped(long number) {
        return number < capacity && dropped.get((int) number);
    }

    boolean isBlanked(long number) {
        return number < capacity && blanked.get((int) number);
    }
}
