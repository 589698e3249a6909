package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;

/** A machine is reverted together with its memory and its old time. Converging requires every write of both branches everywhere. */
class ForksTest extends Script {
    private static final int FIRST_WRITES = 5;

    @RepeatedTest(SEEDS)
    void bothBranchesReachEveryoneWhicheverIsLonger() {
        for (int secondWrites : new int[] {1, FIRST_WRITES, 12}) {
            startAfresh();
            Machine train = addFleet();

            fork(train, Duration.ZERO, secondWrites).run();

            finish();
            assertTrue(wasReported(ReplicaEvent.ForkFound.class));
            assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
        }
    }

    @RepeatedTest(SEEDS)
    void aMachineThatWritesNothingAfterItsRevertReissuesNothing() {
        Machine train = addFleet();

        fork(train, BEYOND_RETENTION, 0).run();

        finish();
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void aRestartedWriterGetsANewStoreIfTheFirstBranchHasLeftTheDepotsLog() {
        Machine train = addFleet();
        Runnable exit = fork(train, BEYOND_RETENTION, 12);
        train.cutPower();
        train.start();

        exit.run();

        finish();
        assertTrue(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void aRunningWriterLosesNothingThoughTheDepotHasReclaimedBeyondTheFirstBranch() {
        fleet.reclaimAfter(10_000);
        Machine train = addFleet();

        fork(train, BEYOND_RETENTION.multipliedBy(2), 12).run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseShowsAForkToo() {
        fleet.speak(ProtocolVersions.OLDEST);
        addDepots(2);
        fleet.speak(ProtocolVersions.NEWEST);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        fork(train, Duration.ZERO, 12).run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aNeighbourThatTookTheSecondBranchGetsTheFirstAndDeliversNeitherInPlaceOfTheOther() {
        addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        Runnable exit = fork(train, Duration.ZERO, 12);
        Runnable trainReachesDepot = fleet.cutOffFromDepots(List.of(train));
        Runnable neighbourReachesDepot = fleet.cutOffFromDepots(List.of(neighbour));
        neighbourIsBack.run();
        exit.run();
        fleet.runUntil(() -> neighbour.shown().containsAll(train.shown()));

        neighbourReachesDepot.run();
        fleet.runFor(ofSeconds(10));
        trainReachesDepot.run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void theDepotSuppliesTheFirstBranchIfANeighbourThatCannotHasShownTheFork() {
        for (boolean restarts : List.of(false, true)) {
            startAfresh();
            fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
            Machine train = findAForkAtANeighbourWhoseLogHasMovedOn();
            if (restarts) {
                train.cutPower();
            }

            finish();
            assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
        }
    }

    @RepeatedTest(SEEDS)
    void aWriterGetsANewStoreIfNeitherThatNeighbourNorTheDepotCanSupplyIt() {
        findAForkAtANeighbourWhoseLogHasMovedOn();

        finish();

        assertTrue(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void aRevertedDepotAndItsTrainEndUpWithBothBranches() {
        List<Machine> depots = addDepots(2);
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        fork(depots.getLast(), Duration.ZERO, 12).run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aPowerCutAtAnyPointOfTheReissueLosesNothing() {
        for (int operations = 0; operations < 40; operations += 3) {
            startAfresh();
            Machine train = addFleet();
            fork(train, Duration.ZERO, 12).run();
            fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));

            train.cutPowerAfter(operations);
            fleet.runFor(ofSeconds(10));

            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aFullDiskOnlyDelaysTheReissueAndNothingIsSaidToBeSentMeanwhile() {
        Machine train = addFleet();
        Runnable exit = fork(train, Duration.ZERO, 3);

        train.leaveRoomFor(0);

        exit.run();
        fleet.runFor(ofSeconds(20));

        assertTrue(train.status().unsentWrites() >= 3, fleet::toString);
        finish();
    }

    /** Its parked parcels and the depot's stream then race for the same tags. */
    @RepeatedTest(4 * SEEDS)
    void aWriterThatLosesItsLogAndStoreBeforeItLinksKeepsBothBranches() {
        Machine train = addFleet();
        save(train, 3);
        Runnable exit = fork(train, Duration.ZERO, 3);
        train.cutPower();
        train.damageLog(disk ->
                disk.list().stream().filter(name -> name.endsWith(".log")).forEach(disk::delete));
        train.loseStore();
        train.start();

        exit.run();

        finish();
    }

    /** The depot's map then names only a clock that the reverted machine has never heard of. */
    @RepeatedTest(SEEDS)
    void aMachineThatRestartedAndWroteBeforeItsRevertLosesNothing() {
        for (int secondWrites : List.of(3, 12)) {
            for (boolean restartsAfterRevert : List.of(false, true)) {
                startAfresh();
                Machine train = addFleet();
                var revert = new Revert(fleet, train, 2);
                for (String run : List.of("first", "restarted", "restarted-again")) {
                    revert.write(run, FIRST_WRITES);
                    fleet.runUntil(() -> revert.areAllAnswered() && revert.isAtEveryDepot());
                    train.kill();
                    train.start();
                }
                fleet.network().isolate(train);
                revert.revert();
                revert.write("second", secondWrites);
                fleet.runUntil(revert::areAllAnswered);
                if (restartsAfterRevert) {
                    train.kill();
                    train.start();
                    save(train, 1);
                }

                finish();
                assertTrue(wasReported(ReplicaEvent.ForkFound.class));
            }
        }
    }

    /** Such a depot settles no write until the train's log drops it, which here takes an hour. */
    @RepeatedTest(SEEDS)
    void aLaterUnsettledWriteDoesNotPutOffTheNewStore() {
        fleet.speak(ProtocolVersions.OLDEST);
        addDepots(2);
        fleet.speak(ProtocolVersions.NEWEST);
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 20_000));
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fork(train, BEYOND_RETENTION, 12).run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));
        writeEvery(Duration.ofMillis(100));
        keepWriting(train);
        fleet.runFor(Duration.ofSeconds(5));

        finish();

        assertTrue(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void theScrubRaisesNoAlarmWhileAForkIsBeingFound() {
        fleet.tune(TUNING.withScrubRate(1 << 20));
        Machine train = addFleet();
        Runnable exit = fork(train, Duration.ZERO, FIRST_WRITES);
        // A train that is catching up does not scrub, but one whose depot is cut off does.
        fleet.network().isolate(fleet.at("depot-2"));
        fleet.runFor(Duration.ofSeconds(12));
        train.slowDown(Lane.LIVE, 8_000, 8_001);

        exit.run();
        fleet.runFor(Duration.ofSeconds(30));

        finish();
        assertFalse(wasReported(ReplicaEvent.Diverged.class));
    }

    private Machine addFleet() {
        addDepots(2);
        fleet.addTrain("train-2", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        return train;
    }

    /** The neighbour then carries the writer's copies to the depots, which settle them before the writer links with one. */
    private Machine findAForkAtANeighbourWhoseLogHasMovedOn() {
        addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable exit = fork(train, BEYOND_RETENTION, 12);
        fleet.cutOffFromDepots(List.of(train));
        exit.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));
        fleet.runFor(ofSeconds(10));
        return train;
    }

    /** Both branches follow two writes that they share. Returns what brings the machine out of its tunnel. */
    private Runnable fork(Machine machine, Duration revertedBy, int secondWrites) {
        var revert = new Revert(fleet, machine, 2);
        revert.write("first", FIRST_WRITES);
        fleet.runUntil(() -> revert.areAllAnswered() && machine.status().unsentWrites() == 0);
        keepWriting(fleet.at("depot-1"));
        fleet.runFor(revertedBy.plusSeconds(2));
        keepWriting();
        Runnable exit = fleet.network().isolate(machine);
        revert.revert();
        revert.write("second", secondWrites);
        fleet.runUntil(revert::areAllAnswered);
        return exit;
    }
}
