package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;

/** A refilled train's store is too slow to show its blind writes, so it holds its clients back in turns of 600 ms. */
class HeldClientsTest extends Script {
    @RepeatedTest(SEEDS)
    void aClientIsAnsweredAsSoonAsItsTurnComes() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        Runnable leaveTunnel = fleet.network().isolate(train);
        train.loseStore();
        train.start();
        train.workWithoutDelay();
        save(train, 1);
        leaveTunnel.run();
        fleet.runUntil(() -> snapshotsInstalled() > 0 || !train.shown().isEmpty());
        train.slowDown(Lane.APPLY, 60_000, 60_001);
        fleet.network().isolate(train);

        for (int write = 0; write < 30; write++) {
            long sentMillis = fleet.nowMillis();
            save(train, 1);
            long waitedMillis = fleet.nowMillis() - sentMillis;
            assertTrue(waitedMillis < 620, "a write waited " + waitedMillis + " ms");
            fleet.runFor(Duration.ofMillis(170));
        }
        assertEquals(ReplicaState.RESTORING, train.state());
    }
}
