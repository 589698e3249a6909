package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** A depot that no peer line names is known to the others only because it has dialled them. */
class AbsentFellowTest extends Script {
    @RepeatedTest(SEEDS)
    void aScrappedFellowIsForgottenAlthoughTheDepotKeepsRestarting() {
        Machine depot = fleet.addDepot("depot-1");
        Machine fellow = fleet.addDepot("depot-2", "depot-1");
        restartUntilForgotten(depot, fellow);
        assertEquals(OFFLINE, depot.state());

        fleet.retire("depot-2", depot);
        finish();
    }

    /** A depot that lists only a scrapped peer is rightly offline, until its operator retires that peer. */
    @RepeatedTest(SEEDS)
    void aScrappedFellowThatIsStillListedIsForgottenToo() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        restartUntilForgotten(depot, depots.getLast());
        Machine train = fleet.at("train-1");
        fleet.runFor(ofSeconds(60));

        for (Machine machine : List.of(depot, train)) {
            assertEquals(fleet.clients().saved(), machine.shown(), fleet::toString);
            assertEquals(0, machine.status().unsentWrites(), fleet::toString);
        }
        assertEquals(OFFLINE, depot.state());
        assertEquals(RESTORING, train.state(), "an offline depot cannot vouch for what its damaged log held");
        assertTrue(train.status().depotCutOff(), fleet::toString);

        fleet.retire("depot-2", depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHubThatHasLostAllItsFellowsTellsItsTrainsThatItIsCutOff() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().separate(hub, spoke);
        save(spoke, 100);
        fleet.runFor(ofSeconds(20));

        assertTrue(train.status().depotCutOff(), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHubStillSaysThatItIsCutOffAfterItsRetention() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        fleet.network().separate(hub, spoke);
        save(spoke, 100);
        fleet.runFor(BEYOND_RETENTION);

        assertTrue(train.status().depotCutOff(), fleet::toString);
        finish();
    }

    private void restartUntilForgotten(Machine depot, Machine fellow) {
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(1));
        fleet.scrap(fellow);
        fleet.runFor(ofSeconds(11));
        Runnable arrive = fleet.network().isolate(train);
        for (int write = 0; write < 100; write++) {
            save(train, 1);
        }
        train.process().store().flush();
        train.damageLog();
        train.start();
        arrive.run();
        for (int restarts = 0; restarts < 20; restarts++) {
            fleet.runFor(RETENTION.minusSeconds(5));
            depot.kill();
            depot.start();
        }

        assertTrue(depot.held().containsAll(train.held()), fleet::toString);
    }
}
