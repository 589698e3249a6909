package tideline.clock;

import java.nio.LongBuffer;
import java.util.function.IntFunction;

/**
 * Numbers clocks in the order in which they are added, and finds a clock's number by its id.
 *
 * <p>It is a chained hash table with at most a megabyte of buckets. So it stops being rebuilt before that could take
 * long, and only the buckets are on the heap. Chains then grow by three clocks a year in a large fleet, but they start
 * with the newest, which are the ones in use.
 */
final class ClockIndex {
    private static final int MOST_BUCKETS = 1 << 18;

    /** For each clock: its id, and then the number, from one, of the next in its chain. */
    private final PagedLongs links;

    private int[] firstFromOne = new int[16];

    ClockIndex(IntFunction<LongBuffer> newPage) {
        links = new PagedLongs(newPage);
    }

    int size() {
        return links.size() / 2;
    }

    long id(int ordinal) {
        return links.get(2 * ordinal);
    }

    /** Negative if the clock is unknown. */
    int ordinalOf(long id) {
        int ordinal = firstFromOne[bucketOf(id)] - 1;
        while (ordinal >= 0 && id(ordinal) != id) {
            ordinal = (int) links.get(2 * ordinal + 1) - 1;
        }
        return ordinal;
    }

    void add(long id) {
        links.add(id);
        links.add(0);
        link(size() - 1);
        if (2 * size() > firstFromOne.length && firstFromOne.length < MOST_BUCKETS) {
            firstFromOne = new int[2 * firstFromOne.length];
            for (int ordinal = 0; ordinal < size(); ordinal++) {
                link(ordinal);
            }
        }
    }

    private void link(int ordinal) {
        int bucket = bucketOf(id(ordinal));
        links.set(2 * ordinal + 1, firstFromOne[bucket]);
        firstFromOne[bucket] = ordinal + 1;
    }

    private int bucketOf(long id) {
        return (int) ((id * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (firstFromOne.length - 1);
    }
}
