package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/** A depot's roll call can never end while a scoped train answers with writes that every depot has lost. */
class StrandedInRollCallTest extends RangeScript {
    @RepeatedTest(SEEDS)
    void aTrainSaysThatItIsStrandedOnceItsDepotIsLevelThoughThatStillWaitsForItsAnswer() {
        startDepots();
        train = fleet.addScopedTrain("train-1", NARROW, "depot-1");
        runUntilCurrentWith(NARROW);
        runUntilOutboxIsEmpty(train);
        List<Machine> depots = List.of(depot, otherDepot);
        depots.forEach(each -> each.restore(DiskImage.blank()));
        depots.forEach(Machine::start);
        fleet.runFor(ofSeconds(30));
        assertFalse(train.status().waitingFor().contains(Wait.forStrandedCover()));

        otherDepot.acceptLoss();
        fleet.runFor(ofSeconds(50));

        assertEquals(ReplicaState.RESTORING, depot.state());
        assertTrue(train.status().waitingFor().contains(Wait.forStrandedCover()));
        train.restore(DiskImage.blank());
        train.start();
        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void aTrainDoesNotSaySoWhileItsDepotWaitsToTakeAFullTrainsSnapshot() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);
        Machine stale = fleet.addTrain("train-2", "depot-1");
        fleet.addTrain("train-3", "depot-1");
        train = fleet.addScopedTrain("train-1", NARROW, "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        // Its word will make the depots level at once.
        Runnable exit = fleet.network().isolate(stale);
        keepWriting(depots.getFirst());
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.runFor(ofSeconds(5));

        depots.forEach(each -> each.restore(DiskImage.blank()));
        depots.forEach(Machine::start);
        exit.run();

        fleet.runUntil(() -> {
            assertFalse(train.status().waitingFor().contains(Wait.forStrandedCover()));
            return depots.getFirst().state() == ReplicaState.CURRENT;
        });
        finish();
    }
}
