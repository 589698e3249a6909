package tideline.record.block;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.block.RoundTripTest.assertHold;

import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

class BlocksTest {
    private static final long CLOCK = -7;
    private static final Key KEY = new Key("assets", "a");

    private final Lineage lineage = new Lineage();

    BlocksTest() {
        lineage.add(new Clock(CLOCK, "train", List.of()));
    }

    @Test
    void manyWritesAreSplitIntoFullBlocks() {
        List<Block> blocks = assertSurvive(Block.MAX_WRITES + 1, i -> List.of(Field.of("n", "" + i)));
        assertEquals(
                List.of(Block.MAX_WRITES, 1),
                blocks.stream().map(Block::writeCount).toList());
    }

    @Test
    void largeBodiesMakeBlocksThatASlowLinkCanStillCarry() {
        List<Block> blocks = assertSurvive(10, i -> {
            byte[] noise = new byte[750_000];
            new Random(i).nextBytes(noise);
            return List.of(Field.of("text", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        });
        assertTrue(blocks.stream().allMatch(block -> block.bytes().length <= 3 << 20), blocks::toString);
    }

    @Test
    void bodiesThatPackWellMakeBlocksThatAreStillSmallDecoded() {
        List<Block> blocks = assertSurvive(10, i -> List.of(Field.of("text", '"' + (i + " ").repeat(500_000) + '"')));
        // A block closes once it has 6 MiB of text, which is with the seventh of these.
        for (List<Block> made : List.of(blocks, Blocks.join(blocks))) {
            assertEquals(List.of(7, 3), made.stream().map(Block::writeCount).toList());
            assertTrue(made.stream().allMatch(block -> block.rawBytes() < 7 << 20), made::toString);
        }
    }

    @Test
    void bodiesThatAreAllNamesFit() {
        assertSurvive(40, i -> List.of(Field.of(i + "€".repeat(340_000), "0")));
        assertSurvive(7, i -> names(i, 80_000).map(name -> Field.of(name, "0")).toList());
    }

    @Test
    void aBlockHasFewDistinctNamesSinceEachCostsItsReaderFarMoreThanItsBytes() {
        List<Block> blocks = assertSurvive(
                10, i -> names(i, 20_000).map(name -> Field.of(name, "0")).toList());
        for (List<Block> made : List.of(blocks, Blocks.join(blocks))) {
            assertEquals(
                    List.of(2, 2, 2, 2, 2), made.stream().map(Block::writeCount).toList());
        }
    }

    @Test
    void aWriteThatNoReaderWouldTakeIsNeverEncoded() {
        List<Replaced> vast = List.of(new Replaced(
                new Tag(1, 1), names(0, FieldNameLists.MAX_LISTED + 1).toList(), false));
        Write write = new Write(new Tag(CLOCK, 1), 1, Op.PUT, Merge.KEEP, KEY, List.of(), vast);
        assertThrows(MalformedException.class, () -> Blocks.encode(List.of(write), lineage));
    }

    @Test
    void aParentClockOpensBeforeItsChild() {
        Clock child = new Clock(CLOCK - 1, "train", List.of(new Tag(CLOCK, 1)));
        lineage.add(child);
        Write second = new Write(new Tag(child.id(), 1), 2, Op.DELETE, Merge.KEEP, KEY, List.of(), List.of());
        List<Block> parts = Stream.of(put(1, List.of()), second)
                .map(write -> Blocks.encode(List.of(write), lineage).getFirst())
                .toList();
        assertEquals(
                List.of(lineage.require(CLOCK), child),
                Block.parse(Blocks.join(parts).getFirst().bytes()).ranges().openings());
    }

    @Test
    void aHoleInAClocksTicksIsRefused() {
        List<Write> writes = List.of(put(1, List.of()), put(3, List.of()));
        assertThrows(MalformedException.class, () -> Blocks.encode(writes, lineage));
    }

    static Stream<Write> illegalWrites() {
        Tag tag = new Tag(CLOCK, 1);
        List<Field> one = List.of(Field.of("a", "1"));
        return Stream.of(
                put(1, List.of(Field.of("a", "01"))),
                put(1, List.of(Field.of("a", "[1,\n2]"))),
                put(1, List.of(Field.of("a", ""))),
                put(1, List.of(Field.tombstone("a"))),
                put(1, List.of(Field.of("\ud800", "1"))),
                put(1, List.of(Field.of("a", "1"), Field.of("a", "2"))),
                new Write(tag, -1, Op.PUT, Merge.KEEP, KEY, one, List.of()),
                new Write(tag, 1, Op.DELETE, Merge.KEEP, KEY, one, List.of()),
                new Write(tag, 1, Op.PUT, Merge.KEEP, new Key("Assets", "a"), one, List.of()),
                new Write(tag, 1, Op.PUT, Merge.KEEP, new Key("assets", ""), one, List.of()),
                new Write(tag, 1, Op.PUT, Merge.KEEP, new Key("assets", "\udc00"), one, List.of()),
                new Write(tag, 1, Op.PUT, Merge.KEEP, new Key("assets", "é".repeat(129)), one, List.of()),
                new Write(tag, 1, Op.PUT, Merge.KEEP, KEY, one, List.of(new Replaced(new Tag(1, 0), List.of(), true))));
    }

    @ParameterizedTest
    @MethodSource("illegalWrites")
    void whatPeersWouldRefuseIsNeverLogged(Write write) {
        assertThrows(MalformedException.class, () -> Blocks.encode(List.of(write), lineage));
    }

    private List<Block> assertSurvive(int count, IntFunction<List<Field>> fieldsOf) {
        List<Write> writes = IntStream.rangeClosed(1, count)
                .mapToObj(tick -> put(tick, fieldsOf.apply(tick)))
                .toList();
        List<Block> blocks = Blocks.encode(writes, lineage);
        assertHold(writes, blocks, lineage);
        assertHold(writes, Blocks.join(blocks), lineage);
        return blocks;
    }

    private static Stream<String> names(int prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + Integer.toString(i, 36));
    }

    private static Write put(long tick, List<Field> fields) {
        return new Write(new Tag(CLOCK, tick), tick, Op.PUT, Merge.KEEP, KEY, fields, List.of());
    }

    /** As when another thread has told the lineage of a clock between the counting and the cutting. */
    @Test
    void writesThatTurnOutToBeHeldMakeNoBlock() {
        List<Write> writes = LongStream.of(1, 2)
                .mapToObj(
                        tick -> new Write(new Tag(CLOCK, tick), tick, Op.PUT, Merge.LATEST, KEY, List.of(), List.of()))
                .toList();
        Block block = Blocks.encode(writes, lineage).getFirst();
        var held = new CausalContext(lineage, ClockMap.of(block.ranges().lastTags()));

        assertEquals(List.of(), Blocks.firstMissing(block, held, 1));
    }

    @Test
    void aRepackLeavesNoHoleThoughMoreWritesBecomeHeldWhileItCopies() {
        List<Write> writes = LongStream.rangeClosed(1, 6)
                .mapToObj(
                        tick -> new Write(new Tag(CLOCK, tick), tick, Op.PUT, Merge.LATEST, KEY, List.of(), List.of()))
                .toList();
        int[] questions = {0};

        List<Block> copied = Blocks.repack(Blocks.encode(writes, lineage), 5, _ -> ++questions[0] <= 2 ? 1 : 4);

        assertEquals(
                writes.subList(1, 6), Block.parse(copied.getFirst().bytes()).writes());
    }
}
