package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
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
import tideline.record.merge.RecordState;

/** Blind edits and their follow-ups must leave what the same edits would have, had the replica lacked nothing. */
class OwedRemovalsTest {
    private static final Key KEY = new Key("notes", "1");
    private static final List<String> WRITERS = List.of("train", "depot", "other");
    private static final long BLIND_CLOCK = 10;
    private static final long FOLLOW_UP_CLOCK = 11;
    private static final int HISTORIES = 3_000;

    private final Lineage lineage = new Lineage();
    private final List<Write> former = new ArrayList<>();
    private Random random = new Random(0);
    private long millis = 1;
    private long followUps;

    OwedRemovalsTest() {
        IntStream.range(0, WRITERS.size()).forEach(i -> lineage.add(new Clock(i + 1L, WRITERS.get(i), List.of())));
        lineage.add(new Clock(BLIND_CLOCK, "train", List.of()));
        lineage.add(new Clock(FOLLOW_UP_CLOCK, "train", List.of()));
    }

    @Test
    void inAnEmptyStoreTheyLeaveJustTheSame() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            Outcome outcome = play(seed, false);
            assertEquals(outcome.wanted(), outcome.left(), "seed " + seed);
        }
    }

    /** A write may then replace what was only a conflict before the damage, but its follow-up never does. */
    @Test
    void whileTheFormerWritesComeBackAFollowUpRemovesNothingThatShouldStay() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            Outcome outcome = play(seed, true);
            Set<String> mustStay = new TreeSet<>(outcome.wanted());
            mustStay.retainAll(outcome.atPeerMeanwhile());
            assertTrue(outcome.left().containsAll(mustStay), "seed " + seed + ": " + outcome);
            assertEquals(fieldsOf(outcome.wanted()), fieldsOf(outcome.left()), "seed " + seed);
        }
    }

    @Test
    void aValueThatTheReplicaNeverHeldStays() {
        former.add(write(edit(Op.PUT, Field.of("a", "1")), RecordState.EMPTY, new Tag(2, 1)));
        Write unseen = write(edit(Op.PATCH, Field.of("b", "2")), stateOf(former), new Tag(2, 2));
        var owed = new OwedRemovals();
        owed.add(BlindEdit.of(edit(Op.DELETE), RecordState.EMPTY, formerWrites()), 1);

        RecordState record = stateOf(former).merge(RecordState.of(unseen));
        assertEquals(Set.of("b=2"), valuesOf(followUp(owed, record, true)));
    }

    @Test
    void editsThatFoundOnlyAnOlderValueStillReplaceTheNewest() {
        Edit setBoth = edit(Op.PUT, Field.of("a", "1"), Field.of("b", "1"));
        former.add(write(setBoth, RecordState.EMPTY, new Tag(2, 1)));
        RecordState here = stateOf(former);
        former.add(write(edit(Op.PATCH, Field.of("a", "2")), here, new Tag(3, 1)));
        var owed = new OwedRemovals();
        int tick = 0;
        for (String name : List.of("a", "b")) {
            Edit edit = edit(Op.PATCH, Field.of(name, "3"));
            Write made = write(edit, here, new Tag(BLIND_CLOCK, ++tick));
            owed.add(BlindEdit.of(edit, here, formerWrites()), made.stamp());
            here = here.merge(RecordState.of(made));
        }

        assertEquals(Set.of("a=3", "b=3"), valuesOf(followUp(owed, here.merge(stateOf(former)), true)));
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
            Edit later = edit(hidesIt ? Op.PUT : Op.PATCH, Field.of("b", "2"));
            Write third = write(later, RecordState.of(second), new Tag(1, 1));
            records.add(stateOf(List.of(first, second, third)));
        }

        assertArrayEquals(records.getFirst().bytes(), records.getLast().bytes());
    }

    @Test
    void aPutOverThousandsOfFieldsIsFollowedUpByOneTag() {
        Field[] fields =
                IntStream.range(0, 5_000).mapToObj(i -> Field.of("f" + i, "1")).toArray(Field[]::new);
        former.add(write(edit(Op.PUT, fields), RecordState.EMPTY, new Tag(2, 1)));
        var owed = new OwedRemovals();
        owed.add(BlindEdit.of(edit(Op.PUT, fields[0]), RecordState.EMPTY, formerWrites()), 1);

        assertEquals(
                List.of(new Replaced(new Tag(2, 1), List.of(), true)),
                owed.in(stateOf(former), formerWrites(), true, true).replaces());
    }

    private record Outcome(Set<String> wanted, Set<String> atPeerMeanwhile, Set<String> left) {}

    private Outcome play(int seed, boolean comeBackMeanwhile) {
        random = new Random(seed);
        makeFormerWrites();
        RecordState all = stateOf(former);
        RecordState wanted = all;
        RecordState blindOnly = RecordState.EMPTY;
        RecordState here = RecordState.EMPTY;
        var owed = new OwedRemovals();
        for (int tick = 1, edits = 1 + random.nextInt(3), back = 0; tick <= edits; tick++) {
            back = comeBackMeanwhile ? random.nextInt(back, former.size() + 1) : 0;
            here = followUp(owed, here.merge(stateOf(former.subList(0, back))), false);
            Edit edit = randomEdit();
            var tag = new Tag(BLIND_CLOCK, tick);
            Write made = write(edit, here, tag);
            BlindEdit outline = BlindEdit.of(edit, here, formerWrites());
            owed.add(reread(outline), made.stamp());
            RecordState added = RecordState.of(made);
            here = here.merge(added);
            blindOnly = blindOnly.merge(added);
            wanted = wanted.merge(RecordState.of(write(edit, wanted, tag)));
        }
        // The second time as after a crash.
        RecordState left = followUp(owed, followUp(owed, here.merge(all), true), true);
        return new Outcome(valuesOf(wanted), valuesOf(all.merge(blindOnly)), valuesOf(left));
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
        return new WritePreparer(lineage, lineage.require(tag.clock()).writer(), _ -> held)
                .prepare(List.of(edit), tag, 0, ++millis)
                .getFirst();
    }

    private RecordState followUp(OwedRemovals owed, RecordState record, boolean isAllBack) {
        List<Replaced> replaces =
                owed.in(record, formerWrites(), isAllBack, true).replaces();
        return record.merge(removal(new Tag(FOLLOW_UP_CLOCK, ++followUps), replaces));
    }

    private FormerWrites formerWrites() {
        return new FormerWrites(
                lineage, "train", ClockMap.of(former.stream().map(Write::tag).toList()));
    }

    private static RecordState removal(Tag tag, List<Replaced> replaces) {
        return RecordState.of(new Write(tag, 1, Op.DELETE, Merge.KEEP, KEY, List.of(), replaces));
    }

    private static BlindEdit reread(BlindEdit edit) {
        var out = new ByteWriter();
        edit.writeTo(out);
        return BlindEdit.readFrom(new ByteReader(out.toBytes()));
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

    private static List<String> fieldsOf(Set<String> values) {
        return values.stream()
                .map(value -> value.substring(0, value.indexOf('=')))
                .distinct()
                .toList();
    }
}
