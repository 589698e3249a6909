package tideline.record.merge;

import java.util.Comparator;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.LongTable;
import tideline.clock.Tag;
import tideline.record.block.Longs;

/**
 * Gives each clock of a page a small number. The heads of the snapshot's map come first, busiest first. Both ends have
 * those already, so a page lists only the others.
 */
final class PageClocks {
    private final long[] headTicks;
    private final Longs ids;
    private final LongTable numbersFromOne;

    PageClocks(ClockMap map) {
        headTicks = new long[map.size()];
        ids = new Longs(map.size());
        numbersFromOne = new LongTable(map.size());
        map.heads().stream()
                .sorted(Comparator.comparingLong(Tag::tick).reversed())
                .forEach(head -> headTicks[numberOf(head.clock())] = head.tick());
    }

    static PageClocks readFrom(ByteReader in, ClockMap map) {
        PageClocks clocks = new PageClocks(map);
        in.list(ByteReader::fixedLong).forEach(clocks::numberOf);
        return clocks;
    }

    void writeTo(ByteWriter out) {
        out.varLong(size() - headTicks.length);
        for (int number = headTicks.length; number < size(); number++) {
            out.fixedLong(id(number));
        }
    }

    int size() {
        return ids.size();
    }

    int numberOf(long id) {
        long known = numbersFromOne.get(id);
        if (known > 0) {
            return (int) known - 1;
        }
        ids.add(id);
        numbersFromOne.raise(id, size());
        return size() - 1;
    }

    long id(int number) {
        return ids.get(number);
    }

    /** Counts a head's ticks back from its last, since a trimmed snapshot has only the late ones. Its own inverse. */
    long mirror(int number, long tick) {
        return number < headTicks.length ? headTicks[number] - tick : tick;
    }
}
