package tideline.record.block;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;

class TrimmedBlockTest {
    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTrimmedBlockIsInEveryWayTheBlockOfTheMissingWrites(int seed) {
        var random = new RandomWrites(seed);
        Block whole = Blocks.encode(random.next(200 + 5 * seed), random.lineage).getFirst();
        CausalContext held = heldAmong(whole.writes(), new Random(seed));
        Block repacked = Blocks.without(List.of(whole), held).getFirst();

        Block trimmed = Blocks.trim(whole, held).getFirst();

        assertTrue(trimmed.isTrimmed());
        for (Block block : List.of(trimmed, Block.parse(trimmed.bytes()))) {
            assertEquals(repacked.writes(), block.writes());
            assertEquals(repacked.header(), block.header());
            assertEquals(repacked.lastReplaced(), block.lastReplaced());
            assertEquals(List.of(repacked), Blocks.untrimmed(List.of(block)));
        }
    }

    @Test
    void aPeerMayNotSendOne() {
        Block trimmed = Blocks.trim(blockWithFirstValue("1"), holding(1)).getFirst();

        assertThrows(MalformedException.class, () -> Block.parseFromPeer(trimmed.bytes()));
    }

    @Test
    void aBlockIsPackedAgainIfManyOfItsWritesOrBytesAreHeldOrItIsTrimmedAlready() {
        Block small = blockWithFirstValue("1");
        Block large = blockWithFirstValue('"' + "x".repeat(100_000) + '"');
        Block trimmed = Blocks.trim(small, holding(1)).getFirst();

        assertFalse(Blocks.trim(small, holding(50)).getFirst().isTrimmed());
        assertFalse(Blocks.trim(large, holding(1)).getFirst().isTrimmed());
        assertEquals(Blocks.without(List.of(small), holding(2)), Blocks.trim(trimmed, holding(2)));
    }

    /** The first of one writer's, wherever they lie, and the first few of all. */
    private static CausalContext heldAmong(List<Write> writes, Random random) {
        long clock = writes.get(random.nextInt(writes.size())).tag().clock();
        Stream<Write> ofOne =
                writes.stream().filter(write -> write.tag().clock() == clock).limit(5);
        return CausalContext.ofTicks(
                ClockMap.of(Stream.concat(ofOne, writes.stream().limit(random.nextInt(3)))
                        .map(Write::tag)
                        .toList()));
    }

    private static CausalContext holding(long tick) {
        return CausalContext.ofTicks(ClockMap.of(List.of(new Tag(7, 1 + tick))));
    }

    private static Block blockWithFirstValue(String json) {
        List<Write> writes = IntStream.range(0, 100)
                .mapToObj(i -> new Write(
                        new Tag(7, 2 + i),
                        1,
                        Op.PUT,
                        Merge.KEEP,
                        new Key("c", "id"),
                        List.of(Field.of("f", i == 0 ? json : "1")),
                        List.of()))
                .toList();
        return Blocks.encode(writes, new Lineage()).getFirst();
    }
}
