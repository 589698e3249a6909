package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;

class SmallLogTest extends Script {
    private static final int LOG_BYTES = 3_000;

    private Machine depot;
    private Machine train;

    @ExpectedToFail(bug = "N94", saying = "snapshots")
    @RepeatedTest(SEEDS)
    void oneSnapshotIsEnoughThoughTheLogOverflowsWhileItCrosses() {
        beginSlowSnapshot();

        fleet.runFor(BEYOND_RETENTION);
        finish();

        assertEquals(1, snapshotsInstalled(), "snapshots");
    }

    @RepeatedTest(SEEDS)
    void theSecondSnapshotIsTheLastThoughWritesGoOn() {
        beginSlowSnapshot();
        writeEvery(ofMillis(80));

        fleet.runFor(ofSeconds(150));

        assertEquals(2, snapshotsInstalled(), "snapshots");
        assertEquals(ReplicaState.CURRENT, train.state());
        assertTrue(logBytes() < 2 * LOG_BYTES);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theSecondSnapshotIsTheLastInAFleetOfSeveralDepots() {
        addSettlingDepot("depot-1");
        beginSlowSnapshot();
        writeEvery(ofMillis(80));

        fleet.runFor(ofSeconds(150));

        assertEquals(2, snapshotsInstalled(), "snapshots");
        assertEquals(ReplicaState.CURRENT, train.state());
        assertTrue(logBytes() < 2 * LOG_BYTES);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theSecondSnapshotIsTheLastThoughTheTrainLooksForADeltaBeforeIt() {
        Machine outOfReach = addSettlingDepot("depot-1");
        beginSlowSnapshot("depot-1", "settling-depot");
        fleet.network().separate(train, outOfReach);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        writeEvery(ofMillis(200));

        fleet.runFor(ofSeconds(400));

        assertEquals(2, snapshotsInstalled(), "snapshots");
        assertEquals(ReplicaState.CURRENT, train.state());
        finish();
    }

    @RepeatedTest(SEEDS)
    void theSecondSnapshotIsTheLastThoughALiveStreamsWorthOfWritesOverflowsTheLog() {
        fleet.tune(new SyncTuning(100_000, 500, 500, 0, 8, 2, 45_000, 0));
        beginSlowSnapshot();
        writeEvery(ofMillis(40));

        fleet.runFor(ofSeconds(200));

        assertEquals(2, snapshotsInstalled(), "snapshots");
        assertEquals(ReplicaState.CURRENT, train.state());
        assertTrue(logBytes() < 2 * LOG_BYTES);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theLogShrinksAgainIfTheTrainGoesAway() {
        runUntilLogOverruns();

        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(90));

        assertTrue(logBytes() < 2 * LOG_BYTES);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSlowSnapshotDoesNotFillTheDisk() {
        runUntilLogOverruns();
        depot.leaveRoomFor(20_000);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));

        fleet.runFor(ofSeconds(40));

        assertFalse(wasReported(ReplicaEvent.DiskFull.class));
        finish();
    }

    private void runUntilLogOverruns() {
        beginSlowSnapshot();
        writeEvery(ofMillis(80));
        fleet.runUntil(() -> logBytes() > 2 * LOG_BYTES || snapshotsInstalled() > 2);
        assertEquals(1, snapshotsInstalled(), "snapshots");
    }

    private long logBytes() {
        return depot.process().log().extent().sizeBytes();
    }

    private void beginSlowSnapshot() {
        beginSlowSnapshot("depot-1");
    }

    private void beginSlowSnapshot(String... depots) {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), LOG_BYTES, 500));
        fleet.clients().use(400, 100);
        depot = addDepotWithWitness();
        writeEvery(ofMillis(200));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        train = fleet.addTrain("train-1", depots);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(3));
    }
}
