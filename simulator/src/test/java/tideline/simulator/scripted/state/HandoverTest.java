package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.store.api.StoreDamagedException;

/** What {@code status --until-synced} goes by, before an operator wipes a disk. */
class HandoverTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aDepotHasNotHandedOverATrainsWritesThatNoOtherDepotHas() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        depots.get(1).leaveRoomFor(0);
        save(train, 20);
        fleet.runFor(ofSeconds(2));

        assertTrue(isSyncedWithin(ofSeconds(5), train));
        assertEquals(0, depots.get(0).status().unsentWrites());
        assertFalse(isSyncedWithin(ofSeconds(20), depots.get(0)));
        depots.get(1).freeDisk();
        assertTrue(isSyncedWithin(ofSeconds(20), depots.get(0)));
    }

    @RepeatedTest(SEEDS)
    void norHasATrainThatCarriesTheWritesOfALostDepot() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        become(CURRENT, train);
        depots.subList(1, 3).forEach(other -> fleet.network().separate(depots.get(0), other));
        save(depots.get(0), 20);
        runUntilCaughtUp(train);
        fleet.scrap(depots.get(0));
        depots.get(1).leaveRoomFor(0);
        arrive.run();
        fleet.runFor(ofSeconds(15));

        assertFalse(isSyncedWithin(ofSeconds(20), train));
        depots.get(1).freeDisk();
        assertTrue(isSyncedWithin(ofSeconds(20), train));
    }

    /** Each log has been cut, so some records may be readable in only one of the two stores. */
    @RepeatedTest(SEEDS)
    void aPeerDepotWhoseStoreIsDamagedIsNoSafeKeeping() {
        List<Machine> depots = addDepots(2);
        fleet.converge();
        save(depots.getFirst(), 20);
        fleet.runFor(BEYOND_RETENTION);
        assertTrue(isSyncedWithin(ofSeconds(5), depots.getFirst()));

        depots.forEach(depot -> depot.replica().noteDamage(new StoreDamagedException("a bad block")));
        fleet.runFor(ofSeconds(5));

        assertFalse(isSyncedWithin(ofSeconds(20), depots.getFirst()));
    }

    @RepeatedTest(SEEDS)
    void norIsOneWhoseDiskRefusesARowUntilThatHasPassed() {
        List<Machine> depots = addDepots(2);
        fleet.converge();
        save(depots.getFirst(), 20);
        fleet.runFor(BEYOND_RETENTION);
        boolean[] answers = {false};
        var refusal = StoreDamagedException.ofRefusal(new IOException("Input/output error"), () -> answers[0]);
        depots.getLast().replica().noteDamage(refusal);
        fleet.runFor(ofSeconds(2));
        assertFalse(isSyncedWithin(ofSeconds(20), depots.getFirst()));

        answers[0] = true;
        assertTrue(isSyncedWithin(ofSeconds(20), depots.getFirst()));
    }

    @RepeatedTest(SEEDS)
    void everyKindOfReplicaPassesWhileAllOfThemWrite() {
        addDepots(3);
        addYard(3, "depot-1");
        keepWriting(fleet.machines().toArray(Machine[]::new));
        writeEvery(Duration.ofMillis(100));

        fleet.machines().forEach(machine -> assertTrue(isSyncedWithin(ofSeconds(8), machine), machine::toString));
    }

    @RepeatedTest(SEEDS)
    void aFleetsOnlyDepotNeedsATrain() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        save(depot, 5);
        assertFalse(isSyncedWithin(ofSeconds(5), depot));

        fleet.addTrain("train-1", "depot-1");

        assertTrue(isSyncedWithin(ofSeconds(10), depot));
    }

    @RepeatedTest(SEEDS)
    void aCleanStopHandsOverTheLastWritesOfADepotAndItsTrains() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().setRoute(depot, depots.getLast(), NetworkRoute.slow(5));
        keepWriting(train);
        save(depot, 100);
        WriteSet held = depot.held();

        assertTrue(handOver(depot));

        assertTrue(depots.getLast().held().containsAll(held), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void itsTrainsMoveOnWhileADepotHandsOver() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable arrive = fleet.network().separate(train, depots.getLast());
        become(CURRENT, train);
        arrive.run();
        depots.getLast().leaveRoomFor(0);
        save(depots.getFirst(), 100);

        depots.getFirst().loop().run(() -> depots.getFirst().replica().handOver(_ -> {}));
        fleet.runFor(ofSeconds(4));

        assertEquals("depot-2", sourceOf(train));
    }

    @RepeatedTest(SEEDS)
    void aTrainInATunnelStopsPromptlyAndSaysSo() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        long enteredMillis = fleet.nowMillis();
        save(train, 5);

        assertFalse(handOver(train));

        assertTrue(fleet.nowMillis() - enteredMillis < 3_000);
    }

    private boolean handOver(Machine machine) {
        List<Boolean> outcome = new ArrayList<>();
        machine.loop().run(() -> machine.replica().handOver(outcome::add));
        fleet.runUntil(() -> !outcome.isEmpty());
        return outcome.getFirst();
    }

    /** If so, then all that it held at first must be on another disk. */
    private boolean isSyncedWithin(Duration timeout, Machine machine) {
        WriteSet held = machine.held();
        long beganMillis = fleet.nowMillis();
        for (long waitedMillis = 0;
                waitedMillis <= timeout.toMillis();
                waitedMillis = fleet.nowMillis() - beganMillis) {
            if (machine.status().handedOverAgoMillis() instanceof Long agoMillis && agoMillis <= waitedMillis) {
                List<WriteSet> elsewhere = fleet.machines().stream()
                        .filter(other -> other != machine)
                        .map(Machine::held)
                        .toList();
                assertTrue(WriteSet.union(elsewhere).containsAll(held), fleet::toString);
                return true;
            }
            fleet.runFor(ofSeconds(1));
        }
        return false;
    }
}
