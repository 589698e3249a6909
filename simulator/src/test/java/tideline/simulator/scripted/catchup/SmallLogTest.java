package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

class SmallLogTest extends Script {
    @ExpectedToFail(bug = "N94", saying = "snapshots")
    @RepeatedTest(SEEDS)
    void oneSnapshotIsEnoughThoughTheLogOverflowsWhileItCrosses() {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 3_000, 500));
        fleet.clients().use(400, 100);
        Machine depot = addDepotWithWitness();
        writeEvery(ofMillis(200));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.network().setRoute(depot, train, NetworkRoute.slow(3));

        fleet.runFor(BEYOND_RETENTION);
        finish();

        assertEquals(1, snapshotsInstalled(), "snapshots");
    }
}
