package tideline.record.merge;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.record.Merge.KEEP;
import static tideline.record.Merge.LATEST;
import static tideline.record.Op.DELETE;
import static tideline.record.Op.PATCH;
import static tideline.record.Op.PUT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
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
import tideline.record.origin.WritePreparer;

/** The rules by example. The store's tests hold them against a reference model, over random histories. */
class MergeRulesTest {
    private static final Key KEY = new Key("defects", "D1");

    private final Lineage lineage = new Lineage();
    private final Replica ann = new Replica("ann");
    private final Replica bob = new Replica("bob");
    private final Replica cat = new Replica("cat");
    private long wallMillis;

    @Test
    void editsToDifferentFieldsBothSurvive() {
        ann.write(PUT, KEEP, "a=1");
        bob.write(PUT, KEEP, "b=2");
        assertEquals("a=1 b=2", converged());
    }

    @Test
    void anotherWritersConflictStaysUntilItIsNamed() {
        Tag loser = ann.write(PATCH, KEEP, "a=1").tag();
        bob.write(PATCH, KEEP, "a=2");
        assertEquals("a=2 !a=1", converged());
        cat.write(PATCH, KEEP, "a=3");
        assertEquals("a=3 !a=1", converged());
        cat.write(PATCH, KEEP, "a=4", loser);
        assertEquals("a=4", converged());
    }

    @Test
    void aWriterSparesItsOwnConflictUnderAnotherClock() {
        ann.write(PATCH, KEEP, "a=1");
        bob.write(PATCH, KEEP, "a=2");
        converged();
        ann.restart();
        ann.write(PATCH, KEEP, "a=3");
        assertEquals("a=3 !a=1", converged());
    }

    @Test
    void aClockKeepsEachValueThatLostUntilThatValueIsNamed() {
        Tag first = ann.write(PATCH, KEEP, "a=1").tag();
        bob.write(PATCH, KEEP, "a=2");
        converged();
        Tag second = ann.write(PATCH, KEEP, "a=3").tag();
        bob.write(PATCH, KEEP, "a=4");
        converged();
        ann.write(PATCH, KEEP, "a=5");
        assertEquals("a=5 !a=3 !a=1", converged());

        cat.write(PATCH, KEEP, "a=6", second);
        assertEquals("a=6 !a=1", converged());

        ann.write(PATCH, KEEP, "a=7");
        cat.write(PATCH, KEEP, "a=8", first);
        assertEquals("a=8 !a=7", converged());
    }

    @Test
    void aSparingWriteStillReplacesItsClocksShownValuesAndItsTombstonesDoNotPileUp() {
        ann.write(PUT, KEEP, "a=1 b=1 c=1");
        bob.write(PATCH, KEEP, "a=2");
        converged();
        ann.write(PUT, KEEP, "a=3 b=3");
        ann.write(PUT, KEEP, "a=4 b=4");
        long sizeBytes = ann.state.sizeBytes();

        for (int i = 0; i < 100; i++) {
            ann.write(PUT, KEEP, "a=5 b=5");
        }

        assertEquals("a=5 b=5 !a=1", converged());
        assertEquals(sizeBytes, ann.state.sizeBytes());
    }

    @Test
    void aConcurrentDeleteRemovesASparedValue() {
        ann.write(PATCH, KEEP, "a=1");
        bob.write(PATCH, KEEP, "a=2");
        converged();

        ann.write(PATCH, KEEP, "a=3");
        cat.write(DELETE, KEEP, "");
        assertEquals("a=3", converged());
    }

    @Test
    void aTagIsResolvedOnlyInTheFieldsThatTheWriteSetsHoweverOftenItIsSent() {
        Tag loser = ann.write(PATCH, KEEP, "a=1 b=1").tag();
        bob.write(PATCH, KEEP, "a=2 b=2");
        converged();

        cat.write(PATCH, KEEP, "a=3", loser);
        cat.write(PATCH, KEEP, "a=3", loser);
        assertEquals("a=3 b=2 !b=1", converged());
    }

    @Test
    void bothBranchesOfARestoredDiskSurvive() {
        ann.write(PATCH, KEEP, "a=1");
        Replica restored = new Replica("ann");
        restored.write(PATCH, KEEP, "a=2");
        ann.receive(restored);
        assertEquals("a=2 !a=1", converged());
    }

