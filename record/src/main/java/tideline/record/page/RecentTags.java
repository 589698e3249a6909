package tideline.record.page;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * The tags that a page has mentioned lately, from which both of its ends predict the next. A writer tends to work
 * through neighbouring records, so its clock recurs from row to row, a little further on each time. And within a row,
 * the write that removed one value is mostly the one that set the next.
 */
final class RecentTags {
    static final int RECENT_CLOCKS = 16;

    /** A clock that is met once is no rival to those that have been met twice. */
    private static final int NEWCOMERS_PLACE = 4;

    /** The latest first. At the start all are clock 0, at tick 0. */
    private final int[] recentClocks = new int[RECENT_CLOCKS];

    private long[] lastTicks = new long[1];
    private long[] lastStamps = new long[1];

    /** The row's tags. */
    private final LongArrayList clocks = new LongArrayList();

    private final LongArrayList ticks = new LongArrayList();

    /** Where each clock's last tag lies in its row, which may be an earlier one. */
    private int[] lastPlaces = new int[1];

    void startRow() {
        clocks.clear();
        ticks.clear();
    }

    int tagsOfRow() {
        return clocks.size();
    }

    /** How many other tags the row has mentioned since this one, or -1. Only a clock's last tag is found. */
    int backTo(int clock, long tick) {
        int back = clock < lastPlaces.length ? tagsOfRow() - 1 - lastPlaces[clock] : -1;
        return back >= 0 && clockBack(back) == clock && tickBack(back) == tick ? back : -1;
    }

    int clockBack(int back) {
        return (int) clocks.getLong(clocks.size() - 1 - back);
    }

    long tickBack(int back) {
        return ticks.getLong(ticks.size() - 1 - back);
    }

    /** Among the recent clocks, or -1. */
    int placeOf(int clock) {
        for (int place = 0; place < RECENT_CLOCKS; place++) {
            if (recentClocks[place] == clock) {
                return place;
            }
        }
        return -1;
    }

    int clockAt(int place) {
        return recentClocks[place];
    }

    long lastTick(int clock) {
        return lastTicks[clock];
    }

    /** 0 if it has had no version yet. */
    long lastStamp(int clock) {
        return lastStamps[clock];
    }

    /** @param place where the clock was said to be among the recent ones, or negative */
    void note(int place, int clock, long tick) {
        int to = place < 0 ? NEWCOMERS_PLACE : 0;
        for (int at = place < 0 ? RECENT_CLOCKS - 1 : place; at > to; at--) {
            recentClocks[at] = recentClocks[at - 1];
        }
        recentClocks[to] = clock;
        if (clock >= lastTicks.length) {
            lastTicks = Arrays.copyOf(lastTicks, 2 * clock);
            lastStamps = Arrays.copyOf(lastStamps, 2 * clock);
            lastPlaces = Arrays.copyOf(lastPlaces, 2 * clock);
        }
        lastTicks[clock] = tick;
        noteInRow(clock, tick);
    }

    void noteInRow(int clock, long tick) {
        lastPlaces[clock] = clocks.size();
        clocks.addLong(clock);
        ticks.addLong(tick);
    }

    void noteStamp(int clock, long stamp) {
        lastStamps[clock] = stamp;
    }
}
