package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.simulator.model.Ledger;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message.CompareWrites;

/** Reverts whose first branch has left every log, so that only the records can show it. {@link ForksTest} has the others. */
class OldForksTest extends Script {
    private static final Duration BEYOND_RECLAIMING = BEYOND_RETENTION.multipliedBy(2);
    private static final List<Integer> SHORTER_AND_LONGER = List.of(3, 12);

    private Revert revert;

    @RepeatedTest(SEEDS)
    void aRestartedWriterLosesNothingThoughTheDepotHasReclaimed() {
        for (int secondWrites : SHORTER_AND_LONGER) {
            Machine train = startReclaimingFleet();
            fork(train, secondWrites);
            train.cutPower();
            train.start();

            finish();
        }
    }

    /** Nothing stands under the tags of the first question, which covers fewer writes than these. */
    @RepeatedTest(1)
    void evenIfOnlyALaterQuestionShowsTheFork() {
        Machine train = startReclaimingFleet();
        revert = new Revert(fleet, train, 0);
        for (int i = 0; i < CompareWrites.MOST_HASHES + 10; i++) {
            revert.write("overwritten", 1);
        }
        passTime(fleet.at("depot-1"));
        writeSecondBranch(train, CompareWrites.MOST_HASHES + 20);
        train.cutPower();

        finish();
    }

    /** A writer whose stamps are ahead of its wall clock only counts them up, so both branches have the same ones. */
    @RepeatedTest(SEEDS)
    void twoWritesThatDifferOnlyInTheirValuesBothSurvive() {
        Machine train = startReclaimingFleet();
        save(train, 1);
        train.jumpWallClock(-RETENTION.toMillis());
        revert = new Revert(fleet, train, 0);
        var key = new Key(Ledger.FORKED_COLLECTION, "reading");
        revert.put(key, Field.of("n", "\"before the revert\""));
        passTime(fleet.at("depot-1"));
        fleet.network().isolate(train);
        revert.revert();
        revert.put(key, Field.of("n", "0"));
        fleet.runUntil(revert::areAllAnswered);

        finish();

        for (Machine machine : fleet.machines()) {
            Merged record = machine.process().store().shown().get(key);
            assertEquals(1, record.conflicts().size(), () -> machine + " shows " + record);
        }
    }

    @RepeatedTest(1)
    void aWriteBeyondTheEndOfTheFirstBranchLeavesItsValueAsAConflict() {
        for (int earlierWrites : List.of(0, CompareWrites.MOST_HASHES + 10)) {
            Machine train = startReclaimingFleet();
            revert = new Revert(fleet, train, 0);
            var key = new Key(Ledger.FORKED_COLLECTION, "report");
            revert.write("first", earlierWrites);
            revert.put(key, Field.of("n", "\"cracked rail\""));
            passTime(fleet.at("depot-1"));
            writeSecondBranch(train, earlierWrites + 30);
            revert.put(key, Field.of("n", "\"loose bolt\""));
            fleet.runUntil(revert::areAllAnswered);

            finish();

            for (Machine machine : fleet.machines()) {
                Merged record = machine.process().store().shown().get(key);
                assertEquals(1, record.conflicts().size(), () -> machine + " shows " + record);
            }
        }
    }

