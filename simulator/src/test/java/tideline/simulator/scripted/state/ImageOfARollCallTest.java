package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;

/** A depot is rolled back to an image from the middle of its roll call, which a train had answered before it took more writes. */
class ImageOfARollCallTest extends StateScript {
    @RepeatedTest(SEEDS)
    void theDepotWaitsForItsOwnWritesAfterThatTrainHasLeft() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine late = fleet.addTrain("train-2", "depot-1");
        finish();
        fleet.runFor(ofSeconds(10));
        Runnable exit = fleet.network().isolate(late);
        wipe(depot);
        fleet.runFor(ofSeconds(20));
        DiskImage image = depot.backUp();
        saveBacklog(depot);
        runUntilCaughtUp(train);
        depot.restore(image);
        // A new key makes a new edition of the train's entry.
        train.replaceKey();
        fleet.network().setRoute(train, depot, NetworkRoute.slow(1));
        depot.start();
        runUntilMidDelta(depot);
        fleet.runFor(ofSeconds(2));

        fleet.network().isolate(train);
        exit.run();

        stay(ReplicaState.RESTORING, ofSeconds(30), depot);
        assertFalse(depot.shown().containsAll(fleet.clients().saved()));
        finish();
    }
}
