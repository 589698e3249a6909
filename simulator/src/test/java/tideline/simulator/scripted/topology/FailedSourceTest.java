package tideline.simulator.scripted.topology;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.store.MemoryStore;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;

/** A depot is below the cutoffs of a peer depot and of two trains, which all hold the same. The peer depot is its first choice. */
class FailedSourceTest extends Script {
    private Machine peerDepot;
    private Machine depot;
    private Machine train;
    private Machine farTrain;
    private Machine settling;
    private Runnable peerDepotLinks;
    private Runnable trainArrives;
    private Runnable farTrainArrives;

    @BeforeEach
    void leaveADepotBehind() {
        fleet.tune(new SyncTuning(10, 2_000, 500, 0, 8, 2, 45_000, 0));
        fleet.clients().use(4_000, 100);
        peerDepot = fleet.addDepot("depot-1");
        depot = fleet.addDepot("depot-2", "depot-1");
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        farTrain = fleet.addTrain("train-2", "depot-1", "depot-2");
        settling = addSettlingDepot("depot-1");
        fleet.converge();
        peerDepotLinks = fleet.network().separate(peerDepot, depot);
        trainArrives = fleet.network().separate(train, depot);
        farTrainArrives = fleet.network().separate(farTrain, depot);
        fleet.runFor(ofSeconds(30));
        IntStream.range(0, 60).forEach(_ -> save(peerDepot, 10));
        writeEvery(ofSeconds(2));
        keepWriting(peerDepot);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        keepWriting();
        fleet.runUntil(fleet.clients()::allAnswered);
        runUntilCaughtUp(train);
        runUntilCaughtUp(farTrain);
        fleet.runFor(ofSeconds(3));
        fleet.scrap(settling);
        fleet.network().separate(train, peerDepot);
        fleet.network().separate(farTrain, peerDepot);
        fleet.runFor(ofSeconds(15));
        fleet.retire(settling.toString(), peerDepot);
    }

    @RepeatedTest(SEEDS)
    void aPeerDepotWhoseStoreIsDamagedDoesNotKeepOutTheTrainThatCouldRefillIt() {
        damage(peerDepot);
        peerDepotLinks.run();
        trainArrives.run();

        assertDepotCatchesUpWithin(ofSeconds(45));
        fleet.runUntil(() -> wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    /** It has a write more, so the train cannot go on from any of those tries. */
    @RepeatedTest(SEEDS)
    void norOneThatHasBeenTryingForHalfAnHour() {
        save(peerDepot, 1);
        damage(peerDepot);
        peerDepotLinks.run();
        fleet.runFor(ofMinutes(30));
        trainArrives.run();

        assertDepotCatchesUpWithin(ofSeconds(20));
    }

    @RepeatedTest(SEEDS)
    void norOneWhoseDiskHangs() {
        peerDepot.slowDown(Lane.BULK, Integer.MAX_VALUE - 1, Integer.MAX_VALUE);
        peerDepotLinks.run();
        trainArrives.run();

        assertDepotCatchesUpWithin(ofSeconds(55));
    }

    @RepeatedTest(SEEDS)
    void norAtADepotOnANewDisk() {
        damage(peerDepot);
        depot.restore(DiskImage.blank());
        depot.start();
        peerDepotLinks.run();
        trainArrives.run();

        assertDepotCatchesUpWithin(ofSeconds(45));
    }

    /** The peer depot is tried again now and then, since it might be much faster. */
    @RepeatedTest(SEEDS)
    void aSlowTrainKeepsWhatItHasSentThoughThatPeerDepotInterruptsIt() {
        save(peerDepot, 1);
        damage(peerDepot);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        peerDepotLinks.run();
        trainArrives.run();

        assertDepotCatchesUpWithin(ofSeconds(135));
    }

    @RepeatedTest(SEEDS)
    void aPeerDepotThatWasOnlySlowToBeginTakesOverAgainFromASlowTrain() {
        peerDepot.slowDown(Lane.BULK, 40_000, 40_001);
        fleet.network().setRoute(depot, train, new NetworkRoute(1_000, 1, 256));
        peerDepotLinks.run();
        trainArrives.run();
        fleet.runFor(ofSeconds(45));
        peerDepot.slowDown(Lane.BULK, 1);

        assertDepotCatchesUpWithin(ofSeconds(100));
    }

    @RepeatedTest(SEEDS)
    void aDamagedTrainDoesNotKeepOutOneThatIsFurtherAway() {
        fleet.scrap(peerDepot);
        fleet.retire("depot-1", depot);
        fleet.retire(settling.toString(), depot);
        damage(train);
        fleet.network().setRoute(depot, farTrain, new NetworkRoute(200, 1_000, 1 << 20));
        trainArrives.run();
        fleet.runFor(ofSeconds(40));
        assertFalse(depot.held().containsAll(train.held()));
        farTrainArrives.run();

        assertDepotCatchesUpWithin(ofSeconds(55));
    }

    @RepeatedTest(SEEDS)
    void aTrainsSnapshotIsNotTakenWhileADepotIsOutOfReach() {
        trainArrives.run();
        fleet.runFor(ofSeconds(120));

        assertEquals(0, scans());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSoundPeerDepotStillGoesBeforeTheTrain() {
        fleet.network().setRoute(depot, peerDepot, NetworkRoute.slow(1));
        peerDepotLinks.run();
        fleet.runFor(ofSeconds(10));
        trainArrives.run();

        finish();
        assertEquals(1, scans());
    }

    private void assertDepotCatchesUpWithin(Duration time) {
        long deadlineMillis = fleet.nowMillis() + time.toMillis();
        while (!depot.held().containsAll(train.held())) {
            assertTrue(fleet.nowMillis() < deadlineMillis, fleet::toString);
            fleet.runFor(ofSeconds(1));
        }
    }

    private static void damage(Machine machine) {
        ((MemoryStore) machine.process().store()).damageLastBlock();
    }
}