    @RepeatedTest(SEEDS)
    void norDoesOneThatHasLostItsLogAndStore() {
        for (int secondWrites : SHORTER_AND_LONGER) {
            Machine train = startReclaimingFleet();
            save(train, 3);
            Runnable exit = fork(train, secondWrites);
            loseLogAndStore(train);

            exit.run();

            requireBothBranchesOnceCurrent(train);
            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void writesThatOnlyANeighbourHasTakenSurviveThoughTheDepotHasReclaimed() {
        for (int secondWrites : SHORTER_AND_LONGER) {
            startAfresh();
            fleet.reclaimAfter(10_000);
            forkIntoNeighbour(secondWrites);

            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aNeighbourThatTookTheSecondBranchGetsTheFirstAndNoValueTwice() {
        for (int secondWrites : SHORTER_AND_LONGER) {
            startAfresh();
            fleet.reclaimAfter(ReplicaSettings.NEVER);
            forkIntoNeighbour(secondWrites).run();
            fleet.runFor(ofSeconds(20));

            finish();

            fleet.at("depot-1").process().store().shown().records().forEach((key, state) -> {
                if (key.collection().equals(Ledger.FORKED_COLLECTION) && state.visible(key) instanceof Merged record) {
                    assertEquals(List.of(), record.conflicts());
                }
            });
        }
    }

    @RepeatedTest(SEEDS)
    void aDepotThatDialsNobodyRegainsTheFirstBranch() {
        for (String name : List.of("train-1", "depot-0", "depot-2")) {
            startAfresh();
            Machine hub = fleet.addDepot("depot-1");
            Machine caller =
                    name.startsWith("train") ? fleet.addTrain(name, "depot-1") : fleet.addDepot(name, "depot-1");
            fleet.converge();
            writeFirstBranch(hub);
            passTime(caller);

            writeSecondBranch(hub, 12);

            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aWriterIsNotCurrentUntilItHasTheFirstBranch() {
        Machine train = startReclaimingFleet();

        fork(train, 12).run();

        requireBothBranchesOnceCurrent(train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aLostAcknowledgementAndALongAbsenceBringBackNoDeletedRecord() {
        for (boolean isDamaged : List.of(false, true)) {
            Machine train = startReclaimingFleet();
            Machine depot = fleet.at("depot-1");
            fleet.network().block(depot, train);
            save(train, Op.PUT, Merge.KEEP, "order", Field.of("limit", "20"));
            fleet.runUntil(() -> read(depot, "order") != null);
            fleet.network().isolate(train);
            save(train, Op.PUT, Merge.KEEP, "unsent", Field.of("limit", "40"));
            save(depot, Op.DELETE, Merge.KEEP, "order");
            passTime(depot);
            train.cutPower();
            if (isDamaged) {
                loseLogAndStore(train);
            }

            finish();

            assertNull(read(train, "order"));
            assertFalse(wasReported(ReplicaEvent.ForkFound.class));
        }
    }

    @RepeatedTest(SEEDS)
    void aRestartedWriterThatOnlyListsANeighbourUndoesNoAbsentTrainsDelete() {
        addDepots(2);
        Machine absent = fleet.addTrain("train-2", "depot-1");
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fork(train, 12);
        fleet.network().isolate(absent);
        revert.deleteFirst("first", absent);
        fleet.runUntil(revert::areAllAnswered);
        train.cutPower();
        train.start();
        exit.run();
        fleet.runFor(ofSeconds(30));

        finish();

        assertTrue(revert.isAllShownBy(train));
    }

    /** The depot then holds just what it would if it had received the second branch, and somebody had deleted that. */
    @ExpectedToFail(bug = "L17", saying = "replicas differ")
    @RepeatedTest(1)
    void aRestartedWriterLosesNothingThoughAllOfTheFirstBranchWasDeleted() {
        Machine train = startReclaimingFleet();
        revert = new Revert(fleet, train, 0);
        revert.write("first", 1);
        revert.deleteFirst("first");
        passTime(fleet.at("depot-1"));
        writeSecondBranch(train, 2);
        train.cutPower();

        finish();
    }

    @ExpectedToFail(bug = "L17", saying = "replicas differ")
    @RepeatedTest(1)
    void aNeighbourSavesTheSecondBranchThoughItsWriterNeverReachesADepot() {
        forkIntoNeighbour(3);

        fleet.scrap(fleet.at("train-1"));

        finish();
    }

    private Machine startReclaimingFleet() {
        startAfresh();
        fleet.reclaimAfter(10_000);
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        return train;
    }

    /** Returns what lets the neighbour reach the depots again. */
    private Runnable forkIntoNeighbour(int secondWrites) {
        addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        Runnable exit = fork(train, secondWrites);
        fleet.cutOffFromDepots(List.of(train));
        Runnable reachesDepots = fleet.cutOffFromDepots(List.of(neighbour));
        exit.run();
        neighbourIsBack.run();
        fleet.runUntil(() -> neighbour.shown().containsAll(train.shown()));
        return reachesDepots;
    }

    /** Returns what brings the train out of its tunnel. */
    private Runnable fork(Machine train, int secondWrites) {
        writeFirstBranch(train);
        passTime(fleet.at("depot-1"));
        return writeSecondBranch(train, secondWrites);
    }

    /** It deletes the first of two records that both branches share. */
    private void writeFirstBranch(Machine machine) {
        revert = new Revert(fleet, machine, 2);
        revert.deleteFirst("before");
        revert.write("first", 5);
    }

    private Runnable writeSecondBranch(Machine machine, int writes) {
        Runnable exit = fleet.network().isolate(machine);
        revert.revert();
        revert.write("second", writes);
        fleet.runUntil(revert::areAllAnswered);
        return exit;
    }

    private void passTime(Machine writer) {
        keepWriting(writer);
        fleet.runFor(BEYOND_RECLAIMING);
        keepWriting();
    }

    private void requireBothBranchesOnceCurrent(Machine machine) {
        fleet.runUntil(() -> machine.isUp() && machine.state() == ReplicaState.CURRENT);
        assertTrue(revert.isAllShownBy(machine));
    }

    private static void loseLogAndStore(Machine machine) {
        machine.cutPower();
        machine.damageLog(disk ->
                disk.list().stream().filter(name -> name.endsWith(".log")).forEach(disk::delete));
        machine.loseStore();
        machine.start();
    }
}
