package tideline.record.page;

import java.util.Comparator;
import java.util.List;
import tideline.clock.ClockMap;
import tideline.clock.LongTable;
import tideline.clock.Tag;

/** The heads of a snapshot's map, numbered busiest first. Both ends have them, so no page lists them. Immutable. */
public final class NumberedHeads {
    final long[] clocks;
    final long[] ticks;
    private final LongTable numbersFromOne;

    public NumberedHeads(ClockMap map) {
        List<Tag> sorted = map.heads().stream()
                .sorted(Comparator.comparingLong(Tag::tick).reversed())
                .toList();
        clocks = sorted.stream().mapToLong(Tag::clock).toArray();
        ticks = sorted.stream().mapToLong(Tag::tick).toArray();
        numbersFromOne = new LongTable(clocks.length);
        for (int number = 0; number < clocks.length; number++) {
            numbersFromOne.raise(clocks[number], number + 1);
        }
    }

    /** -1 for a clock that is no head. */
    int numberOf(long clock) {
        return (int) numbersFromOne.get(clock) - 1;
    }
}
