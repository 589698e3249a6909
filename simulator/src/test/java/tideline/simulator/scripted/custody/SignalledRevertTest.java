package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.RevertedException;
import tideline.sync.model.WriteOutcome;

/** A machine that has some sign of its revert uses no tag twice. {@link Revert} checks each tag. */
class SignalledRevertTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void addFleet() {
        fleet.reclaimAfter(10_000);
        depot = addDepots(2).getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
    }

    /** Without a signal, the second set is lost here, and the deleted record can come back. */
    @RepeatedTest(SEEDS)
    void nothingIsLostThoughTheFirstSetHasLeftNoTraceAndTheWriterRestarts() {
        var revert = new Revert(fleet, train, 2);
        revert.write("first", 1);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAtEveryDepot());
        revert.deleteFirst("first", depot);
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        keepWriting();

        Runnable exit = fleet.network().isolate(train);
        goBackAndWrite(revert, "second");
        train.cutPower();
        train.start();
        exit.run();

        finish();
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void twoRevertsOfADepotToOneSnapshotShareNeitherAClockNorARollCall() {
        var revert = new Revert(fleet, depot, 0);
        revert.write("first", 5);
        Set<String> diskIds = new HashSet<>();
        for (String label : List.of("second", "third")) {
            fleet.runUntil(() -> revert.areAllAnswered() && revert.isAtEveryDepot());
            goBackAndWrite(revert, label);
            fleet.runFor(ofSeconds(1));
            assertTrue(diskIds.add(depot.replica().retryWindow().orElseThrow().diskId()));
        }

        finish();
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void itIsRestoringAndDoubtsKeysFromTheInstantOfTheSignalUntilItsRollCallIsOver() {
        Runnable exit = fleet.network().isolate(train);
        train.signalRevert();
        for (int second = 0; second < 3; second++) {
            assertEquals(ReplicaState.RESTORING, train.replica().state());
            assertTrue(train.replica().retryWindow().isPresent());
            fleet.runFor(ofSeconds(1));
        }

        exit.run();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aRequestFromBeforeTheSnapshotIsNotSavedAgain() {
        var edit = new Edit(Op.PUT, Merge.KEEP, new Key("notes", "old"), List.of(), List.of());
        List<WriteOutcome> outcomes = new ArrayList<>();
        train.slowDown(Lane.COMMIT, 50, 100);
        train.loop().run(() -> train.replica().write(List.of(edit), outcomes::add));

        train.signalRevert();
        fleet.runUntil(() -> !outcomes.isEmpty());

        assertInstanceOf(
                RevertedException.class,
                assertInstanceOf(WriteOutcome.Failed.class, outcomes.getFirst()).cause());
        finish();
        assertNull(read(depot, "old"));
    }

    @RepeatedTest(SEEDS)
    void aWriteIsMadeAgainIfASignComesWhileItIsBeingMade() {
        long before = clockOfAWrite("before");
        train.migrateAfterNextLook();

        assertNotEquals(before, clockOfAWrite("after"));
        assertEquals(ReplicaState.CURRENT, train.replica().state());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aGapCostsAClockButAStallingReplicaOpensOnlyAFew() {
        Set<Long> clocks = new HashSet<>(Set.of(clockOfAWrite("first")));
        for (int stall = 0; stall < 30; stall++) {
            stall(5);
            clocks.add(clockOfAWrite("after-" + stall));
        }
        assertEquals(3, clocks.size());

        stall(60);
        assertFalse(clocks.contains(clockOfAWrite("last")));
        finish();
    }

    private void goBackAndWrite(Revert revert, String label) {
        boolean[] hasWritten = {false};
        revert.revertWithSignal(() -> {
            revert.write(label, 12);
            hasWritten[0] = true;
        });
        fleet.runUntil(() -> hasWritten[0] && revert.areAllAnswered());
    }

    private void stall(int seconds) {
        train.loop().pause();
        fleet.runFor(ofSeconds(seconds));
        train.loop().resume();
    }

    private long clockOfAWrite(String id) {
        save(train, Op.PUT, Merge.KEEP, id);
        return read(train, id).tag().clock();
    }
}
