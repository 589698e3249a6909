package tideline.record.update;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.update.UpdatingReplica.KEY;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.FormerWrites;

class UpdateRulesTest {
    private final UpdatingReplica.World world = new UpdatingReplica.World();
    private final UpdatingReplica ann = new UpdatingReplica(world, "ann");
    private final UpdatingReplica bob = new UpdatingReplica(world, "bob");

    @Test
    void aLatestWriteHidesOlderChangesThatItHadNotSeen() {
        bob.patch(inc(4), add("1"));
        ann.write(Op.PATCH, Merge.LATEST, Field.of("n", "100"), Field.tombstone("s"));
        ann.meet(bob);
        assertEquals("[n=100]", body(bob));
        bob.patch(inc(1), add("2"));
        assertEquals("[n=101, s=[2]]", body(bob));
    }

    @Test
    void aLatestPatchThatSawLessUndoesNoOtherReset() {
        var cat = new UpdatingReplica(world, "cat");
        bob.patch(inc(1));
        bob.meet(cat);
        bob.patch(inc(10));
        bob.meet(ann);
        ann.write(Op.PATCH, Merge.LATEST, Field.of("n", "0"));
        cat.write(Op.PATCH, Merge.LATEST, Field.of("n", "1000"));
        bob.patch(inc(100));
        ann.meet(cat);
        ann.meet(bob);
        assertEquals("1100", ann.get("n"));
    }

    @Test
    void aPullLeavesTheMemberOfAnArrayThatWasPutConcurrently() {
        ann.patch(Field.of("s", "[1,2]"));
        ann.meet(bob);
        bob.patch(Field.of("s", "[1,2]"));
        ann.patch(pull("1"));
        assertEquals("[2]", ann.get("s"));
        ann.meet(bob);
        assertEquals("[1,2]", ann.get("s"));
        ann.patch(pull("1"));
        assertEquals("[2]", ann.get("s"));
    }

