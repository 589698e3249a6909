package tideline.record.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Dictionary;
import tideline.record.block.RandomWrites;
import tideline.record.block.Row;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

class RunTest {
    private static final int SEEDS = 150;
    private static final Comparator<Write> ORDER = Comparator.comparing(Write::key, Key.ORDER)
            .thenComparingLong(Write::stamp)
            .thenComparing(Write::tag);

    private final Lineage lineage = new Lineage();
    private final List<Write> made = new ArrayList<>();

    @Test
    void aRunHasExactlyItsBlocksWritesWithAnyDictionary() {
        for (long seed = 0; seed < SEEDS; seed++) {
            List<DecodedBlock> blocks = next(new RandomWrites(seed), new Random(seed).nextInt(6_000));
            Dictionary foreign = Dictionary.EMPTY.renewedFor(next(new RandomWrites(seed + 1), 500));
            for (Dictionary dictionary : List.of(Dictionary.EMPTY, Dictionary.EMPTY.renewedFor(blocks), foreign)) {
                Run run = Runs.sort(ClockMap.EMPTY, blocks, dictionary);

                assertEquals(sorted(blocks), writesOf(sent(run, ClockMap.EMPTY)), "seed " + seed);
            }
        }
    }

    @Test
    void consecutiveRunsJoinIntoOneWithAllTheirWrites() {
        for (long seed = 0; seed < SEEDS; seed++) {
            var writes = new RandomWrites(seed);
            List<DecodedBlock> all = new ArrayList<>();
            List<Run> runs = new ArrayList<>();
            ClockMap map = ClockMap.EMPTY;
            for (int count : new int[] {2_000, 0, 1, 700}) {
                List<DecodedBlock> blocks = next(writes, count);
                runs.add(sent(Runs.sort(map, blocks, Dictionary.EMPTY.renewedFor(blocks)), map));
                map = runs.getLast().head().stretch().end();
                all.addAll(blocks);
            }

            Run joined = Runs.join(runs, runs.getFirst().dictionary());

            assertEquals(sorted(all), writesOf(sent(joined, ClockMap.EMPTY)), "seed " + seed);
            assertEquals(
                    ClockMap.of(sorted(all).stream().map(Write::tag).toList()),
                    joined.head().stretch().end());
            assertThrows(
                    MalformedException.class,
                    () -> Runs.join(List.of(runs.getFirst(), runs.getLast()), Dictionary.EMPTY));
        }
    }

    @Test
    void aSliceHasExactlyTheWritesOfItsScopeAndNamesNoOtherKey() {
        for (long seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            List<DecodedBlock> blocks = next(new RandomWrites(seed), 6_000);
            List<Write> all = sorted(blocks);
            Run run = Runs.sort(ClockMap.EMPTY, blocks, Dictionary.EMPTY.renewedFor(blocks));
            RangeSet scope = RangeSet.of(random.ints(random.nextInt(4), 0, all.size())
                    .mapToObj(i -> all.get(i).key())
                    .map(key -> RecordRange.ofPrefix(key.collection(), prefixOf(key.id(), random.nextInt(10))))
                    .toList());

            Run slice = sent(run.slice(scope, seed % 2 == 0 ? run.dictionary() : Dictionary.EMPTY), ClockMap.EMPTY);

            assertEquals(
                    all.stream().filter(write -> scope.contains(write.key())).toList(),
                    writesOf(slice),
                    "seed " + seed);
            assertTrue(slice.head().sections().stream()
                    .allMatch(each -> scope.contains(each.first()) && scope.contains(each.last())));
        }
    }

    @Test
    void aSliceReadsOnlyItsOwnSectionsAndCopiesTheInnerOnes() {
        IntStream.range(10_000, 20_000).forEach(id -> patch("A" + id, Merge.KEEP, "1"));
        Run whole = Runs.sort(ClockMap.EMPTY, blocks(), Dictionary.EMPTY);
        List<Integer> read = new ArrayList<>();
        var watched = new Run(whole.head(), Dictionary.EMPTY, section -> {
            read.add(section);
            return whole.sectionBytes(section);
        });

        Run slice = watched.slice(RangeSet.parse(List.of("assets/A125..A154")), Dictionary.EMPTY);

        assertEquals(List.of(2, 3, 4, 5), read);
        assertEquals(3_000, slice.head().writeCount());
        assertEquals(
                whole.head().sections().subList(3, 5), slice.head().sections().subList(1, 3));
    }

    @Test
    void theHistoryThatAStoreSkipsChangesNoRecord() {
        var random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            Op op = random.nextInt(3) > 0 ? Op.PATCH : Op.values()[random.nextInt(3)];
            String name = "f" + random.nextInt(2);
            Field field = op == Op.PATCH && random.nextInt(4) == 0 ? Field.tombstone(name) : Field.of(name, "" + i);
            add(
                    "A" + random.nextInt(5_000),
                    op,
                    random.nextInt(5) == 0 ? Merge.KEEP : Merge.LATEST,
                    op == Op.DELETE ? List.of() : List.of(field));
        }

