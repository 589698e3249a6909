package tideline.record.block;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

class SparseBlockTest {
    private static final List<RangeSet> SCOPES = List.of(
            RangeSet.parse(List.of("d_2")),
            RangeSet.parse(List.of(
                    "assets/0..4", "assets/9", "assets/A000000000..A000000003", "assets/A00001..A0001", "d_2/é/")),
            RangeSet.parse(List.of("nothing")),
            RangeSet.ALL);

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSliceCoversEveryTickAndHasOnlyTheScopesRowsInOrder(int seed) {
        RangeSet scope = SCOPES.get(seed % SCOPES.size());
        List<Block> log = logOf(seed);
        List<Write> writes = writesOf(log);

        List<Block> slices = slice(log, scope);

        assertEquals(1, slices.size());
        Block slice = Block.parse(slices.getFirst().bytes());
        assertTrue(slice.isSparse());
        assertEquals(writes.size(), slice.writeCount());
        assertEquals(
                ClockMap.of(writes.stream().map(Write::tag).toList()),
                slice.ranges().ends());
        assertEquals(writes.stream().mapToLong(Write::stamp).max().orElseThrow(), slice.highestStamp());
        assertEquals(
                writes.stream().filter(write -> scope.contains(write.key())).toList(), slice.writes());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theTouchedPartsOfASplitGiveTheSameSliceAsTheLog(int seed) {
        RangeSet scope = SCOPES.get(seed % SCOPES.size());
        List<Block> log = logOf(seed);
        KeySplit split = touchedBy(scope, KeySplit.of(log, 1 + seed % 7 * 10));
        TickRanges all = split.outline().ranges();
        TickRanges rest =
                all.after(CausalContext.ofTicks(log.getFirst().ranges().ends()));

        assertEquals(slice(log, scope), Excerpt.pack(List.of(split.excerpt(RowFilter.of(scope), all))));
        assertEquals(
                writesOf(slice(log.subList(1, log.size()), scope)),
                writesOf(Excerpt.pack(List.of(split.excerpt(RowFilter.of(scope), rest)))));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void storedPartsMakeASliceWithAllTheirRowsInLogOrder(int seed) {
        RangeSet scope = SCOPES.get(seed % SCOPES.size());
        List<Block> log = logOf(seed);
        KeySplit split = touchedBy(scope, KeySplit.of(log, 1 + seed % 7 * 10));

        Block stored = Block.parse(new HeaderCoder().restore(new HeaderCoder().abridge(split.asBlock())));

        assertTrue(stored.isSplit());
        assertEquals(split.outline().ranges(), stored.ranges());
        List<Write> rows = stored.writes();
        assertEquals(writesOf(log).stream().filter(rows::contains).toList(), rows);
        assertEquals(
                writesOf(slice(log, scope)),
                rows.stream().filter(write -> scope.contains(write.key())).toList());
        CausalContext held = CausalContext.ofTicks(log.getFirst().ranges().ends());
        assertEquals(
                rows.stream().filter(write -> !held.covers(write.tag())).toList(),
                writesOf(Blocks.without(List.of(stored), held)));
    }

    @Test
    void partsThatOnlyDecodingCouldVouchForMakeNoSlice() {
        List<Field> fields = IntStream.range(0, 1 << 15)
                .mapToObj(name -> Field.of("%05d".formatted(name), "1"))
                .toList();
        var tag = new Tag(7, 2);
        for (Write write : List.of(
                new Write(tag, 1, Op.PUT, Merge.KEEP, new Key(Key.USERS, "id"), List.of(), List.of()),
                new Write(tag, 1, Op.PUT, Merge.KEEP, new Key("c", "id"), fields, List.of()),
                put(7, 2, '"' + "x".repeat(4 << 20) + '"'))) {
            assertNull(
                    KeySplit.of(Blocks.encode(List.of(write), new Lineage()), 4).asBlock());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a-prefix-that-all-ids-share/"})
    void aScopeTouchesLittleMoreOfASplitThanItHolds(String prefix) {
        var lineage = new Lineage();
        Clock clock = new Clock(Clock.idFor("depot", 1), "depot", List.of());
        lineage.add(clock);
        var random = new Random(1);
        List<Write> writes = IntStream.rangeClosed(1, 16_000)
                .mapToObj(tick -> new Write(
                        new Tag(clock.id(), tick),
                        tick,
                        Op.PUT,
                        Merge.LATEST,
                        new Key(
                                tick % 1_000 == 0 ? "alerts" : "assets",
                                prefix + new UUID(random.nextLong(), random.nextLong())),
                        List.of(),
                        List.of()))
                .toList();
        RangeSet scope = RangeSet.parse(List.of("alerts", "assets/" + prefix + "c"));

        KeySplit split = touchedBy(scope, KeySplit.of(Blocks.encode(writes, lineage), 64));

        List<Write> held =
                writes.stream().filter(write -> scope.contains(write.key())).toList();
        Excerpt excerpt = split.excerpt(RowFilter.of(scope), split.outline().ranges());
        assertEquals(held, writesOf(Excerpt.pack(List.of(excerpt))));
        assertTrue(split.parts().stream().mapToInt(KeySplit.Part::rows).sum() < 1.6 * held.size());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsHeldIsCutFromASliceAndTheRestStaysSparse(int seed) {
        RangeSet scope = SCOPES.get(seed % SCOPES.size());
        List<Block> log = logOf(seed);
        CausalContext held = CausalContext.ofTicks(log.getFirst().ranges().ends());

        List<Block> rest = Blocks.without(slice(log, scope), held);

        assertEquals(
                slice(log.subList(1, log.size()), scope).getFirst().ranges(),
                rest.getFirst().ranges());
        assertEquals(writesOf(slice(log.subList(1, log.size()), scope)), writesOf(rest));
        assertTrue(rest.getFirst().isSparse());
        log.forEach(block -> held.add(block.ranges()));
        assertEquals(List.of(), Blocks.without(rest, held));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void abridgedSlicesAreRestoredByteForByte(int seed) {
        var sender = new HeaderCoder();
        var receiver = new HeaderCoder();
        List<Block> log = logOf(seed);
        for (int i = 0; i < log.size(); i++) {
            Block sent = i % 3 == 1
                    ? log.get(i)
                    : slice(List.of(log.get(i)), SCOPES.get(1)).getFirst();
            assertArrayEquals(sent.bytes(), receiver.restore(sender.abridge(sent)));
        }
    }

    @Test
    void theFilterAgreesWithTheRangesWhereverAnIdAndABoundDiffer() {
        var random = new Random(1);
        Supplier<String> ids = () -> "aaaaaaa".substring(random.nextInt(8))
                + random.ints(random.nextInt(1, 4), 0, 4)
                        .mapToObj(List.of("\0", "a", "b", "é")::get)
                        .collect(Collectors.joining());
        for (int round = 0; round < 200; round++) {
            RangeSet ranges = RangeSet.of(Stream.generate(() -> RecordRange.ofPrefix("c", ids.get()))
                    .limit(round % 9)
                    .toList());
            List<Write> writes = IntStream.range(2, 200)
                    .mapToObj(tick -> new Write(
                            new Tag(7, tick), 1, Op.DELETE, Merge.KEEP, new Key("c", ids.get()), List.of(), List.of()))
                    .toList();
            assertEquals(
                    writes.stream()
                            .filter(write -> ranges.contains(write.key()))
                            .toList(),
                    writesOf(slice(Blocks.encode(writes, new Lineage()), ranges)));
        }
    }

    @Test
    void aWriterTakesUnderTwoBytesOfEachSliceAfterTheFirst() {
        var lineage = new Lineage();
        long[] clocks = new Random(1).longs(2_000).toArray();
        Arrays.stream(clocks).forEach(clock -> lineage.add(new Clock(clock, "w" + clock, List.of())));
        var coder = new HeaderCoder();
        List<Integer> sizes = new ArrayList<>();
        for (long tick : List.of(5L, 6L)) {
            List<Write> writes = Arrays.stream(clocks)
                    .mapToObj(clock -> put(clock, tick, "1"))
                    .toList();
            sizes.add(coder.abridge(
                            slice(Blocks.encode(writes, lineage), SCOPES.get(2)).getFirst())
                    .length);
        }
        assertTrue(sizes.getFirst() > 6 * clocks.length && sizes.getLast() < 2 * clocks.length, sizes.toString());
    }

    @Test
    void aSliceIsNeverJoinedAndIsRefusedWhereWholeBlocksAreDue() {
        List<Block> log = logOf(2);
        Block sparse = slice(log.subList(2, 3), SCOPES.getFirst()).getFirst();
        List<Block> mixed = new ArrayList<>(log);
        mixed.set(2, sparse);

        List<Block> joined = Blocks.join(mixed);

        assertEquals(3, joined.size());
        assertEquals(sparse, joined.get(1));
        assertFalse(joined.getFirst().isSparse() || joined.getLast().isSparse());
        assertThrows(MalformedException.class, () -> Block.parseFromPeer(sparse.bytes()));
    }

    @Test
    void aSliceEndsAtAGapInAClocksTicksAndWhenItIsFull() {
        var lineage = new Lineage();
        String large = '"' + "x".repeat(7 << 19) + '"';
        List<Block> log = Stream.of(put(7, 2, "1"), put(7, 4, large), put(7, 5, large), put(7, 6, large))
                .flatMap(write -> Blocks.encode(List.of(write), lineage).stream())
                .toList();

        List<Block> slices = slice(log, RangeSet.ALL);

        assertEquals(List.of(1, 2, 1), slices.stream().map(Block::writeCount).toList());
        assertEquals(writesOf(log), writesOf(slices));
    }

    @Test
    void aDamagedSliceIsRefusedOrHasOnlyRowsWithinItsSpans() {
        var random = new Random(1);
        for (int seed = 0; seed < 80; seed++) {
            Block slice = seed < 40
                    ? slice(logOf(seed), SCOPES.get(seed % 3)).getFirst()
                    : KeySplit.of(logOf(seed - 40), 4).asBlock();
            byte[] sent = new HeaderCoder().abridge(slice);
            for (int attempt = 0; attempt < 100; attempt++) {
                byte[] damaged = Arrays.copyOf(sent, sent.length - Integer.BYTES);
                damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
                assertRefusedOrSound(new ByteWriter()
                        .raw(damaged, 0, damaged.length)
                        .fixedInt(Checksums.of(damaged, 0, damaged.length))
                        .toBytes());
            }
        }
    }

    private static void assertRefusedOrSound(byte[] sent) {
        Block block;
        List<Write> writes;
        try {
            block = Block.parse(new HeaderCoder().restore(sent));
            writes = block.writes();
        } catch (MalformedException refused) {
            return;
        }
        TickRanges ranges = block.ranges();
        for (Write write : writes) {
            int span = ranges.indexOf(write.tag().clock());
            assertTrue(
                    ranges.firstTick(span) <= write.tag().tick() && write.tag().tick() <= ranges.lastTick(span));
        }
        assertEquals(writes.size(), writes.stream().map(Write::tag).distinct().count());
    }

    @Test
    void aDecoderThatIsOutOfStepRefusesABlockUntilItIsToldTheBase() {
        List<Block> log = logOf(20);
        var sender = new HeaderCoder();
        sender.abridge(log.get(0));
        byte[] stale = HeaderCoder.restartFrom(sender.base());
        sender.abridge(log.get(1));
        byte[] base = HeaderCoder.restartFrom(sender.base());
        byte[] sent = sender.abridge(log.get(2));

        assertThrows(MalformedException.class, () -> new HeaderCoder().restore(List.of(stale, sent)));
        assertArrayEquals(
                log.get(2).bytes(),
                new HeaderCoder().restore(List.of(base, sent)).getFirst());
    }

    private static List<Block> logOf(int seed) {
        var writes = new RandomWrites(seed);
        return IntStream.range(0, 5)
                .mapToObj(_ -> Blocks.encode(writes.next(1 + 5 * seed), writes.lineage))
                .flatMap(List::stream)
                .toList();
    }

    private static List<Block> slice(List<Block> log, RangeSet scope) {
        return Excerpt.pack(log.stream()
                .map(block -> Objects.requireNonNull(Excerpt.of(
                        block.decoded(),
                        RowFilter.of(scope).rowsOf(block.decoded()),
                        block.ranges(),
                        block.highestStamp())))
                .toList());
    }

    private static KeySplit touchedBy(RangeSet scope, KeySplit split) {
        List<Integer> touched = IntStream.range(0, split.parts().size())
                .filter(i -> RowFilter.of(scope).touches(split.parts().get(i)))
                .boxed()
                .toList();
        return new KeySplit(
                split.outline(),
                touched.stream().map(split.parts()::get).toList(),
                touched.stream().map(split.bodies()::get).toList(),
                split.isPlain());
    }

    private static List<Write> writesOf(List<Block> blocks) {
        return blocks.stream()
                .flatMap(block -> Block.parse(block.bytes()).writes().stream())
                .toList();
    }

    private static Write put(long clock, long tick, String json) {
        return new Write(
                new Tag(clock, tick),
                1,
                Op.PUT,
                Merge.KEEP,
                new Key("c", "id"),
                List.of(Field.of("f", json)),
                List.of());
    }
}
