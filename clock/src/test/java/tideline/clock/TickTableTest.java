package tideline.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TickTableTest {
    /** The shift crowds the ids together, as a thief might. */
    @Property(tries = 200)
    void aTableAndItsCopyActLikeTwoHashMapsAndLeaveTheirMapAlone(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        int shift = random.nextInt(60);
        long[] clocks = LongStream.concat(
                        LongStream.of(Long.MIN_VALUE, 0, Long.MAX_VALUE),
                        random.longs(300).map(id -> id >> shift))
                .toArray();
        List<Tag> heads = LongStream.of(clocks)
                .filter(_ -> random.nextBoolean())
                .mapToObj(clock -> new Tag(clock, random.nextLong(1, 9)))
                .toList();
        ClockMap map = ClockMap.of(heads);
        TickTable table = map.toTable();
        Map<Long, Long> expected = new HashMap<>();
        heads.forEach(head -> expected.merge(head.clock(), head.tick(), Math::max));

        exercise(table, expected, clocks, random, random.nextInt(60));
        exercise(table.copy(), new HashMap<>(expected), clocks, random, 500);
        exercise(table, expected, clocks, random, 500);

        assertEquals(ClockMap.of(heads), map);
    }

    private static void exercise(
            TickTable table, Map<Long, Long> expected, long[] clocks, SplittableRandom random, int steps) {
        for (int i = 0; i < steps; i++) {
            long clock = clocks[random.nextInt(clocks.length)];
            long tick = random.nextLong(1, 20);
            assertEquals(expected.getOrDefault(clock, 0L), table.raise(clock, tick));
            assertEquals(expected.merge(clock, tick, Math::max), table.get(clock));
        }
    }
}