        List<Write> applied = applied(Runs.sort(ClockMap.EMPTY, blocks(), Dictionary.EMPTY), ClockMap.EMPTY);

        assertTrue(applied.size() < made.size() - 1_000);
        assertEquals(recordsOf(made), recordsOf(applied));
    }

    @Test
    void aMaskLeavesOutExactlyTheWritesThatAreHeld() {
        new Random(1).ints(5_000, 0, 2_000).forEach(id -> patch("A" + id, Merge.KEEP, "1"));
        ClockMap held =
                ClockMap.of(made.subList(0, 1_234).stream().map(Write::tag).toList());

        List<Write> applied = applied(Runs.sort(ClockMap.EMPTY, blocks(), Dictionary.EMPTY), held);

        assertEquals(made.stream().skip(1_234).sorted(ORDER).toList(), applied);
    }

    @Test
    void aRecordWithMoreThanABlockHoldsStaysInOneSection() {
        IntStream.range(0, Block.MAX_WRITES + 10).forEach(i -> patch("hot", Merge.KEEP, "" + i));
        IntStream.range(0, 40).forEach(_ -> patch("large", Merge.KEEP, '"' + "x".repeat(1 << 20) + '"'));

        Run run = Runs.sort(ClockMap.EMPTY, blocks(), Dictionary.EMPTY);

        assertEquals(2, run.head().sections().size());
        assertEquals(made, writesOf(run));
    }

    @Test
    void aDictionaryLastsUntilTheWordsChangeAndSpellsOutWhatItLacks() {
        IntStream.range(0, 500).forEach(i -> patch("A" + i, Merge.KEEP, "\"loose bolt near the \\\"points\\\"\""));
        Dictionary first = Dictionary.EMPTY.renewedFor(blocks());
        List.of("\"loose  ünï 7\"", "\"\"", "null", "{\"bolt\":1}").forEach(odd -> patch("A7", Merge.KEEP, odd));

        assertEquals(first, first.renewedFor(blocks()));
        assertEquals(sorted(blocks()), writesOf(Runs.sort(ClockMap.EMPTY, blocks(), first)));

        IntStream.range(0, 500).forEach(i -> patch("A" + i, Merge.KEEP, "\"cracked sleeper\""));
        Dictionary second = first.renewedFor(blocks());
        Run run = Runs.sort(ClockMap.EMPTY, blocks(), second);
        assertThrows(MalformedException.class, () -> new Run(run.head(), first, run::sectionBytes));
    }

    static List<DecodedBlock> next(RandomWrites writes, int count) {
        return Stream.of(count / 2, count - count / 2)
                .flatMap(part -> Blocks.encode(writes.next(part), writes.lineage).stream())
                .map(Block::decoded)
                .toList();
    }

    static List<Write> writesOf(Run run) {
        return IntStream.range(0, run.head().sections().size())
                .mapToObj(run::rows)
                .flatMap(List::stream)
                .map(Row::write)
                .toList();
    }

    private static Run sent(Run run, ClockMap known) {
        return new Run(
                RunHead.parse(run.head().toBytes(known), known),
                new Dictionary(run.dictionary().bytes()),
                run::sectionBytes);
    }

    private static List<Write> sorted(List<DecodedBlock> blocks) {
        return blocks.stream().flatMap(Row::allOf).map(Row::write).sorted(ORDER).toList();
    }

    private static List<Write> applied(Run run, ClockMap held) {
        return sorted(IntStream.range(0, run.head().sections().size())
                .mapToObj(section -> run.toApply(section, CausalContext.ofTicks(held)))
                .flatMap(List::stream)
                .toList());
    }

    private static Map<Key, Merged> recordsOf(List<Write> writes) {
        Map<Key, RecordState> states = new HashMap<>();
        writes.forEach(write -> states.merge(write.key(), RecordState.of(write), RecordState::merge));
        Map<Key, Merged> records = new HashMap<>();
        states.forEach((key, state) -> records.put(key, state.visible(key)));
        return records;
    }

    private static String prefixOf(String id, int length) {
        int[] characters = id.codePoints().limit(length).toArray();
        return new String(characters, 0, characters.length);
    }

    private void patch(String id, Merge merge, String json) {
        add(id, Op.PATCH, merge, List.of(Field.of("note", json)));
    }

    /** Seven clocks take turns. */
    private void add(String id, Op op, Merge merge, List<Field> fields) {
        var tag = new Tag(1 + made.size() % 7, 1 + made.size() / 7);
        lineage.add(new Clock(tag.clock(), "w" + tag.clock(), List.of()));
        made.add(new Write(tag, 1_000L * made.size(), op, merge, new Key("assets", id), fields, List.of()));
    }

    private List<DecodedBlock> blocks() {
        return Blocks.encode(made, lineage).stream().map(Block::decoded).toList();
    }
}
