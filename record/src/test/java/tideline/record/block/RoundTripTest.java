package tideline.record.block;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.record.Write;

class RoundTripTest {
    @Property(tries = 600)
    void writesComeBackExactly(@ForAll long seed, @ForAll @IntRange(max = 3_000) int count) {
        RandomWrites source = new RandomWrites(seed);
        List<Write> writes = source.next(count);
        assertHold(writes, Blocks.encode(writes, source.lineage), source.lineage);
    }

    @Property(tries = 150)
    void joiningKeepsEveryWriteInOrder(@ForAll long seed, @ForAll @IntRange(min = 1, max = 1_000) int count) {
        RandomWrites source = new RandomWrites(seed);
        List<Write> writes = source.next(count);
        List<Block> joined = Blocks.join(smallBlocks(writes, source.lineage, seed));
        assertEquals(1, joined.size());
        assertHold(writes, joined, source.lineage);
    }

    @Property(tries = 150)
    void filteringLeavesExactlyWhatIsNotHeld(@ForAll long seed, @ForAll @IntRange(min = 1, max = 1_000) int count) {
        RandomWrites source = new RandomWrites(seed);
        List<Write> writes = source.next(count);
        Random random = new Random(seed);
        CausalContext held = new CausalContext(source.lineage, ClockMap.EMPTY);
        random.ints(random.nextInt(20), 0, count)
                .forEach(i -> held.add(writes.get(i).tag()));
        List<Write> missing =
                writes.stream().filter(write -> !held.covers(write.tag())).toList();
        assertHold(missing, Blocks.without(smallBlocks(writes, source.lineage, seed), held), source.lineage);
    }

    private static List<Block> smallBlocks(List<Write> writes, Lineage lineage, long seed) {
        Random random = new Random(seed);
        List<Block> blocks = new ArrayList<>();
        for (int from = 0, to; from < writes.size(); from = to) {
            to = Math.min(writes.size(), from + random.nextInt(1, 100));
            blocks.addAll(Blocks.encode(writes.subList(from, to), lineage));
        }
        return blocks;
    }

    /** Reads the blocks as a peer would, from their bytes alone. */
    static void assertHold(List<Write> expected, List<Block> blocks, Lineage lineage) {
        List<Write> found = new ArrayList<>();
        for (Block sent : blocks) {
            Block block = Block.parse(sent.bytes());
            block.verify();
            List<Write> writes = block.writes();
            TickRanges ranges = TickRanges.of(writes.stream().map(Write::tag).toList(), lineage::require);
            assertEquals(ranges, block.ranges());
            assertEquals(ranges, sent.ranges());
            assertEquals(writes.stream().mapToLong(Write::stamp).max().orElseThrow(), block.highestStamp());
            found.addAll(writes);
        }
        assertIterableEquals(expected, found);
    }
}
