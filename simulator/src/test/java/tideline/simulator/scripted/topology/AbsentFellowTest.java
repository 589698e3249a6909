package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
        finish();
    }

    /** A depot that lists only a scrapped peer is rightly offline for good, so this fleet cannot end up all current. */
    @RepeatedTest(SEEDS)
    void aScrappedFellowThatIsStillListedIsForgottenToo() {
        List<Machine> depots = addDepots(2);
        restartUntilForgotten(depots.getFirst(), depots.getLast());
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
