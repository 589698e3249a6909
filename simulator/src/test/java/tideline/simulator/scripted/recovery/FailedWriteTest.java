package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** One write fails, to a file that can be made again. A replica that stopped for it would fail the simulation. */
class FailedWriteTest extends Script {
    @RepeatedTest(SEEDS)
    void noneStopsAReplica() {
        for (String file : List.of(".packed", "reclaim", "snapshot-", "incoming-snapshot", "open-spans")) {
            startAfresh();
            fleet.reclaimAfter(40_000);
            fleet.prepareSnapshots(false);
            Machine depot = addDepotWithWitness();
            Machine train = fleet.addTrain("train-1", "depot-1");
            fleet.converge();
            Machine victim = file.startsWith("incoming") ? train : depot;
            victim.disk().failNextWriteTo(file);
            keepWriting(depot);
            keepInTunnel(BEYOND_RETENTION, train);

            finish();
            assertFalse(victim.disk().awaitsFailingWrite(), file);
        }
    }

    @RepeatedTest(SEEDS)
    void norDoesAPassingLackOfDescriptorsForASnapshot() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        keepWriting(depot);
        keepInTunnel(BEYOND_RETENTION, train);
        train.disk().lackDescriptorsFor("incoming-snapshot");
        fleet.runFor(Duration.ofSeconds(15));
        assertEquals(0, snapshotsInstalled());

        train.disk().lackDescriptorsFor(null);
        finish();
    }
}
