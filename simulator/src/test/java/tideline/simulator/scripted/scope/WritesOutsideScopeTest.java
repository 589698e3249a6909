package tideline.simulator.scripted.scope;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.record.update.Operators;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;

/** A scoped train cannot read what such a write replaces, so the depot that admits it must. */
class WritesOutsideScopeTest extends Script {
    private static final RangeSet SCOPE = RangeSet.parse(List.of("notes/in"));
    private static final Field OLD = Field.of("a", "1");
    private static final Field NEW = Field.of("a", "2");
    private static final Field RIVAL = Field.of("a", "3");

    private Machine depot;
    private Machine train;

    @RepeatedTest(SEEDS)
    void oneBatchReplacesAndDeletesRecordsOnBothSidesOfTheScope() {
        startWith(2, "in-1", "in-2", "out-1", "out-2");

        fleet.clients()
                .write(
                        train,
                        List.of(
                                edit(Op.PUT, "in-1", NEW),
                                edit(Op.PUT, "out-1", NEW),
                                edit(Op.DELETE, "in-2"),
                                edit(Op.DELETE, "out-2")));
        finish();

        for (String id : List.of("in-1", "out-1")) {
            assertEquals(List.of(NEW), read(depot, id).body());
            assertEquals(List.of(), read(depot, id).conflicts());
        }
        assertNull(read(depot, "in-2"));
        assertNull(read(depot, "out-2"));
    }

    @RepeatedTest(SEEDS)
    void aDeleteOutsideTheScopeSparesAValueThatTheCoverLacked() {
        startWith(2, "out");
        fleet.network().isolate(train);

        save(depot, Op.PUT, Merge.KEEP, "out", RIVAL);
        save(train, Op.DELETE, Merge.KEEP, "out");
        save(train, Op.PUT, Merge.KEEP, "in", NEW);
        assertEquals(List.of(NEW), read(train, "in").body());
        finish();

        assertEquals(List.of(RIVAL), read(depot, "out").body());
    }

    @RepeatedTest(SEEDS)
    void aDeleteOutsideTheScopeThatSurvivesAPowerCutTakesEffect() {
        int survivals = 0;
        for (int operations = 0; operations < 14; operations++) {
            startAfresh();
            startWith(2, "out");
            fleet.network().isolate(train);
            train.cutPowerAfter(operations);
            fleet.clients().write(train, List.of(edit(Op.DELETE, "out")));
            fleet.runFor(ofSeconds(4));
            finish();

            boolean hasSurvived =
                    !fleet.ledger().writtenBy("train", depot.shown()).isEmpty();
            assertEquals(hasSurvived, read(depot, "out") == null, "after " + operations + " operations");
            survivals += hasSurvived ? 1 : 0;
        }
        assertTrue(survivals > 0);
    }

