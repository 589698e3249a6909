package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

/** A replica that has lost its outbox must not take a missing parcel for proof that two depots have the write. */
class LostOutboxTest extends Script {
    @RepeatedTest(SEEDS)
    void aCutOffDepotsTrainsKeepItsWritesUntilASecondDepotHasThem() {
        List<Machine> depots = addDepots(2);
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine late = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.network().isolate(depots.getLast());
        Runnable back = fleet.network().isolate(late);
        save(writer, 3);
        runUntilCaughtUp(depots.getFirst());

        loseOutboxAndStartTwice(depots.getFirst());
        back.run();
        runUntilCaughtUp(late);
        fleet.runFor(ofSeconds(20));

        assertKeptUntilSettled(writer, late);
    }

    @RepeatedTest(SEEDS)
    void aTrainsNeighbourKeepsWhatOnlyOneDepotHas() {
        List<Machine> depots = addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.network().isolate(depots.getLast());
        save(depots.getFirst(), 3);
        runUntilCaughtUp(train);
        runUntilCaughtUp(neighbour);
        fleet.cutOffFromDepots(List.of(train, neighbour));

        loseOutboxAndStartTwice(train);
        fleet.runFor(ofSeconds(30));

        assertKeptUntilSettled(neighbour);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatTookSuchADepotsSnapshotDoesNotMisleadItsNeighbour() {
        // The snapshot cannot bring the parcels that its source has lost.
        fleet.loseOutboxesWithLogs();
        List<Machine> depots = addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(train);
        save(depots.getFirst(), 5);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(depots.getLast());
        save(neighbour, 3);
        runUntilCaughtUp(depots.getFirst());
        loseOutboxAndStartTwice(depots.getFirst());

        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        back.run();
        runUntilCaughtUp(train);
        fleet.cutOffFromDepots(List.of(train, neighbour));
        neighbourIsBack.run();
        fleet.runFor(ofSeconds(30));

        assertEquals(1, snapshotsInstalled());
        assertKeptUntilSettled(neighbour);
    }

    @RepeatedTest(SEEDS)
    void aCutOffDepotThatTookSuchATrainsSnapshotCallsNothingInItSettled() {
        fleet.loseOutboxesWithLogs();
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine source = fleet.addTrain("train-1", "depot-1");
        Machine keeper = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        DiskImage old = depot.backUp();
        save(depot, 5);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(depots.getLast());
        save(keeper, 3);
        runUntilCaughtUp(source);
        Runnable keeperIsBack = fleet.network().isolate(keeper);
        depot.restore(old);
        loseOutboxAndStartTwice(source);
        save(source, 1);
        depot.start();
        fleet.runUntil(() -> depot.status().outbox().parkedWrites() > 0);
        depot.acceptLoss();
        runUntilCaughtUp(depot);
        keeperIsBack.run();
        fleet.runFor(ofSeconds(40));

        assertEquals(1, snapshotsInstalled());
        assertEquals(4, keeper.status().outbox().unsettledWrites());
        finish();
        fleet.machines().forEach(this::runUntilOutboxIsEmpty);
    }

    private void loseOutboxAndStartTwice(Machine machine) {
        machine.kill();
        machine.disk().list().stream()
                .filter(name -> name.startsWith(DiskImage.OUTBOX))
                .forEach(machine.disk()::delete);
        machine.start();
        fleet.runFor(ofSeconds(2));
        machine.restartWith(machine.settings());
    }

    private void assertKeptUntilSettled(Machine... keepers) {
        for (Machine keeper : keepers) {
            assertEquals(3, keeper.status().outbox().unsettledWrites(), keeper.toString());
        }
        finish();
        fleet.machines().forEach(this::runUntilOutboxIsEmpty);
    }
}
