package tideline.clock;

import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/** A hash table from any long to a positive long, where 0 stands for absent. */
public final class LongTable {
    private final Long2LongHashMap values;

    public LongTable(int expectedSize) {
        this(new Long2LongHashMap(expectedSize + expectedSize / 2, 0.75f, 0));
    }

    private LongTable(Long2LongHashMap values) {
        this.values = values;
    }

    public long get(long key) {
        return values.get(key);
    }

    /** Raises the key's value to at least {@code value}, and returns what it was. */
    public long raise(long key, long value) {
        long old = values.get(key);
        if (value > old) {
            values.put(key, value);
        }
        return old;
    }

    /** For a table from clocks to ticks. */
    public ClockMap toMap() {
        long[] clocks = new long[values.size()];
        Long2LongHashMap.KeyIterator keys = values.keySet().iterator();
        Arrays.setAll(clocks, _ -> keys.nextValue());
        Arrays.sort(clocks);
        return ClockMap.ofSorted(clocks, Arrays.stream(clocks).map(values::get).toArray());
    }

    public LongTable copy() {
        return new LongTable(new Long2LongHashMap(values));
    }
}