    @RepeatedTest(SEEDS)
    void aDamagedTrainsDeleteOutsideTheScopeTakesEffectDespiteAStampFromFarAhead() {
        startWith(2, "out", "in");
        Machine hasty = fleet.addTrain("hasty", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(hasty);
        hasty.jumpWallClock(ofDays(400).toMillis());
        save(hasty, Op.PUT, Merge.KEEP, "in-far", RIVAL);
        exit.run();
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(train);
        train.loseStore();
        train.start();

        fleet.clients().write(train, List.of(edit(Op.DELETE, "out"), edit(Op.PUT, "in-far", NEW)));
        finish();

        assertNull(read(depot, "out"));
        assertEquals(List.of(NEW), read(depot, "in-far").body());
        assertEquals(List.of(), read(depot, "in-far").conflicts());
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainGivesItsWritesBackToAnOnlyDepotThatLostThem() {
        startWith(1);
        Machine full = fleet.addTrain("full", "depot-1");
        fleet.converge();
        fleet.network().isolate(full);
        save(train, Op.PUT, Merge.KEEP, "out", NEW);
        save(train, Op.PUT, Merge.KEEP, "in", NEW);
        fleet.runFor(ofSeconds(20));
        assertEquals(0, train.status().outbox().unsettledWrites());

        depot.restore(DiskImage.blank());
        finish();

        assertEquals(List.of(NEW), read(full, "out").body());
        assertEquals(List.of(NEW), read(full, "in").body());
    }

    @RepeatedTest(SEEDS)
    void aTunnelsWritesOnAlternateSidesOfTheScopeAreAdmittedTogether() {
        fleet.tune(SyncTuning.DEFAULT);
        startWith(2, "in", "out");
        Runnable exit = fleet.network().isolate(train);
        for (int i = 0; i < 100; i++) {
            save(train, Op.PUT, Merge.KEEP, i % 2 == 0 ? "in" : "out", Field.of("a", Integer.toString(i)));
        }
        depot.weakenCore(500);

        exit.run();
        fleet.runUntil(() -> train.status().unsentWrites() == 0);
        fleet.runFor(ofSeconds(5));

        assertEquals(List.of(Field.of("a", "99")), read(depot, "out").body());
        assertEquals(List.of(), read(depot, "out").conflicts());
    }

    @RepeatedTest(SEEDS)
    void aDepotsRunsShowWhichValueAWriteReplacedInARecordThatHasChangedSince() {
        startWith(2);
        Machine other = fleet.at("depot-2");
        Machine third = fleet.addTrain("third", "depot-1");
        fleet.converge();
        save(other, Op.PATCH, Merge.KEEP, "out..1", Field.of("b", "1"));
        save(third, Op.PATCH, Merge.KEEP, "out..1", OLD);
        fleet.converge();
        fleet.network().isolate(train);
        save(train, Op.PATCH, Merge.KEEP, "out..1", NEW);
        save(depot, Op.PATCH, Merge.KEEP, "out..1", Field.of("b", "2"));
        keepWriting(depot, other, third);
        fleet.runFor(ofSeconds(20));
        assertTrue(depot.disk().list().stream().anyMatch(name -> name.contains("run")));

        finish();

        assertEquals(List.of(NEW, Field.of("b", "2")), read(depot, "out..1").body());
        assertEquals(List.of(), read(depot, "out..1").conflicts());
    }

    @RepeatedTest(SEEDS)
    void aWriteOutsideTheScopeOutranksAnEarlierOneWhoseClockWasFarAhead() {
        startWith(2);
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        train.jumpWallClock(ofDays(1).toMillis());
        save(train, Op.PUT, Merge.LATEST, "out", OLD);
        train.jumpWallClock(-ofDays(1).toMillis());

        save(train, Op.PUT, Merge.KEEP, "out", NEW);
        finish();

        assertEquals(List.of(NEW), read(depot, "out").body());
    }

    @RepeatedTest(SEEDS)
    void aRefilledTrainDoesNotWriteAgainWhatItsStoreNeverHeld() {
        startWith(2);
        save(train, Op.PUT, Merge.KEEP, "out", OLD);
        runUntilCaughtUp(depot);
        save(depot, Op.DELETE, Merge.KEEP, "out");

        train.damageLog(disk ->
                disk.list().stream().filter(name -> name.endsWith(".log")).forEach(disk::delete));
        finish();
        fleet.runFor(ofSeconds(10));

        assertNull(read(depot, "out"));
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void anyEditsLeaveARecordOutsideTheScopeAsTheyLeaveItsTwinWithin() {
        startWith(2);
        editTwins();
    }

    @RepeatedTest(SEEDS)
    void aDamagedTrainsBatchRemovesNoFieldThatItLeavesAlone() {
        startWith(2, "in-1");
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(train);
        train.loseStore();
        train.start();

        save(train, Op.PUT, Merge.KEEP, "in", NEW);
        fleet.clients()
                .write(
                        train,
                        List.of(edit(Op.PATCH, "in", Field.of("b", "1")), edit(Op.PATCH, "in", Field.tombstone("b"))));
        finish();

        assertEquals(List.of(NEW), read(depot, "in").body());
    }

    @RepeatedTest(SEEDS)
    void aWriteOutsideTheScopeOutranksASubstampThatIsALittleAhead() {
        startWith(2);
        Machine hasty = fleet.addTrain("hasty", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(hasty);
        fleet.runFor(ofSeconds(15));
        hasty.jumpWallClock(ofDays(1).toMillis());
        save(hasty, Op.PUT, Merge.LATEST, "out", OLD);
        hasty.jumpWallClock(-ofDays(1).minusSeconds(50).toMillis());
        save(hasty, Op.PUT, Merge.LATEST, "out", RIVAL);
        exit.run();
        runUntilCaughtUp(train);

        save(train, Op.PUT, Merge.LATEST, "out", NEW);
        finish();

        assertEquals(List.of(NEW), read(depot, "out").body());
    }

    @RepeatedTest(SEEDS)
    void aStampFromFarAheadInAnotherRecordMakesNoWriteOutsideTheScopeHideALaterOne() {
        startWithStampFromFarAheadIn("other", Merge.LATEST);
        fleet.network().isolate(train);

        save(train, Op.PUT, Merge.LATEST, "out", OLD);
        fleet.runFor(ofSeconds(5));
        save(depot, Op.PUT, Merge.LATEST, "out", NEW);
        finish();

        assertEquals(List.of(NEW), read(depot, "out").body());
    }

    @RepeatedTest(SEEDS)
    void theLaterOfTwoWritesThatFollowAStampFromFarAheadWinsThoughOneIsOutsideItsScope() {
        for (Merge merge : Merge.values()) {
            for (boolean isTrainLater : List.of(false, true)) {
                startAfresh();
                startWithStampFromFarAheadIn("out", merge);
                fleet.network().isolate(train);

                save(isTrainLater ? depot : train, Op.PUT, merge, "out", OLD);
                fleet.runFor(ofSeconds(5));
                save(isTrainLater ? train : depot, Op.PUT, merge, "out", NEW);
                finish();

                assertEquals(List.of(NEW), read(depot, "out").body());
            }
        }
    }

    @RepeatedTest(SEEDS)
    void twoDepotsThatEachRaiseAWriteLeaveOneValueWhichADeleteAtEitherRemoves() {
        for (boolean isDeleted : List.of(false, true)) {
            startAfresh();
            startWithStampFromFarAheadIn("out", Merge.KEEP);
            Machine other = fleet.at("depot-2");
            Machine roaming = fleet.addScopedTrain("roaming", SCOPE, "depot-1", "depot-2");
            fleet.converge();
            Runnable rejoin = fleet.network().isolate(other);
            save(roaming, Op.PUT, Merge.KEEP, "out", NEW);
            runUntilCaughtUp(depot);
            fleet.network().isolate(depot);
            rejoin.run();
            runUntilCaughtUp(other);
            assertNotEquals(read(depot, "out").tag(), read(other, "out").tag());
            if (isDeleted) {
                save(depot, Op.DELETE, Merge.KEEP, "out");
            }
            finish();

            if (isDeleted) {
                assertNull(read(other, "out"));
            } else {
                assertEquals(List.of(NEW), read(other, "out").body());
                assertEquals(List.of(), read(other, "out").conflicts());
            }
        }
    }

    @RepeatedTest(SEEDS)
    void aResetOutsideTheScopeCancelsJustTheIncrementsThatItHadSeenOfSourcesThatWentOn() {
        startWith(2);
        List<Edit> resets = new ArrayList<>();
        for (Merge merge : Merge.values()) {
            for (Op op : Op.values()) {
                List<Field> fields = op == Op.DELETE ? List.of() : List.of(Field.of("n", "0"));
                resets.add(new Edit(op, merge, new Key("notes", "out-" + resets.size()), fields, List.of()));
            }
        }
        addTo(resets, 1, 1);
        addTo(resets, 2, 2);
        runUntilCaughtUp(train);
        fleet.network().isolate(train);

        fleet.clients().write(train, resets);
        fleet.runFor(ofSeconds(1));
        addTo(resets, 4, 5);
        addTo(resets, 8, 7);
        finish();

        for (Edit reset : resets) {
            assertEquals(
                    List.of(Field.of("n", "512")), read(depot, reset.key().id()).body(), reset.toString());
        }
    }

    /** The depot adds an amount, and a client's total reaches 100 for each step of its sequence. */
    private void addTo(List<Edit> records, int amount, int sequence) {
        for (Edit each : records) {
            String id = each.key().id();
            save(depot, Op.PATCH, Merge.KEEP, id, Operators.increment("n", amount));
            save(depot, Op.PATCH, Merge.KEEP, id, Operators.clientTotal("n", "tablet", sequence, 100L * sequence));
        }
    }

    private void startWithStampFromFarAheadIn(String id, Merge merge) {
        startWith(2);
        Machine hasty = fleet.addTrain("hasty", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(hasty);
        hasty.jumpWallClock(ofDays(400).toMillis());
        save(hasty, Op.PUT, merge, id, RIVAL);
        exit.run();
        fleet.converge();
    }

    private void editTwins() {
        for (int round = 0; round < 25; round++) {
            Machine writer = fleet.random().nextInt(4) == 0 ? depot : train;
            for (int batches = fleet.random().nextInt(1, 4); batches > 0; batches--) {
                List<Edit> twins = new ArrayList<>();
                for (int edits = fleet.random().nextInt(1, 4); edits > 0; edits--) {
                    Op op = fleet.random().nextInt(3) > 0
                            ? Op.PATCH
                            : Op.values()[fleet.random().nextInt(Op.values().length)];
                    Field[] fields = Stream.of("a", "b", "c")
                            .filter(_ -> op != Op.DELETE && fleet.random().nextBoolean())
                            .map(name -> op == Op.PATCH && fleet.random().nextInt(3) == 0
                                    ? Field.tombstone(name)
                                    : Field.of(
                                            name,
                                            Integer.toString(fleet.random().nextInt(1_000))))
                            .toArray(Field[]::new);
                    twins.addAll(List.of(edit(op, "in", fields), edit(op, "out", fields)));
                }
                fleet.clients().write(writer, twins);
                fleet.runUntil(fleet.clients()::allAnswered);
            }
            fleet.converge();
            assertEquals(contentsOf("in"), contentsOf("out"), "round " + round);
        }
    }

    private String contentsOf(String id) {
        return read(depot, id) instanceof Merged record
                ? record.body() + " with conflicts: " + record.conflicts().size()
                : "absent";
    }

    @RepeatedTest(SEEDS)
    void historiesThatWereReadForAnEarlierPassShowWhichValueAWriteReplaced() {
        fleet.tune(SyncTuning.DEFAULT);
        startWith(2);
        Machine other = fleet.at("depot-2");
        Machine third = fleet.addTrain("third", "depot-1");
        fleet.converge();
        List<String> ids = List.of("out-a", "out-b", "out-c");
        ids.forEach(id -> save(other, Op.PATCH, Merge.KEEP, id, Field.of("b", "1")));
        ids.forEach(id -> save(third, Op.PATCH, Merge.KEEP, id, OLD));
        fleet.converge();
        fleet.network().isolate(train);
        for (String id : ids) {
            List<Edit> wholePass = new ArrayList<>(List.of(edit(Op.PATCH, id, NEW)));
            while (wholePass.size() < 1_000) {
                wholePass.add(edit(Op.PUT, "new-" + id + wholePass.size(), NEW));
            }
            fleet.clients().write(train, wholePass);
            fleet.runUntil(fleet.clients()::allAnswered);
            save(depot, Op.PATCH, Merge.KEEP, id, Field.of("b", "2"));
        }
        keepWriting(depot, other, third);
        fleet.runFor(ofSeconds(20));
        assertTrue(depot.disk().list().stream().anyMatch(name -> name.contains("run")));

        finish();

        for (String id : ids) {
            assertEquals(List.of(NEW, Field.of("b", "2")), read(depot, id).body());
            assertEquals(List.of(), read(depot, id).conflicts());
        }
    }

    private void startWith(int depots, String... ids) {
        fleet.issueCertificates();
        depot = addDepots(depots).getFirst();
        train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        for (String id : ids) {
            save(depot, Op.PUT, Merge.KEEP, id, OLD);
        }
        runUntilCaughtUp(train);
    }

    private static Edit edit(Op op, String id, Field... fields) {
        return new Edit(op, Merge.KEEP, new Key("notes", id), List.of(fields), List.of());
    }
}
