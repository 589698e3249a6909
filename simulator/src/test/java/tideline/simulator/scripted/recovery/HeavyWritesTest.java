package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.simulator.scripted.Script;
import tideline.simulator.store.MemoryDraft;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.WriteOutcome;

/** A write whose draft takes ten seconds. */
class HeavyWritesTest extends Script {
    private static final String HEAVY = MemoryDraft.HEAVY_ID;

    private final List<String> answered = new ArrayList<>();
    private Machine depot;
    private Machine train;
    private Key key;

    @BeforeEach
    void addFleet() {
        answered.clear();
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, Op.PUT, Merge.LATEST, HEAVY, Field.of("old", "1"));
        key = read(depot, HEAVY).key();
        finish();
        depot.slowDown(Lane.DRAFT, 10_000, 10_001);
    }

    @RepeatedTest(SEEDS)
    void itHoldsUpOnlyTheWritesToItsRecord() {
        send("heavy", Op.PUT, Merge.KEEP, key, Field.of("a", "1"));
        fleet.runFor(ofSeconds(1));
        send("same record", Op.PATCH, Merge.LATEST, key, Field.of("b", "2"));
        send("other record", Op.PUT, Merge.KEEP, new Key(key.collection(), "light"));
        save(train, Op.PATCH, Merge.LATEST, HEAVY, Field.of("c", "3"));
        fleet.runFor(ofSeconds(2));

        assertEquals(List.of("other record"), answered);
        assertTrue(read(depot, HEAVY).body().contains(Field.of("c", "3")));

        fleet.runUntil(() -> answered.size() == 3);
        finish();
        assertEquals(List.of("other record", "heavy", "same record"), answered);
        assertEquals(
                List.of(Field.of("a", "1"), Field.of("b", "2")),
                read(train, HEAVY).body());
    }

    @RepeatedTest(SEEDS)
    void itIsDraftedAgainIfItsClockIsLeftMeanwhile() {
        send("heavy", Op.PATCH, Merge.KEEP, key, Field.of("old", "2"));
        fleet.runFor(ofSeconds(1));
        depot.jumpWallClock(10_000);
        fleet.runFor(ofSeconds(15));
        assertEquals(List.of(), answered);

        fleet.runUntil(() -> !answered.isEmpty());
        finish();
        assertEquals(List.of(Field.of("old", "2")), read(train, HEAVY).body());
        assertEquals(List.of(), read(train, HEAVY).conflicts());
    }

    @RepeatedTest(SEEDS)
    void itsConditionIsCheckedAgainWhenItIsCommitted() {
        var absent = new Edit(
                Op.PUT,
                Merge.LATEST,
                new Key(key.collection(), "new"),
                List.of(),
                List.of(),
                new Precondition.Absent());
        var heavy = new Edit(Op.PATCH, Merge.KEEP, key, List.of(), List.of());
        List<WriteOutcome> outcomes = new ArrayList<>();
        depot.loop().run(() -> depot.replica().write(List.of(heavy, absent), outcomes::add));
        fleet.runFor(ofSeconds(5));
        // The train's write is logged before the draft is made, and shown only between that and its commit.
        depot.slowDown(Lane.APPLY, 7_000, 7_001);
        save(train, Op.PUT, Merge.LATEST, "new", Field.of("severity", "5"));
        fleet.runFor(ofSeconds(2));
        depot.slowDown(Lane.COMMIT, 7_000, 7_001);
        fleet.runUntil(() -> !outcomes.isEmpty());
        depot.workWithoutDelay();
        finish();

        assertEquals(List.of(new WriteOutcome.PreconditionFailed(1)), outcomes);
        assertEquals(List.of(Field.of("severity", "5")), read(train, "new").body());
    }

    @RepeatedTest(SEEDS)
    void itIsRefusedAtOnceIfThereIsRoomToLogItButNoneToShowIt() {
        depot.workWithoutDelay();
        depot.leaveRoomFor(10_000);
        List<WriteOutcome> outcomes = new ArrayList<>();
        var heavy = new Edit(Op.PUT, Merge.KEEP, key, List.of(), List.of());
        depot.loop().run(() -> depot.replica().write(List.of(heavy), outcomes::add));
        fleet.runFor(ofSeconds(1));

        assertEquals(List.of(new WriteOutcome.DiskFull()), outcomes);
    }

    @RepeatedTest(1)
    void itSurvivesAPowerCutAtEveryDiskOperation() {
        for (int operations = 0; answered.isEmpty(); operations++) {
            startAfresh();
            addFleet();
            depot.workWithoutDelay();
            depot.cutPowerAfter(operations);
            send("heavy", Op.PUT, Merge.KEEP, key, Field.of("a", "1"));
            fleet.runUntil(() -> !depot.isUp() || !answered.isEmpty());
            finish();
        }
        assertEquals(List.of(Field.of("a", "1")), read(train, HEAVY).body());
    }

    private void send(String name, Op op, Merge merge, Key record, Field... fields) {
        var edit = new Edit(op, merge, record, List.of(fields), List.of());
        depot.loop()
                .run(() -> depot.replica().write(List.of(edit), outcome -> {
                    assertInstanceOf(WriteOutcome.Saved.class, outcome);
                    answered.add(name);
                }));
    }
}
