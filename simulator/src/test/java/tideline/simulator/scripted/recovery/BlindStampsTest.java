package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

/** One record was written under a clock that is ten hours ahead. A train that has shown it loses its store in a tunnel. */
class BlindStampsTest extends Script {
    private static final Field FIRST = Field.of("aspect", "1");
    private static final Field SECOND = Field.of("aspect", "2");

    private Machine depot;
    private Machine train;
    private Runnable leaveTunnel;

    @BeforeEach
    void loseStoreInTunnel() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        Machine fast = fleet.addTrain("fast", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(fast);
        fast.kill();
        fast.jumpWallClock(ofHours(10).toMillis());
        fast.start();
        save(fast, Op.PUT, Merge.LATEST, "ahead", Field.of("aspect", "0"));
        back.run();
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        leaveTunnel = fleet.network().isolate(train);
        train.loseStore();
        train.start();
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteToAnotherRecordLosesToALaterWrite() {
        save(train, Op.PUT, Merge.LATEST, "signal", FIRST);
        fleet.runFor(ofMinutes(5));
        save(depot, Op.PUT, Merge.LATEST, "signal", SECOND);
        finish();
        assertEquals(List.of(SECOND), read(depot, "signal").body());
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteOutranksTheValueFromFarAheadInItsOwnRecord() {
        for (Merge merge : Merge.values()) {
            startAfresh();
            loseStoreInTunnel();
            save(train, Op.PATCH, merge, "ahead", FIRST);
            save(train, Op.PATCH, merge, "ahead", SECOND);
            finish();
            assertEquals(List.of(SECOND), read(depot, "ahead").body());
            assertEquals(List.of(), read(depot, "ahead").conflicts());
        }
    }

    @RepeatedTest(SEEDS)
    void theLaterOfABlindAndAConcurrentWriteWinsInTheRecordFromFarAhead() {
        for (boolean isBlindLater : List.of(false, true)) {
            startAfresh();
            loseStoreInTunnel();
            save(isBlindLater ? depot : train, Op.PUT, Merge.LATEST, "ahead", FIRST);
            fleet.runFor(ofSeconds(10));
            save(isBlindLater ? train : depot, Op.PUT, Merge.LATEST, "ahead", SECOND);
            finish();
            assertEquals(List.of(SECOND), read(depot, "ahead").body());
        }
    }

    @RepeatedTest(SEEDS)
    void aDepotRaisesABlindWriteBeforeTheRefillHasEnded() {
        save(train, Op.PUT, Merge.LATEST, "signal", FIRST);
        save(train, Op.PUT, Merge.LATEST, "ahead", FIRST);
        train.slowDown(Lane.APPLY, 20_000, 20_001);
        leaveTunnel.run();
        fleet.runFor(ofSeconds(15));
        assertEquals(ReplicaState.RESTORING, train.state());
        assertEquals(0, train.status().unsentWrites());
        assertEquals(List.of(FIRST), read(depot, "ahead").body());

        finish();
        assertEquals(List.of(FIRST), read(depot, "signal").body());
    }

    @RepeatedTest(SEEDS)
    void aBlindDeleteRemovesTheRaisedCopyOfAnEarlierBlindWrite() {
        save(train, Op.PUT, Merge.KEEP, "ahead", FIRST);
        // So that the two are admitted apart.
        save(train, 1_000);
        save(train, Op.DELETE, Merge.KEEP, "ahead");
        finish();
        assertNull(read(depot, "ahead"));
    }

    @RepeatedTest(SEEDS)
    void aDiskThatIsRolledBackGivesNoTagASecondStamp() {
        save(train, Op.PUT, Merge.LATEST, "ahead", FIRST);
        DiskImage backup = train.backUp();
        finish();
        fleet.network().isolate(train);
        train.restore(backup);
        train.start();
        train.acceptLoss();
        fleet.runUntil(() -> read(train, "ahead") != null);
        finish();
        assertEquals(List.of(FIRST), read(train, "ahead").body());
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void copiesDoNotShareARunningClockThatIsChosenAtTheSameMoment() {
        save(train, Op.PUT, Merge.LATEST, "ahead", FIRST);
        // So the next commit, which admits that write, leaves the running clock.
        train.jumpWallClock(ofMinutes(2).toMillis());
        finish();
        save(train, Op.PUT, Merge.LATEST, "ahead", SECOND);
        finish();
        assertEquals(List.of(SECOND), read(depot, "ahead").body());
    }

    @RepeatedTest(1)
    void theStampsAreRightAfterAPowerCutAtAnyPointOfTheRefill() {
        for (int operations = 0; operations < 120; operations += 3) {
            startAfresh();
            loseStoreInTunnel();
            save(train, Op.PUT, Merge.LATEST, "ahead", FIRST);
            save(train, Op.PUT, Merge.LATEST, "signal", FIRST);
            fleet.runFor(ofSeconds(1));
            save(depot, Op.PUT, Merge.LATEST, "signal", SECOND);
            train.cutPowerAfter(operations);
            leaveTunnel.run();
            fleet.runFor(ofSeconds(20));
            finish();
            assertEquals(List.of(FIRST), read(depot, "ahead").body());
            assertEquals(List.of(SECOND), read(depot, "signal").body());
        }
    }

    @RepeatedTest(SEEDS)
    void restoringEndsThoughClientsNeverStopWriting() {
        writeEvery(ofMillis(10));
        keepWriting(train);
        fleet.runFor(ofSeconds(3));
        leaveTunnel.run();
        fleet.runUntil(() -> train.state() != ReplicaState.RESTORING);
        finish();
    }

    @RepeatedTest(SEEDS)
    void acceptingTheLossStampsAndShowsTheBlindWrites() {
        save(train, Op.PUT, Merge.LATEST, "signal", FIRST);
        train.acceptLoss();
        fleet.runUntil(() -> train.state() != ReplicaState.RESTORING);
        assertEquals(List.of(FIRST), read(train, "signal").body());
        save(depot, Op.PUT, Merge.LATEST, "signal", SECOND);
        finish();
        assertEquals(List.of(SECOND), read(depot, "signal").body());
    }

    @RepeatedTest(SEEDS)
    void aValueFromFarAheadThatComesBackAfterTheLossWasAcceptedHidesNoBlindWrite() {
        for (Merge merge : Merge.values()) {
            for (Op op : List.of(Op.PUT, Op.PATCH)) {
                startAfresh();
                loseStoreInTunnel();
                save(train, op, merge, "ahead", FIRST);
                save(train, op, merge, "ahead", SECOND);
                acceptLoss();

                finish();

                assertEquals(List.of(SECOND), read(depot, "ahead").body());
                assertEquals(List.of(), read(depot, "ahead").conflicts());
            }
        }
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteThatWasDeletedSinceIsNotRaisedWhenTheValueFromFarAheadComesBack() {
        save(train, Op.PUT, Merge.KEEP, "ahead", Field.of("lamp", "1"));
        acceptLoss();
        save(train, Op.DELETE, Merge.KEEP, "ahead");

        finish();

        assertNull(read(depot, "ahead"));
    }

    @RepeatedTest(SEEDS)
    void aValueFromFarAheadThatComesBackHidesNoOrdinaryWriteThatFollowedTheAcceptedLoss() {
        for (boolean followsBlindWrite : List.of(false, true)) {
            startAfresh();
            loseStoreInTunnel();
            if (followsBlindWrite) {
                save(train, Op.PUT, Merge.LATEST, "ahead", FIRST);
            }
            acceptLoss();
            train.kill();
            train.start();
            save(train, Op.PUT, Merge.LATEST, "ahead", SECOND);
            finish();

            assertEquals(List.of(SECOND), read(depot, "ahead").body());
            assertTrue(train.disk().list().stream().noneMatch(name -> name.contains("exposed-")));
        }
    }

    @RepeatedTest(SEEDS)
    void aValueFromFarAheadThatComesBackUndoesNoLatestDelete() {
        save(train, Op.DELETE, Merge.LATEST, "ahead");
        acceptLoss();
        finish();

        assertNull(read(depot, "ahead"));
    }

    @RepeatedTest(1)
    void aWriteAfterTheAcceptedLossStandsAfterAPowerCutAtAnyPointOfTheValuesReturn() {
        for (int operations = 0; operations < 150; operations += 6) {
            startAfresh();
            loseStoreInTunnel();
            acceptLoss();
            save(train, Op.PUT, Merge.LATEST, "ahead", FIRST);
            train.cutPowerAfter(operations);
            leaveTunnel.run();
            fleet.runFor(ofSeconds(20));
            finish();

            assertEquals(List.of(FIRST), read(depot, "ahead").body(), "after " + operations + " operations");
        }
    }

    private void acceptLoss() {
        train.acceptLoss();
        fleet.runUntil(() -> train.state() != ReplicaState.RESTORING);
    }
}