    @Test
    void aPullReachesAnArrayOfTheSameCommitAndTheCopiesOfOneThatItSaw() {
        List<Write> writes = ann.commit(Stream.of(Field.of("s", "[1,2,3]"), pull("1"))
                .map(field -> new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(field), List.of()))
                .toList());
        assertEquals("[2,3]", ann.get("s"));
        bob.applyCopyOf(writes.getFirst());
        bob.applyCopyOf(ann.patch(pull("2")).getFirst());
        assertEquals("[1,3]", bob.get("s"));
    }

    @Test
    void marksKeepNoRecordInExistenceAndTakeNoneOutOfIt() {
        for (Merge merge : Merge.values()) {
            Write increment = ann.patch(inc(4)).getFirst();
            ann.write(Op.DELETE, merge);
            ann.applyCopyOf(increment);
            assertNull(ann.state.visible(KEY));
            ann.patch(inc(1));
            ann.write(Op.PATCH, merge, Field.tombstone("n"));
            assertEquals("[]", body(ann));
            ann.write(Op.PUT, merge);
            assertEquals("[]", body(ann));
        }
    }

    @Test
    void changesThatDoNotSuitAConcurrentValueAreAConflictUntilItIsResolved() {
        ann.patch(inc(4), add("1"));
        bob.patch(Field.of("n", "\"many\""), Operators.increment("s", 2));
        ann.meet(bob);
        assertEquals("[n=\"many\", s=2]", body(ann));
        assertEquals(
                List.of(Field.of("n", "4"), Field.of("s", "[1]")),
                ann.state.visible(KEY).conflicts().stream()
                        .map(Merged.Conflict::field)
                        .toList());
        assertThrows(WrongTypeException.class, () -> ann.patch(inc(1)));
        assertThrows(WrongTypeException.class, () -> ann.patch(pull("1")));
        ann.commit(List.of(resolvingAll(Op.PATCH, Field.of("n", "4"), Field.of("s", "[2]"))));
        assertEquals("[n=4, s=[2]]", body(ann));
        assertEquals(List.of(), ann.conflicts());
    }

    @ParameterizedTest
    @CsvSource({"PATCH,false", "PATCH,true", "PUT,false", "PUT,true"})
    void aNewValueLeavesTheChangesThatWereAConflictBeneathTheOldOne(Op op, boolean isReadInPasses) {
        ann.isReadInPasses = isReadInPasses;
        bob.patch(inc(1_000));
        bob.patch(Field.tombstone("n"));
        bob.patch(inc(40), add("7"), Field.of("other", "1"));
        ann.patch(Field.of("n", "null"), Field.of("s", "null"));
        ann.meet(bob);

        ann.write(op, Merge.KEEP, Field.of("n", "\"many\""), Field.of("s", "false"));
        assertEquals(List.of("40", "[7]"), ann.conflicts());
        assertEquals(op == Op.PUT ? null : "1", ann.get("other"));

        ann.write(op, Merge.KEEP, Field.of("n", "1"), Field.of("s", "[8]"));
        assertEquals(List.of("41", "[7,8]"), List.of(ann.get("n"), ann.get("s")));
        ann.write(op, Merge.KEEP, Field.of("n", "1"), Field.of("s", "[8]"));
        assertEquals(List.of("1", "[8]"), List.of(ann.get("n"), ann.get("s")));
    }

    @ParameterizedTest
    @CsvSource({"PATCH", "PUT"})
    void settingACounterLeavesTheSetThatIsItsConflictUnlessThatIsResolved(Op op) {
        ann.patch(inc(4));
        bob.patch(Operators.add("n", SetElement.of("7")));
        ann.meet(bob);

        ann.write(op, Merge.KEEP, Field.of("n", "1"));
        assertEquals("[n=1]", body(ann));
        assertEquals(List.of("[7]"), ann.conflicts());

        ann.commit(List.of(resolvingAll(op, Field.of("n", "[]"))));
        assertEquals("[n=[]]", body(ann));
        assertEquals(List.of(), ann.conflicts());
    }

    @Test
    void sumsAreExactBeyondSixtyFourBitsAndBesideFractions() {
        ann.patch(Field.of("n", "0.5"));
        ann.patch(inc(Long.MAX_VALUE));
        ann.patch(inc(Long.MAX_VALUE));
        assertEquals("18446744073709551614.5", ann.get("n"));
        ann.patch(Field.of("n", "1e999999999"));
        assertThrows(WrongTypeException.class, () -> ann.patch(inc(1)));
    }

    @Test
    void changesApplyToAPlainArrayWhereAnAdditionWinsOverAConcurrentPull() {
        ann.patch(Field.of("s", "[ \"\\u0062\", true,{\"x\":[1]} , 10, 2.0, 2, \"a\" ]"));
        ann.meet(bob);
        ann.patch(pull("\"a\""), pull("\"b\""), add("1e1"));
        bob.patch(add("\"a\""), add("false"));
        ann.meet(bob);
        assertEquals("[2.0,10,\"a\",false,true,{\"x\":[1]}]", ann.get("s"));
        ann.patch(pull("\"a\""), pull("2"));
        assertEquals("[10,false,true,{\"x\":[1]}]", ann.get("s"));
    }

    @Test
    void stringsSortByCodePointHoweverTheyAreWritten() {
        ann.patch(add("\"\uD83D\uDE00\""), add("\"\uFFFD\""), add("\"b\""), add("\"a b\""), add("\"a\""));
        ann.patch(add("\"\\ud83d\\ude00\""), pull("\"\\u0062\""));
        assertEquals("[\"a\",\"a b\",\"\uFFFD\",\"\uD83D\uDE00\"]", ann.get("s"));
    }

    @Test
    void aPullLeavesAnAbsentFieldAbsentAndAnEmptiedSetEmpty() {
        ann.patch(pull("1"));
        assertNull(ann.get("s"));
        ann.patch(add("1"));
        ann.patch(pull("1"));
        assertEquals("[]", ann.get("s"));
    }

    @Test
    void aCountersSizeFollowsNeitherItsIncrementsNorItsResets() {
        for (int round = 0; round < 2_000; round++) {
            ann.patch(inc(1));
            bob.patch(inc(1));
            if (round % 3 == 0) {
                ann.write(Op.values()[round % 2], Merge.values()[round / 2 % 2], Field.of("n", "0"));
            }
            ann.meet(bob);
            assertTrue(ann.state.sizeBytes() < 700, "round " + round + " took " + ann.state.sizeBytes());
        }
    }

    @Test
    void concurrentAdditionsOfOneMemberDoNotPileUp() {
        for (int round = 0; round < 50; round++) {
            ann.patch(add("1"));
            bob.patch(add("1"));
            ann.meet(bob);
            assertTrue(ann.state.sizeBytes() < 400, "round " + round + " took " + ann.state.sizeBytes());
        }
    }

    @Test
    void aForgedTotalOfAnUnknownClockSendsNobodyToTheLog() {
        Field forged = new PartName("n", PartName.Kind.TOTAL, RunningTotal.sourceOf(98)).holding("[0,2,2,1,0]");
        ann.apply(new Write(new Tag(99, 1), 1, Op.PATCH, Merge.KEEP, KEY, List.of(forged), List.of()));
        var blind = new Write(new Tag(97, 1), 2, Op.DELETE, Merge.KEEP, KEY, List.of(), List.of());

        var marks = new BlindMarks(blind, FieldParts.allIn(ann.state.survivors(), _ -> true), _ -> 0, (_, _, _, _) -> {
            throw new AssertionError("the log cannot be asked about that clock");
        });

        assertEquals(List.of(), marks.marks(true));
    }

    @Test
    void theMarksOfABlindLatestPutOutrankItThoughItsClockWasAhead() {
        Write seen = ann.patch(inc(10)).getFirst();
        long ahead = Stamps.next(0, 1_000_000);
        var blind = new Write(
                new Tag(world.openClock("bob"), 1),
                ahead,
                Op.PUT,
                Merge.LATEST,
                KEY,
                List.of(Field.of("n", "0")),
                List.of());
        var removals = new BlindRemovals(_ -> ann.state, new Tag(world.openClock("depot"), 1), 0, world.nowMillis)
                .withUpdates(world.filter, BlindMarks.TotalsLog.NONE);
        removals.add(blind, new FormerWrites(world.lineage, "bob", ClockMap.of(List.of(seen.tag()))), true);

        world.nowMillis = 2_000_000;
        ann.patch(inc(3));
        removals.writes().forEach(ann::apply);
        ann.apply(blind);

        assertEquals("3", ann.get("n"));
    }

    /** After {@code accept-loss} a replica goes through such writes every few seconds, for as long as any need is missing. */
    @Test
    void aBlindWriteThatIsGoneThroughAgainWritesNothingMore() {
        for (Op op : Op.values()) {
            for (Merge merge : Merge.values()) {
                var source = new UpdatingReplica(world, "source");
                source.patch(inc(1));
                source.patch(Field.of("n", "0"), Field.of("s", "[1]"));
                Tag seen = source.patch(inc(1)).getFirst().tag();
                List<Field> fields = op == Op.PATCH && merge == Merge.KEEP
                        ? List.of(Field.of("n", "0"), pull("1"))
                        : op == Op.DELETE ? List.of() : List.of(Field.of("n", "0"));
                var blind = new Write(
                        new Tag(world.openClock("bob"), 1),
                        Stamps.next(0, ++world.nowMillis),
                        op,
                        merge,
                        KEY,
                        fields,
                        List.of());
                increments(source, 1, 2);
                source.apply(blind);

                List<Integer> counts = new ArrayList<>();
                for (int pass = 0; pass < 2; pass++) {
                    var removals = new BlindRemovals(
                                    _ -> source.state, new Tag(world.openClock("depot"), 1), 0, ++world.nowMillis)
                            .withUpdates(world.filter, BlindMarks.TotalsLog.NONE);
                    removals.addLate(blind, new FormerWrites(world.lineage, "bob", ClockMap.of(List.of(seen))), true);
                    removals.writes().forEach(source::apply);
                    counts.add(removals.writes().size());
                }
                assertEquals(List.of(1, 0), counts, op + " " + merge);
            }
        }
    }

    @Test
    void bothBranchesOfAForkCountOnceEachAndEitherCanBeCancelled() {
        ann.patch(inc(10));
        UpdatingReplica reverted = ann.snapshot();
        List<Write> first = increments(ann, 1, 2);
        List<Write> second = increments(reverted, 1, 3);
        // In two batches, and then again.
        BranchLists.of(second.subList(0, 1), true).forEach(bob::applyCopyOf);
        for (List<Write> listed : List.of(second.subList(1, 3), second)) {
            Stream.of(first, second, BranchLists.of(listed, true))
                    .flatMap(List::stream)
                    .forEach(bob::applyCopyOf);
            assertEquals("15", bob.get("n"));
        }
        increments(ann, 100, 4).forEach(bob::applyCopyOf);
        assertEquals("415", bob.get("n"));
        assertEquals(List.of(), bob.conflicts());

        reverted.patch(Field.of("n", "1000")).forEach(bob::applyCopyOf);
        assertEquals("1402", bob.get("n"));
        ann.patch(Field.tombstone("n")).forEach(bob::applyCopyOf);
        assertEquals("1000", bob.get("n"));
    }

    @Test
    void incrementsThatBothBranchesMayHaveShowAsAConflictUntilAnExactListComes() {
        List<Write> second = new ArrayList<>(increments(ann, 1, 2));
        UpdatingReplica reverted = ann.snapshot();
        increments(ann, 100, 4).forEach(bob::apply);
        second.addAll(increments(reverted, 10_000, 5));
        Stream.of(second, BranchLists.of(second.subList(1, 7), false))
                .flatMap(List::stream)
                .forEach(bob::applyCopyOf);
        assertEquals("50403", bob.get("n"));
        assertEquals(List.of("30402"), bob.conflicts());

        BranchLists.of(second.subList(2, 7), true).forEach(bob::applyCopyOf);
        assertEquals("50402", bob.get("n"));
        assertEquals(List.of(), bob.conflicts());
    }

    @Test
    void branchesThatShareNoIncrementCountWithoutBeingListed() {
        UpdatingReplica reverted = ann.snapshot();
        ann.patch(inc(1)).forEach(bob::applyCopyOf);
        reverted.patch(inc(1)).forEach(bob::applyCopyOf);
        assertEquals("2", bob.get("n"));
    }

    @Test
    void forgedPartsAndOddNamesSpoilNoRead() {
        List<Field> odd = List.of(
                new PartName("n", PartName.Kind.TOTAL, "x").holding("{\"a\":1}"),
                new PartName("n", PartName.Kind.TOTAL, "y").holding("[1,2,3.5,4,5]"),
                new PartName("n", PartName.Kind.BRANCH, "0000000000000001/x").holding("[1,1,1,1,1]"),
                new PartName("s", PartName.Kind.ELEMENT, "\"]}").holding("true"),
                Field.of("n\0", "1"),
                Field.of("n\0\0\1", "2"));
        ann.apply(new Write(new Tag(99, 1), 1, Op.PATCH, Merge.KEEP, KEY, odd, List.of()));
        ann.patch(inc(4));
        assertEquals("[n=4, n\0=1, n\0\0\1=2, s=[]]", body(ann));
    }

    private Edit resolvingAll(Op op, Field... fields) {
        List<Tag> tags = ann.state.visible(KEY).conflicts().stream()
                .map(Merged.Conflict::tag)
                .toList();
        return new Edit(op, Merge.KEEP, KEY, List.of(fields), tags);
    }

    private static List<Write> increments(UpdatingReplica writer, long amount, int times) {
        return Stream.generate(() -> writer.patch(inc(amount)).getFirst())
                .limit(times)
                .toList();
    }

    private static String body(UpdatingReplica replica) {
        return replica.state.visible(KEY).body().toString();
    }

    private static Field inc(long amount) {
        return Operators.increment("n", amount);
    }

    private static Field add(String json) {
        return Operators.add("s", SetElement.of(json));
    }

    private static Field pull(String json) {
        return Operators.pull("s", SetElement.of(json));
    }
}
