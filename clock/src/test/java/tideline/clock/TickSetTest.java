package tideline.clock;

import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

class TickSetTest {
    private static final int CLOCKS = 3;
    private static final int TICKS = 20;

    @Test
    void everyOperationAgreesWithAPlainSetOfTags() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            SortedSet<Tag> these = new TreeSet<>();
            SortedSet<Tag> those = new TreeSet<>();
            TickSet one = draw(random, these);
            TickSet other = draw(random, those);
            var head = new Tag(random.nextInt(CLOCKS), 1 + random.nextInt(TICKS));
            var held = new CausalContext(new Lineage(), ClockMap.of(List.of(head)));

            assertHas(these, one);
            assertHas(where(these, those::contains), one.within(other));
            assertHas(where(these, tag -> !those.contains(tag)), one.minus(other));
            assertHas(where(these, held::covers), one.within(held));
            assertHas(where(these, tag -> !held.covers(tag)), one.minus(held));
            assertEquals(these.contains(head), one.contains(head));
            assertEquals(one, TickSet.readFrom(new ByteReader(bytesOf(one)), Integer.MAX_VALUE));
        }
    }

    @Test
    void aSetWithMoreSpansThanTheReaderAllowsIsRefused() {
        var set = new TickSet();
        set.add(7, 1, 1);
        set.add(7, 3, 3);

        assertThrows(MalformedException.class, () -> TickSet.readFrom(new ByteReader(bytesOf(set)), 1));
    }

    /** Equal sets must have equal spans, however they were built. */
    private static void assertHas(SortedSet<Tag> expected, TickSet actual) {
        var rebuilt = new TickSet();
        expected.forEach(tag -> rebuilt.add(tag.clock(), tag.tick(), tag.tick()));
        List<Tag> tags = actual.spans().stream()
                .flatMap(span -> LongStream.rangeClosed(span.firstTick(), span.lastTick())
                        .mapToObj(tick -> new Tag(span.clock(), tick)))
                .toList();
        assertEquals(List.copyOf(expected), tags);
        assertEquals(rebuilt, actual);
        assertEquals(expected.size(), actual.writeCount());
    }

    private static TickSet draw(RandomGenerator random, SortedSet<Tag> model) {
        var set = new TickSet();
        for (int spans = random.nextInt(8); spans > 0; spans--) {
            long clock = random.nextInt(CLOCKS);
            long first = 1 + random.nextInt(TICKS);
            long last = first + random.nextInt(6) - 1;
            set.add(clock, first, last);
            LongStream.rangeClosed(first, last).forEach(tick -> model.add(new Tag(clock, tick)));
        }
        return set;
    }

    private static SortedSet<Tag> where(SortedSet<Tag> tags, Predicate<Tag> isKept) {
        return tags.stream().filter(isKept).collect(toCollection(TreeSet::new));
    }

    private static byte[] bytesOf(TickSet set) {
        var out = new ByteWriter();
        set.writeTo(out);
        return out.toBytes();
    }
}
