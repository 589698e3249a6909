package tideline.clock;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A table from clocks to ticks that starts as a {@link ClockMap}, where 0 stands for absent. It uses the map's own arrays,
 * so making one costs nothing however many writers there are. For one thread at a time.
 */
final class TickTable {
    /** Most tables are asked about a few clocks, which does not repay a directory. */
    private static final int SEARCHES_BEFORE_DIRECTORY = 32;

    private final long[] clocks;
    private long[] ticks;
    private boolean ownsTicks;
    private @Nullable LongTable others;

    /** Where the clocks with each value of the leading bits begin. Ids are random, so that leaves one or two to search. */
    private int @Nullable [] directory;

    private int searches;

    /** It changes neither array. */
    TickTable(long[] sortedClocks, long[] ticks) {
        this.clocks = sortedClocks;
        this.ticks = ticks;
    }

    long get(long clock) {
        int index = indexOf(clock);
        return index >= 0 ? ticks[index] : others == null ? 0 : others.get(clock);
    }

    /** Raises the clock's tick to at least this, and returns what it was. */
    long raise(long clock, long tick) {
        int index = indexOf(clock);
        if (index < 0) {
            others = others == null ? new LongTable(0) : others;
            return others.raise(clock, tick);
        }
        long old = ticks[index];
        if (tick > old) {
            ticks = ownsTicks ? ticks : ticks.clone();
            ownsTicks = true;
            ticks[index] = tick;
        }
        return old;
    }

    /** It may be handed to another thread. */
    TickTable copy() {
        var copy = new TickTable(clocks, ownsTicks ? ticks.clone() : ticks);
        copy.ownsTicks = ownsTicks;
        copy.others = others == null ? null : others.copy();
        copy.directory = directory;
        return copy;
    }

    private int indexOf(long clock) {
        if (directory == null) {
            if (clocks.length < SEARCHES_BEFORE_DIRECTORY || ++searches < SEARCHES_BEFORE_DIRECTORY) {
                return Arrays.binarySearch(clocks, clock);
            }
            directory = directoryOf(clocks);
        }
        int slot = slotOf(clock, directory.length - 1);
        return Arrays.binarySearch(clocks, directory[slot], directory[slot + 1], clock);
    }

    private static int[] directoryOf(long[] clocks) {
        int slots = 2 * clocks.length;
        int[] starts = new int[slots + 1];
        for (long clock : clocks) {
            starts[slotOf(clock, slots) + 1]++;
        }
        for (int slot = 0; slot < slots; slot++) {
            starts[slot + 1] += starts[slot];
        }
        return starts;
    }

    /** It never falls as the clock rises. */
    private static int slotOf(long clock, int slots) {
        return (int) Math.unsignedMultiplyHigh(clock - Long.MIN_VALUE, slots);
    }
}
