package tideline.clock;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A map's clocks, to be taken out one writer at a time. A question about one closed clock needs only its writer's, and
 * making a queue for each of thousands of writers would cost twenty times the comparison that asked it.
 */
final class ClocksByWriter {
    private static final int NONE = -1;

    private final Lineage lineage;
    private final ClockMap map;

    // Chains of places in the map: the first for each writer's number, and the next for each place.
    private final int[] first;
    private final int[] next;

    /** @param unknown is given the clocks that the lineage lacks, which are left out */
    ClocksByWriter(Lineage lineage, ClockMap map, LongConsumer unknown) {
        this.lineage = lineage;
        this.map = map;
        int[] writers = lineage.writerNumbersOf(map);
        first = new int[Arrays.stream(writers).max().orElse(NONE) + 1];
        Arrays.fill(first, NONE);
        next = new int[map.size()];
        for (int place = map.size() - 1; place >= 0; place--) {
            if (writers[place] < 0) {
                unknown.accept(map.clock(place));
            } else {
                next[place] = first[writers[place]];
                first[writers[place]] = place;
            }
        }
    }

    /** Gives nothing the second time. */
    void take(String writer, LongConsumer each) {
        int number = lineage.numberOf(writer);
        if (number >= 0 && number < first.length) {
            forEachFrom(first[number], each);
            first[number] = NONE;
        }
    }

    void forEachLeft(LongConsumer each) {
        for (int place : first) {
            forEachFrom(place, each);
        }
    }

    private void forEachFrom(int start, LongConsumer each) {
        for (int place = start; place != NONE; place = next[place]) {
            each.accept(map.clock(place));
        }
    }
}
