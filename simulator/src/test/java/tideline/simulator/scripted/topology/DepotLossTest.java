package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaStatus;

class DepotLossTest extends Script {
    @RepeatedTest(SEEDS)
    void writesThatALostDepotConfirmedReachTheFleetThroughAnother() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        fleet.network().separate(depots.get(0), depots.get(1));
        Runnable rejoin = fleet.network().separate(train, depots.get(1));
        save(train, 20);
        fleet.runUntil(() -> train.status().unsentWrites() == 0);

        fleet.scrap(depots.get(0));
        rejoin.run();

        runUntilCaughtUp(depots.get(1));
        assertEquals(20, depots.get(1).shown().size());
    }

    @RepeatedTest(SEEDS)
    void aTrainCarriesTheLastWritesOfALostTrainAndItsLostDepot() {
        List<Machine> depots = addDepots(3);
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine carrier = fleet.addTrain("train-2", "depot-1", "depot-2");
        fleet.converge();
        depots.subList(1, 3).forEach(other -> fleet.network().separate(depots.get(0), other));
        save(writer, 20);
        runUntilCaughtUp(carrier);

        fleet.scrap(writer);
        fleet.scrap(depots.get(0));

        finish();
        assertEquals(20, depots.get(2).shown().size());
    }

    @RepeatedTest(SEEDS)
    void theTreeHealsWhenItsRootIsLostUnderLoadAndFewWritesArriveTwice() {
        List<Machine> depots = addDepots(7);
        fleet.addTrain("train-1", "depot-1", "depot-7");
        fleet.addTrain("train-2", "depot-4");
        fleet.converge();
        keepWriting(fleet.machines().toArray(Machine[]::new));
        fleet.runFor(ofSeconds(20));
        keepWriting(fleet.machines().stream().skip(1).toArray(Machine[]::new));
        fleet.runFor(ofSeconds(1));

        fleet.scrap(depots.getFirst());
        fleet.runFor(ofSeconds(15));
        long healedMillis = fleet.nowMillis();
        fleet.machines().forEach(this::runUntilCaughtUp);
        assertTrue(fleet.nowMillis() - healedMillis < 8_000, "writes flow again while the load goes on");
        fleet.runFor(ofSeconds(25));

        finish();
        assertEquals(0, snapshotsInstalled());
        long duplicates = total(ReplicaStatus.Received::duplicates);
        assertTrue(
                duplicates * 50 < total(ReplicaStatus.Received::writes),
                duplicates + " of " + total(ReplicaStatus.Received::writes));
    }

    @RepeatedTest(SEEDS)
    void aDepotCutOffBeyondTheRetentionTakesASnapshotAndForcesNoneOnTheOthers() {
        List<Machine> depots = addDepots(3);
        Machine island = depots.get(2);
        Machine islander = fleet.addTrain("train-1", "depot-3");
        Machine mainlander = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        keepWriting(islander, mainlander);

        depots.subList(0, 2).forEach(other -> fleet.network().separate(island, other));
        fleet.runFor(RETENTION.multipliedBy(3).dividedBy(2));
        assertTrue(islander.status().depotCutOff());

        finish();
        assertEquals(List.of(0L, 0L, 1L, 1L, 0L), snapshotsByReplica());
    }

    @RepeatedTest(SEEDS)
    void twoLoneDepotsThatWereApartForFarLongerSwapParcelsAndCostNobodyASnapshot() {
        List<Machine> depots = addDepots(2);
        keepWriting(fleet.addTrain("train-1", "depot-1"), fleet.addTrain("train-2", "depot-2"));
        fleet.runFor(ofSeconds(10));
        fleet.network().separate(depots.get(0), depots.get(1));
        fleet.runFor(BEYOND_RETENTION);

        finish();

        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void twoHalvesThatWereApartForFarLongerSwapSnapshotsAndLoseNothing() {
        List<Machine> depots = addDepots(2);
        fleet.addDepot("depot-3", "depot-1");
        fleet.addDepot("depot-4", "depot-2");
        keepWriting(fleet.addTrain("train-1", "depot-1"), fleet.addTrain("train-2", "depot-2"));
        fleet.runFor(ofSeconds(10));

        fleet.network().separate(depots.get(0), depots.get(1));
        fleet.runFor(BEYOND_RETENTION);

        finish();
        assertTrue(snapshotsByReplica().stream().allMatch(count -> count > 0));
    }

    @RepeatedTest(SEEDS)
    void depotsConvergeThroughAThirdWhenTheyCannotReachEachOther() {
        List<Machine> depots = addDepots(4);
        fleet.converge();
        // Only the last reaches the others, so three of the four take themselves for the root of the tree.
        fleet.network().separate(depots.get(0), depots.get(1));
        fleet.network().separate(depots.get(0), depots.get(2));
        fleet.network().block(depots.get(1), depots.get(2));
        keepWriting(depots.toArray(Machine[]::new));
        fleet.runFor(ofSeconds(40));

        keepWriting();
        fleet.convergence().require();
        assertEquals(0, snapshotsInstalled());
    }

    private long total(ToLongFunction<ReplicaStatus.Received> figure) {
        return fleet.machines().stream()
                .map(machine -> machine.status().received())
                .mapToLong(figure)
                .sum();
    }

    private List<Long> snapshotsByReplica() {
        return fleet.machines().stream()
                .map(machine -> machine.status().received().snapshots())
                .toList();
    }
}
