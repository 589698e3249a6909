package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;

/** Blind edits and their removals must leave what the same edits would have, had the replica lacked nothing. */
class OwedRemovalsTest {
    private static final Key KEY = new Key("notes", "1");
    private static final List<String> WRITERS = List.of("train", "depot", "other");
    private static final long BLIND_CLOCK = 10;
    private static final long REMOVAL_CLOCK = 11;
    private static final int HISTORIES = 3_000;

    private final Lineage lineage = new Lineage();
    private final List<Write> former = new ArrayList<>();
    private Random random = new Random(0);
    private long millis = 1;
    private long removalTicks;

    OwedRemovalsTest() {
        IntStream.range(0, WRITERS.size()).forEach(i -> lineage.add(new Clock(i + 1L, WRITERS.get(i), List.of())));
        lineage.add(new Clock(BLIND_CLOCK, "train", List.of()));
        lineage.add(new Clock(REMOVAL_CLOCK, "train", List.of()));
    }

    @Test
    void admittedOneAtATimeTheyLeaveJustTheSame() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            play(seed, 1);
        }
    }

    @Test
    void admittedTogetherTheyLeaveJustTheSame() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            play(seed, 3);
        }
    }

    @Test
    void aBlindValueIsReplacedAfterARestartIfBothWritesAreAdmittedTogether() {
        List<Write> puts = twoBlindPutsWithARestartBetween();
        var removals = new BlindRemovals(_ -> stateOf(former), new Tag(REMOVAL_CLOCK, 1), 0, ++millis);
        FormerWrites needs = formerWrites();

        puts.forEach(put -> removals.add(put, needs, true));

        RecordState record = stateOf(former).merge(stateOf(removals.writes())).merge(stateOf(puts));
        assertEquals(Set.of("a=2"), valuesOf(record));
    }

    /** The first one's removal may as well be for another replica's blind write, which removed a value that hid it. */
    @Test
    void butItStaysAsAConflictIfTheyAreAdmittedApart() {
        List<Write> puts = twoBlindPutsWithARestartBetween();
        RecordState record = admit(List.of(puts.getFirst()), stateOf(former));
        former.add(puts.getFirst());

        assertEquals(Set.of("a=1", "a=2"), valuesOf(admit(List.of(puts.getLast()), record)));
    }

    @Test
    void aWritersOwnHiddenValueStaysThoughAnotherReplicasBlindWriteHasRemovedWhatHidIt() {
        former.add(write(edit(Op.PATCH, Field.of("a", "hidden")), RecordState.EMPTY, new Tag(1, 1)));
        Write hider = write(edit(Op.PATCH, Field.of("a", "shown")), RecordState.EMPTY, new Tag(2, 1));
        former.add(hider);
        ClockMap seenByOther = ClockMap.of(List.of(hider.tag()));
        Write others = BlindEdit.writesOf(
                        List.of(edit(Op.DELETE)), new Tag(3, 1), new CausalContext(lineage, seenByOther), 0, ++millis)
                .getFirst();
        var removals = new BlindRemovals(_ -> stateOf(former), new Tag(REMOVAL_CLOCK, 1), 0, ++millis);
        Write own = blind(edit(Op.PATCH, Field.of("a", "new")), 1);

        removals.add(others, new FormerWrites(lineage, "other", seenByOther), true);
        removals.add(own, formerWrites(), true);

        RecordState record = stateOf(former).merge(stateOf(removals.writes())).merge(RecordState.of(own));
        assertEquals(Set.of("a=hidden", "a=new"), valuesOf(record));
    }

    @Test
    void aCommitThatSetsAndRemovesOneFieldSparesTheEarlierBlindValues() {
        List<Write> blind = new ArrayList<>(List.of(blind(edit(Op.PATCH, Field.of("a", "1")), 1)));
        blind.addAll(BlindEdit.writesOf(
                List.of(edit(Op.PATCH, Field.of("b", "1")), edit(Op.PATCH, Field.tombstone("b"), Field.of("c", "1"))),
                new Tag(BLIND_CLOCK, 2),
                CausalContext.ofTicks(ClockMap.EMPTY),
                blind.getFirst().stamp(),
                ++millis));

        assertEquals(Set.of("a=1", "c=1"), valuesOf(admit(blind, RecordState.EMPTY)));
    }

    @Test
    void manyFieldsThatAreSetTwiceInALargeRecordSpareTheEarlierBlindValues() {
        Field[] many =
                IntStream.range(0, 300).mapToObj(i -> Field.of("f" + i, "1")).toArray(Field[]::new);
        Write earlier = blind(edit(Op.PATCH, Field.of("a", "1")), 1);
        FormerWrites needs = formerWrites();
        needs.add(earlier.tag());
        var removals =
                new BlindRemovals(_ -> LargeRecord.of(RecordState.of(earlier)), new Tag(REMOVAL_CLOCK, 1), 0, millis);

        removals.add(blind(edit(Op.PATCH, many), 2), needs, true);
        removals.add(blind(edit(Op.PATCH, many), 3), needs, true);

        assertEquals(Set.of("a=1"), valuesOf(RecordState.of(earlier).merge(stateOf(removals.writes()))));
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "DELETE"})
    void aFeedNeverShowsTheRemovalBesideABlindWriteAsADelete(Op blindOp) {
        former.add(write(edit(Op.PUT, Field.of("a", "1")), RecordState.EMPTY, new Tag(2, 1)));
        var removals = new BlindRemovals(_ -> stateOf(former), new Tag(REMOVAL_CLOCK, 1), 0, millis);

        Edit edit = blindOp == Op.PUT ? edit(blindOp, Field.of("a", "2")) : edit(blindOp);
        removals.add(blind(edit, 1), formerWrites(), true);

        assertEquals(
                List.of(Op.PATCH), removals.writes().stream().map(Write::op).toList());
    }

    /**
     * The peer's value hid it, has been deleted, and has had its tombstone reclaimed. A write to another record, which hid
     * nothing, would leave the same record and needs.
     */
    @Test
    void aWritersOwnValueStaysIfNoTraceIsLeftOfWhatMayHaveHiddenIt() {
        Write hidden = blind(edit(Op.PATCH, Field.of("a", "1")), 1);
        former.add(write(edit(Op.PATCH, Field.of("a", "2")), RecordState.EMPTY, new Tag(2, 1)));
        FormerWrites needs = formerWrites();
        needs.add(hidden.tag());
        var removals = new BlindRemovals(_ -> RecordState.of(hidden), new Tag(REMOVAL_CLOCK, 1), 0, millis);

        removals.add(blind(edit(Op.PATCH, Field.of("a", "3")), 2), needs, false);

        assertEquals(List.of(), removals.writes());
    }

    @Test
    void aValueThatTheReplicaNeverHeldStays() {
        former.add(write(edit(Op.PUT, Field.of("a", "1")), RecordState.EMPTY, new Tag(2, 1)));
        Write unseen = write(edit(Op.PATCH, Field.of("b", "2")), stateOf(former), new Tag(2, 2));

        RecordState record = stateOf(former).merge(RecordState.of(unseen));
        assertEquals(Set.of("b=2"), valuesOf(admit(List.of(blind(edit(Op.DELETE), 1)), record)));
    }

    @Test
    void aBlindWriteSettlesTheConflictsThatItResolvesAndNoOthers() {
        for (int clock : new int[] {2, 3}) {
            former.add(write(
                    edit(Op.PUT, Field.of("a", "1"), Field.of("b", "" + clock)), RecordState.EMPTY, new Tag(clock, 1)));
        }
        var resolving = new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(Field.of("a", "9")), List.of(new Tag(2, 1)));
        Write packed = Blocks.encode(List.of(blind(resolving, 1)), lineage)
                .getFirst()
                .writes()
                .getFirst();

        assertEquals(Set.of("a=9", "b=2", "b=3"), valuesOf(admit(List.of(packed), stateOf(former))));
    }

    /** Why some replaced values must stay as conflicts: in one of these pasts the first value was shown, and in the other not. */
    @Test
    void twoPastsThatOweDifferentRemovalsLeaveTheSameRecord() {
        Write first = write(edit(Op.PUT, Field.of("a", "1")), RecordState.EMPTY, new Tag(2, 1));
        List<RecordState> records = new ArrayList<>();
        for (boolean hidesIt : List.of(false, true)) {
            millis = 10;
            Field b = Field.of("b", "1");
            Edit edit = hidesIt ? edit(Op.PATCH, Field.of("a", "2"), b) : edit(Op.PATCH, b);
            Write second = write(edit, RecordState.EMPTY, new Tag(3, 1));
            Edit later = edit(Op.PUT, Field.of("b", "2"));
            Write third = write(later, RecordState.of(second), new Tag(1, 1));
            records.add(stateOf(List.of(first, second, third)));
        }

        assertArrayEquals(records.getFirst().bytes(), records.getLast().bytes());
    }

    @Test
    void aPutOverThousandsOfFieldsTakesARemovalOfOneTag() {
        Field[] fields =
                IntStream.range(0, 5_000).mapToObj(i -> Field.of("f" + i, "1")).toArray(Field[]::new);
        former.add(write(edit(Op.PUT, fields), RecordState.EMPTY, new Tag(2, 1)));
        var owed = new OwedRemovals();
        owed.add(BlindEdit.of(blind(edit(Op.PUT, fields[0]), 1)), 1);

        assertEquals(
                List.of(new Replaced(new Tag(2, 1), List.of(), true)),
                owed.in(stateOf(former), formerWrites(), true).replaces());
    }

    private List<Write> twoBlindPutsWithARestartBetween() {
        lineage.add(new Clock(12, "train", List.of()));
        former.add(write(edit(Op.PUT, Field.of("a", "0")), RecordState.EMPTY, new Tag(2, 1)));
        Write first = blind(edit(Op.PUT, Field.of("a", "1")), 1);
        var needs = new CausalContext(lineage, ClockMap.of(List.of(new Tag(2, 1), first.tag())));
        List<Edit> second = List.of(edit(Op.PUT, Field.of("a", "2")));
        return List.of(
                first,
                BlindEdit.writesOf(second, new Tag(12, 1), needs, 0, ++millis).getFirst());
    }

    private void play(int seed, int together) {
        random = new Random(seed);
        makeFormerWrites();
        RecordState wanted = stateOf(former);
        RecordState left = wanted;
        List<Write> parked = new ArrayList<>();
        for (int tick = 1; tick <= 3; tick++) {
            Edit edit = randomEdit();
            parked.add(blind(edit, tick));
            wanted = wanted.merge(
                    RecordState.of(write(edit, wanted, parked.getLast().tag())));
            if (parked.size() == together) {
                left = admit(parked, left);
                former.addAll(parked);
                parked.clear();
            }
        }
        assertEquals(valuesOf(wanted), valuesOf(left), "seed " + seed);
    }

    /** Each writer has seen its own writes, and the others' up to some point. */
    private void makeFormerWrites() {
        former.clear();
        int[] seen = new int[WRITERS.size()];
        long[] ticks = new long[WRITERS.size()];
        for (int count = 1 + random.nextInt(6); count > 0; count--) {
            int writer = random.nextInt(WRITERS.size());
            seen[writer] = random.nextBoolean() ? former.size() : seen[writer];
            List<Write> held = new ArrayList<>(former.subList(0, seen[writer]));
            former.stream().filter(write -> write.tag().clock() == writer + 1).forEach(held::add);
            former.add(write(randomEdit(), stateOf(held), new Tag(writer + 1L, ++ticks[writer])));
        }
    }

    private Edit randomEdit() {
        Op op = List.of(Op.PUT, Op.PUT, Op.PATCH, Op.PATCH, Op.PATCH, Op.DELETE).get(random.nextInt(6));
        return edit(
                op,
                List.of("a", "b", "c").stream()
                        .filter(_ -> op != Op.DELETE && random.nextBoolean())
                        .map(name -> op == Op.PATCH && random.nextInt(4) == 0
                                ? Field.tombstone(name)
                                : Field.of(name, String.valueOf(millis)))
                        .toArray(Field[]::new));
    }

    private static Edit edit(Op op, Field... fields) {
        return new Edit(op, Merge.KEEP, KEY, List.of(fields), List.of());
    }

    private Write write(Edit edit, RecordState held, Tag tag) {
        return new WritePreparer(_ -> held)
                .prepare(List.of(edit), tag, 0, ++millis)
                .getFirst();
    }

    private Write blind(Edit edit, long tick) {
        var needs = new CausalContext(
                lineage, ClockMap.of(former.stream().map(Write::tag).toList()));
        return BlindEdit.writesOf(List.of(edit), new Tag(BLIND_CLOCK, tick), needs, 0, ++millis)
                .getFirst();
    }

    private RecordState admit(List<Write> blind, RecordState record) {
        var removals = new BlindRemovals(_ -> record, new Tag(REMOVAL_CLOCK, removalTicks + 1), 0, ++millis);
        FormerWrites needs = formerWrites();
        blind.forEach(write -> removals.add(write, needs, true));
        removalTicks += removals.writes().size();
        return record.merge(stateOf(removals.writes())).merge(stateOf(blind));
    }

    private FormerWrites formerWrites() {
        return new FormerWrites(
                lineage, "train", ClockMap.of(former.stream().map(Write::tag).toList()));
    }

    private static RecordState stateOf(List<Write> writes) {
        return writes.stream().map(RecordState::of).reduce(RecordState.EMPTY, RecordState::merge);
    }

    /** Shown or in conflict. A record that exists with no fields has one value. */
    private static Set<String> valuesOf(RecordState state) {
        Set<String> values = new TreeSet<>();
        if (state.visible(KEY) instanceof Merged record) {
            record.body().forEach(field -> values.add(field.toString()));
            record.conflicts().forEach(conflict -> values.add(conflict.field().toString()));
            if (values.isEmpty()) {
                values.add("=exists");
            }
        }
        return values;
    }
}
