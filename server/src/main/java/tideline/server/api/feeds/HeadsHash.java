package tideline.server.api.feeds;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;

/** A map and its hash, which move together. Unlike {@link ClockMap#advance}, that is cheap enough for every write. */
final class HeadsHash {
    private long[] clocks;
    private long[] ticks;
    private int size;
    private long hash;

    HeadsHash(ClockMap map) {
        clocks = new long[map.size() + 1];
        ticks = new long[clocks.length];
        map.heads().forEach(head -> set(head.clock(), head.tick()));
    }

    long hash() {
        return hash;
    }

    boolean isHead(Tag tag) {
        int index = indexOf(tag.clock());
        return index >= 0 && ticks[index] == tag.tick();
    }

    ClockMap map() {
        return ClockMap.of(IntStream.range(0, size)
                .mapToObj(i -> new Tag(clocks[i], ticks[i]))
                .toList());
    }

    void add(TickRanges ranges) {
        ranges.lastTags().forEach(last -> set(last.clock(), last.tick()));
        ranges.openings().forEach(this::dropParents);
    }

    /** @param openings those of the block that has this write */
    void add(long clock, long tick, List<Clock> openings) {
        set(clock, tick);
        if (tick == 1) {
            openings.stream().filter(opening -> opening.id() == clock).forEach(this::dropParents);
        }
    }

    /** The finaliser of SplitMix64. */
    static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    private void set(long clock, long tick) {
        int index = indexOf(clock);
        if (index >= 0) {
            hash -= hashOf(index);
        } else {
            index = -index - 1;
            if (size == clocks.length) {
                clocks = Arrays.copyOf(clocks, size + size / 4 + 1);
                ticks = Arrays.copyOf(ticks, clocks.length);
            }
            moveTail(index, index + 1);
            clocks[index] = clock;
        }
        ticks[index] = tick;
        hash += hashOf(index);
    }

    private void dropParents(Clock opening) {
        for (Tag parent : opening.parents()) {
            if (isHead(parent)) {
                int index = indexOf(parent.clock());
                hash -= hashOf(index);
                moveTail(index + 1, index);
            }
        }
    }

    private void moveTail(int from, int to) {
        System.arraycopy(clocks, from, clocks, to, size - from);
        System.arraycopy(ticks, from, ticks, to, size - from);
        size += to - from;
    }

    private int indexOf(long clock) {
        return Arrays.binarySearch(clocks, 0, size, clock);
    }

    private long hashOf(int index) {
        return mix(mix(clocks[index]) + ticks[index]);
    }
}
