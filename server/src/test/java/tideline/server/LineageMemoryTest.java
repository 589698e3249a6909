package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;

class LineageMemoryTest {
    private static final int WRITERS = 2_400;
    private static final int DAYS = 365;

    @Test
    void aYearsLineageLiesOffTheHeapAndInNoFile() {
        var memory = new LineagePages();
        List<LongBuffer> pages = new ArrayList<>();
        Lineage lineage = new Lineage(longs -> {
            pages.add(memory.apply(longs));
            return pages.getLast();
        });
        Random random = new Random();
        Tag[] heads = new Tag[WRITERS];
        for (int clock = 0; clock < DAYS * WRITERS; clock++) {
            int writer = clock % WRITERS;
            Clock next =
                    new Clock(random.nextLong(), "w" + writer, clock < WRITERS ? List.of() : List.of(heads[writer]));
            lineage.add(next);
            heads[writer] = new Tag(next.id(), 10);
        }

        long heapBytes = pages.stream()
                .filter(page -> !page.isDirect())
                .mapToLong(page -> 8L * page.capacity())
                .sum();
        assertEquals(1 << 20, heapBytes);
        assertTrue(pages.stream().noneMatch(page -> MemorySegment.ofBuffer(page).isMapped()));
        ClockMap map = ClockMap.of(List.of(heads));
        List<Clock> all = new CausalContext(lineage, ClockMap.EMPTY).clocksMissing(map);
        assertEquals(DAYS * WRITERS, all.size());
        assertEquals("w7", all.get(7 + 100 * WRITERS).writer());
        assertTrue(new CausalContext(lineage, map).covers(new Tag(all.getFirst().id(), 10)));
    }
}
