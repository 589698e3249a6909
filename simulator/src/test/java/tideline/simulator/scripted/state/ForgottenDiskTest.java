package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** A depot gets a new disk, and saves nothing of its own there. That disk dies, and only trains remember it. */
class ForgottenDiskTest extends StateScript {
    private Machine depot;
    private Machine train;
    private Machine other;
    private DiskImage first;
    private List<DiskImage> othersFirst;

    @RepeatedTest(SEEDS)
    void aTrainsRollCallDoesNotWaitForTheDeadDisk() {
        addFleet();
        giveTheDepotANewDisk();

        rollBackTheDepotAndThenTheTrain();
    }

    @RepeatedTest(SEEDS)
    void norForOneThatDiedInItsRollCallWithAFastClock() {
        addFleet();
        fleet.network().isolate(other);
        depot.jumpWallClock(3_600_000);
        wipe(depot);
        fleet.runFor(ofSeconds(20));
        depot.jumpWallClock(-3_600_000);

        rollBackTheDepotAndThenTheTrain();
    }

    @RepeatedTest(SEEDS)
    void norUnderTls() {
        fleet.issueCertificates();
        aTrainsRollCallDoesNotWaitForTheDeadDisk();
    }

    @RepeatedTest(SEEDS)
    void theDepotWaitsForTheTrainThatHoldsWhatTheDeadDiskHeld() {
        addFleet();
        giveTheDepotANewDisk();
        Runnable exit = fleet.network().isolate(train);
        save(other, 3);
        runUntilOutboxIsEmpty(other);
        exit.run();
        fleet.network().isolate(other);
        depot.restore(first);

        depot.start();

        become(ReplicaState.RESTORING, depot);
        stay(ReplicaState.RESTORING, ofSeconds(40), depot);
        finish();
    }

    /** Nor does it believe the train's roster while it is restoring, since it has a depot to go by. */
    @RepeatedTest(SEEDS)
    void anEmptyDiskOutbidsOneThatTheOtherDepotHasForgotten() {
        fleet.issueCertificates();
        Machine second = fleet.addDepot("depot-2", "depot-1");
        addFleet(second);
        giveTheDepotANewDisk();
        giveTheDepotANewDisk();
        DiskImage trains = train.backUp();
        save(train, 3);
        finish();

        second.restore(othersFirst.getFirst());
        second.start();
        fleet.cutOffFromDepots(List.of(train, other));
        wipe(depot);
        fleet.runFor(ofSeconds(20));
        finish();
        train.restore(trains);
        train.start();
        become(ReplicaState.RESTORING, train);

        finish();
    }

    private void rollBackTheDepotAndThenTheTrain() {
        DiskImage trains = train.backUp();
        depot.restore(first);
        depot.start();
        save(train, 3);
        finish();
        train.restore(trains);
        train.start();
        become(ReplicaState.RESTORING, train);
        finish();
    }

    private void addFleet(Machine... others) {
        depot = fleet.addDepot(
                "depot-1", Stream.of(others).map(Machine::toString).toArray(String[]::new));
        train = fleet.addTrain("train-1", "depot-1");
        other = fleet.addTrain("train-2", "depot-1");
        finish();
        save(train, 3);
        finish();
        fleet.runFor(ofSeconds(10));
        first = depot.backUp();
        othersFirst = Stream.of(others).map(Machine::backUp).toList();
    }

    /** The trains hear that its roll call is over. */
    private void giveTheDepotANewDisk() {
        wipe(depot);
        finish();
        fleet.runFor(ofSeconds(10));
    }
}
