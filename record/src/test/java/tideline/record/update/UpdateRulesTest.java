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
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;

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
    void aClientsTotalThatALatestWriteHidStaysCancelled() {
        bob.patch(Operators.clientTotal("n", "t", 1, 4));
        ann.write(Op.PATCH, Merge.LATEST, Field.of("n", "100"));
        ann.meet(bob);
        ann.patch(Operators.clientTotal("n", "t", 2, 5));
        assertEquals("101", ann.get("n"));
    }

    @Test
    void marksKeepNoRecordInExistenceAndTakeNoneOutOfIt() {
        for (Merge merge : Merge.values()) {
            ann.patch(Operators.clientTotal("n", merge.name(), 1, 4));
            ann.write(Op.DELETE, merge);
            ann.patch(Operators.clientTotal("n", merge.name(), 1, 4));
            assertNull(ann.state.visible(KEY));
            ann.patch(inc(1));
            ann.write(Op.PATCH, merge, Field.tombstone("n"));
            assertEquals("[]", body(ann));
            ann.write(Op.PUT, merge);
            assertEquals("[]", body(ann));
        }
    }

    @Test
    void changesThatDoNotSuitAConcurrentValueAreAConflictUntilTheFieldIsSet() {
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
        ann.patch(Field.of("n", "4"), Field.of("s", "[1]"));
        assertEquals(List.of(), ann.state.visible(KEY).conflicts());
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
    void bothBranchesOfAForkCountOnceEachAndCanBeCancelled() {
        ann.patch(inc(10));
        UpdatingReplica reverted = ann.snapshot();
        List<Write> all = new ArrayList<>(ann.patch(inc(1)));

        for (int i = 0; i < 3; i++) {
            all.addAll(reverted.patch(inc(1)));
        }
        // The second branch in two batches, then the first branch too, and then the second again.
        ForkedTotals.listsOf(all.subList(1, 2)).forEach(bob::applyCopyOf);
        for (List<Write> listed : List.of(all.subList(2, 4), all.subList(0, 1), all.subList(1, 4))) {
            all.forEach(bob::applyCopyOf);
            ForkedTotals.listsOf(listed).forEach(bob::applyCopyOf);
            assertEquals("14", bob.get("n"));
        }
        bob.write(Op.PUT, Merge.KEEP, Field.of("n", "100"));
        all.forEach(bob::applyCopyOf);
        assertEquals("100", bob.get("n"));
    }

    @Test
    void branchesThatShareNoIncrementCountWithoutBeingListed() {
        UpdatingReplica reverted = ann.snapshot();
        ann.patch(inc(1)).forEach(bob::applyCopyOf);
        reverted.patch(inc(1)).forEach(bob::applyCopyOf);
        assertEquals("2", bob.get("n"));
    }

    @Test
    void equalSumsOfTwoBranchesAreNotTakenForOneTotal() {
        ann.patch(inc(1));
        UpdatingReplica reverted = ann.snapshot();
        ann.patch(inc(1));
        List<Write> lastOfFirst = ann.patch(inc(1));
        List<Write> second = Stream.generate(() -> reverted.patch(inc(1)).getFirst())
                .limit(4)
                .toList();
        Stream.of(lastOfFirst, second, ForkedTotals.listsOf(lastOfFirst), ForkedTotals.listsOf(second.subList(0, 3)))
                .flatMap(List::stream)
                .forEach(bob::applyCopyOf);
        assertEquals("7", bob.get("n"));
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