    @Test
    void anEmptyRecordSurvivesAConcurrentPatchThatSetsNothingAndItsDelete() {
        ann.write(PATCH, LATEST, "a");
        bob.write(PATCH, LATEST, "a");
        bob.write(DELETE, KEEP, "");
        assertEquals("", converged());
    }

    @Test
    void aDeleteRemovesWhatItsReplicaHeldAndNothingElse() {
        ann.write(PUT, KEEP, "a=1 b=1");
        bob.write(PUT, KEEP, "a=2");
        converged();
        cat.write(PATCH, KEEP, "c=3");
        ann.write(DELETE, KEEP, "");
        assertEquals("c=3", converged());
    }

    @Test
    void latestHidesOlderValuesEvenOnceItIsRemoved() {
        ann.write(PATCH, KEEP, "a=1 b=1");
        bob.write(PATCH, LATEST, "a=2");
        bob.write(PATCH, KEEP, "a");
        assertEquals("b=1", converged());
    }

    @Test
    void aLatestDeleteHidesAllThatIsOlderInTheRecord() {
        ann.write(PUT, KEEP, "a=1");
        bob.write(DELETE, LATEST, "");
        cat.write(PATCH, KEEP, "c=3");
        assertEquals("c=3", converged());
    }

    @Test
    void aRecordWithNoFieldsExistsUntilItIsDeleted() {
        ann.write(PUT, KEEP, "a=1");
        ann.write(PATCH, KEEP, "a");
        assertEquals("", converged());
        bob.write(DELETE, KEEP, "");
        assertEquals("absent", converged());
    }

    @Test
    void aWriteOutranksWhatItsReplicaHeldWhateverTheWallClocksSay() {
        wallMillis = 1_000_000;
        ann.write(PATCH, LATEST, "a=1");
        converged();
        wallMillis = 0;
        bob.write(PATCH, LATEST, "a=2");
        assertEquals("a=2", converged());
    }

    @Test
    void aPutNamesTheWriteThatItReplacesOnceForAllItsFields() {
        Tag first = ann.write(PUT, KEEP, "a=1 b=1 c=1").tag();
        converged();
        assertEquals(
                List.of(new Replaced(first, List.of(), true)),
                bob.write(PUT, KEEP, "a=2 b=2").replaces());
        assertEquals(List.of(), bob.write(PUT, KEEP, "a=3 b=3").replaces());
    }

    private String converged() {
        List<Replica> all = List.of(ann, bob, cat);
        all.forEach(receiver -> all.forEach(receiver::receive));
        assertEquals(ann.state, bob.state);
        assertEquals(ann.state, cat.state);
        Merged merged = ann.state.visible(KEY);
        return merged == null
                ? "absent"
                : merged.body().stream().map(Field::toString).collect(joining(" "))
                        + merged.conflicts().stream().map(c -> " !" + c.field()).collect(joining());
    }

    private final class Replica {
        private final String name;
        private RecordState state = RecordState.EMPTY;
        private Tag last;
        private long highestStamp;

        Replica(String name) {
            this.name = name;
            restart();
        }

        void restart() {
            last = new Tag(lineage.size(), 0);
            lineage.add(new Clock(last.clock(), name, List.of()));
        }

        /** A body such as {@code "a=1 b"} sets a and removes b. */
        Write write(Op op, Merge merge, String body, Tag... resolves) {
            List<Field> fields = new ArrayList<>();
            Arrays.stream(body.split(" ", -1))
                    .filter(field -> !field.isEmpty())
                    .map(field -> field.split("=", -1))
                    .forEach(parts ->
                            fields.add(parts.length == 1 ? Field.tombstone(parts[0]) : Field.of(parts[0], parts[1])));
            last = new Tag(last.clock(), last.tick() + 1);
            Write write = new WritePreparer(_ -> state)
                    .prepare(
                            List.of(new Edit(op, merge, KEY, fields, List.of(resolves))),
                            last,
                            highestStamp,
                            ++wallMillis)
                    .getFirst();
            state = state.merge(RecordState.of(write));
            highestStamp = write.stamp();
            return write;
        }

        void receive(Replica other) {
            state = state.merge(other.state);
            highestStamp = Math.max(highestStamp, other.highestStamp);
        }
    }
}
