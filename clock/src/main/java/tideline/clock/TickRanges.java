package tideline.clock;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;

/**
 * Which writes a stretch of log holds: for each clock, in ascending order of id, an unbroken range of ticks.
 *
 * <p>Immutable. It also carries the {@link Clock} of every clock whose first tick it holds, so that lineage travels
 * with the writes that need it.
 */
public final class TickRanges {
    private final long[] clocks;
    private final long[] firstTicks;
    private final long[] lastTicks;
    private final List<Clock> openings;

    /**
     * Takes ownership of the arrays. Both ends of a range are inclusive.
     *
     * @param openings parents before children
     * @throws MalformedException if the parts do not fit together
     */
    public TickRanges(long[] clocks, long[] firstTicks, long[] lastTicks, List<Clock> openings) {
        this.clocks = clocks;
        this.firstTicks = firstTicks;
        this.lastTicks = lastTicks;
        this.openings = List.copyOf(openings);
        int opened = 0;
        for (int i = 0; i < clocks.length; i++) {
            MalformedException.unless(i == 0 || clocks[i - 1] < clocks[i], "clocks are out of order");
            MalformedException.unless(0 < firstTicks[i] && firstTicks[i] <= lastTicks[i], "empty range of ticks");
            opened += firstTicks[i] == 1 ? 1 : 0;
        }
        MalformedException.unless(opened == openings.size() && opensEachOnce(), "openings do not match first ticks");
    }

    /** The spans of tags given in log order. */
    public static TickRanges of(List<Tag> tags, LongFunction<Clock> openingOf) {
        LongTable firsts = new LongTable(Math.min(tags.size(), 4096));
        LongTable lasts = new LongTable(Math.min(tags.size(), 4096));
        List<Long> seen = new ArrayList<>();
        List<Clock> openings = new ArrayList<>();
        for (Tag tag : tags) {
            long before = lasts.raise(tag.clock(), tag.tick());
            if (before == 0) {
                firsts.raise(tag.clock(), tag.tick());
                seen.add(tag.clock());
            }
            MalformedException.unless(before == 0 || before == tag.tick() - 1, "ticks are not consecutive");
            if (tag.tick() == 1) {
                openings.add(openingOf.apply(tag.clock()));
            }
        }
        long[] clocks = seen.stream().mapToLong(Long::longValue).sorted().toArray();
        return new TickRanges(
                clocks,
                Arrays.stream(clocks).map(firsts::get).toArray(),
                Arrays.stream(clocks).map(lasts::get).toArray(),
                openings);
    }

    /** The same writes, with other definitions of the clocks that they open. */
    public TickRanges withOpenings(List<Clock> others) {
        return new TickRanges(clocks, firstTicks, lastTicks, others);
    }

    /** Those of the writes that are not held, which may be none. */
    public TickRanges after(CausalContext held) {
        long[] firsts = new long[size()];
        Arrays.setAll(firsts, i -> Math.max(firstTicks[i], held.tickOf(clocks[i]) + 1));
        if (Arrays.equals(firsts, firstTicks)) {
            return this;
        }
        int[] kept = IntStream.range(0, size())
                .filter(i -> firsts[i] <= lastTicks[i])
                .toArray();
        return new TickRanges(
                Arrays.stream(kept).mapToLong(i -> clocks[i]).toArray(),
                Arrays.stream(kept).mapToLong(i -> firsts[i]).toArray(),
                Arrays.stream(kept).mapToLong(i -> lastTicks[i]).toArray(),
                openings.stream()
                        .filter(opening -> firsts[indexOf(opening.id())] == 1)
                        .toList());
    }

    /** These writes and those of a later stretch of log. Null if that skips or repeats a tick. */
    public @Nullable TickRanges followedBy(TickRanges next) {
        int most = size() + next.size();
        long[] allClocks = new long[most];
        long[] firsts = new long[most];
        long[] lasts = new long[most];
        int count = 0;
        for (int i = 0, j = 0; i < size() || j < next.size(); count++) {
            int order = i == size() ? 1 : j == next.size() ? -1 : Long.compare(clocks[i], next.clocks[j]);
            if (order == 0 && lastTicks[i] + 1 != next.firstTicks[j]) {
                return null;
            }
            allClocks[count] = order <= 0 ? clocks[i] : next.clocks[j];
            firsts[count] = order <= 0 ? firstTicks[i] : next.firstTicks[j];
            lasts[count] = order < 0 ? lastTicks[i] : next.lastTicks[j];
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
        }
        return new TickRanges(
                Arrays.copyOf(allClocks, count),
                Arrays.copyOf(firsts, count),
                Arrays.copyOf(lasts, count),
                Stream.concat(openings.stream(), next.openings.stream()).toList());
    }

    public int size() {
        return clocks.length;
    }

    public long clock(int index) {
        return clocks[index];
    }

    public long firstTick(int index) {
        return firstTicks[index];
    }

    public long lastTick(int index) {
        return lastTicks[index];
    }

    public List<Tag> lastTags() {
        Tag[] tags = new Tag[size()];
        Arrays.setAll(tags, i -> new Tag(clocks[i], lastTicks[i]));
        return Arrays.asList(tags);
    }

    /** The last tick of each clock. As a map, it also stands for all the ticks before those. */
    public ClockMap ends() {
        return ClockMap.ofSorted(clocks, lastTicks);
    }

    /** Negative if the clock has no writes here. */
    public int indexOf(long clock) {
        return Arrays.binarySearch(clocks, clock);
    }

    public List<Clock> openings() {
        return openings;
    }

    public long writeCount() {
        long count = 0;
        for (int i = 0; i < clocks.length; i++) {
            count += lastTicks[i] - firstTicks[i] + 1;
        }
        return count;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TickRanges ranges
                && Arrays.equals(clocks, ranges.clocks)
                && Arrays.equals(firstTicks, ranges.firstTicks)
                && Arrays.equals(lastTicks, ranges.lastTicks)
                && openings.equals(ranges.openings);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(lastTicks);
    }

    @Override
    public String toString() {
        return IntStream.range(0, size())
                .mapToObj(i -> new Tag(clocks[i], firstTicks[i]) + ".." + lastTicks[i])
                .toList()
                .toString();
    }

    private boolean opensEachOnce() {
        LongTable seen = new LongTable(openings.size());
        for (Clock opening : openings) {
            int index = indexOf(opening.id());
            if (index < 0 || firstTicks[index] != 1 || seen.raise(opening.id(), 1) != 0) {
                return false;
            }
        }
        return true;
    }
}
