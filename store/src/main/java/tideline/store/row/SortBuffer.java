package tideline.store.row;

import java.util.Arrays;
import tideline.base.bytes.ByteWriter;
import tideline.record.merge.Entries;

/**
 * Rows in any order, to be sorted and merged into a {@link PlainRun}. Memory is slow next to all else that happens here, so
 * the keys are kept apart, where sorting finds them in the cache, and a buffer can be used again.
 */
final class SortBuffer {
    private final ByteWriter keys = new ByteWriter();
    private final ByteWriter states = new ByteWriter(256);
    private final ByteWriter joined = new ByteWriter();
    private int[] keyStarts = new int[4];
    private int[] stateStarts = new int[4];

    /** For each distinct key in order, its offset and size, and those of its state. */
    private int[] parts = {};

    private int size;

    /** Starts a row, whose key is to be written to {@link #keys} and whose entries to {@link #states}. */
    void startRow() {
        if (size + 1 == keyStarts.length) {
            keyStarts = Arrays.copyOf(keyStarts, 2 * keyStarts.length);
            stateStarts = Arrays.copyOf(stateStarts, keyStarts.length);
        }
        keyStarts[size] = keys.size();
        stateStarts[size++] = states.size();
    }

    ByteWriter keys() {
        return keys;
    }

    ByteWriter states() {
        return states;
    }

    int capacityBytes() {
        return keys.buffer().length + states.buffer().length + joined.buffer().length;
    }

    /** Leaves the buffer empty. */
    SortedRun fold() {
        keyStarts[size] = keys.size();
        stateStarts[size] = states.size();
        KeySorter order = new KeySorter(keys.buffer(), keyStarts, size);
        // Settling each key's state first tells how large the run will be, which spares it a copy.
        if (parts.length < 4 * order.distinctKeys()) {
            parts = new int[4 * keyStarts.length];
        }
        int runBytes = 0;
        for (int place = 0, part = 0; place < size; place++, part += 4) {
            int row = order.rowAt(place);
            parts[part] = keyStarts[row];
            parts[part + 1] = keyStarts[row + 1] - keyStarts[row];
            if (order.hasKeyOfNext(place)) {
                parts[part + 2] = states.size();
                place = mergeFrom(place, order);
                parts[part + 3] = states.size() - parts[part + 2];
            } else {
                parts[part + 2] = stateStarts[row];
                parts[part + 3] = stateStarts[row + 1] - stateStarts[row];
            }
            runBytes += parts[part + 1] + parts[part + 3];
        }
        SortedRun run = gather(order.distinctKeys(), runBytes);
        keys.clear();
        states.clear();
        size = 0;
        return run;
    }

    /** Adds the merged state of the rows that share a key to {@link #states}, and returns the last one's place. */
    private int mergeFrom(int first, KeySorter order) {
        joined.clear();
        int place = first - 1;
        do {
            int row = order.rowAt(++place);
            joined.raw(states.buffer(), stateStarts[row], stateStarts[row + 1] - stateStarts[row]);
        } while (order.hasKeyOfNext(place));
        Entries.reduce(joined.buffer(), 0, joined.size(), states);
        return place;
    }

    private SortedRun gather(int count, int runBytes) {
        SortedRunWriter rows = new SortedRunWriter(count, runBytes);
        for (int part = 0; part < 4 * count; part += 4) {
            rows.startKey().raw(keys.buffer(), parts[part], parts[part + 1]);
            rows.startState().raw(states.buffer(), parts[part + 2], parts[part + 3]);
        }
        return rows.toRun((long) keyStarts[size] + stateStarts[size]);
    }
}
