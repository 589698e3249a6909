package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** When a replica doubts the idempotency keys that it does not know. */
class RetryWindowTest extends Script {
    private Machine depot;
    private Machine train;

    @RepeatedTest(SEEDS)
    void aNewNameDoubtsNoKeyOnceItHasStoppedRestoring() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        depot.start();
        train.start();
        for (Machine machine : new Machine[] {depot, train}) {
            fleet.runUntil(() -> machine.replica().state() != ReplicaState.RESTORING);
            assertFalse(isOpen(machine));
        }

        restart();
        assertFalse(isOpen(train));
    }

    @RepeatedTest(1)
    void aReplacedDiskDoubtsThemForFifteenMinutesAndNotAgainAfterARestart() {
        found();
        wipe();
        fleet.runFor(ofMinutes(14));
        assertEquals(ReplicaState.CURRENT, train.replica().state());
        assertTrue(isOpen(train));

        fleet.runFor(ofSeconds(65));
        assertFalse(isOpen(train));
        restart();
        assertFalse(isOpen(train));
    }

    @RepeatedTest(1)
    void andForAsLongAsItIsRestoring() {
        found();
        Runnable exit = fleet.network().isolate(train);
        wipe();
        fleet.runFor(ofMinutes(16));
        assertTrue(isOpen(train));

        exit.run();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDiskKeepsItsIdThroughRestartsAndItsRollCallButTheNextHasAnother() {
        found();
        Runnable exit = fleet.network().isolate(train);
        wipe();
        String id = diskId();
        restart();
        assertEquals(id, diskId());

        exit.run();
        fleet.converge();
        restart();
        assertEquals(id, diskId());

        wipe();
        assertNotEquals(id, diskId());
    }

    @RepeatedTest(SEEDS)
    void anImageDoubtsThemOnceItProvesToBeOld() {
        found();
        DiskImage image = train.backUp();
        save(train, Op.PUT, Merge.KEEP, "later");
        fleet.converge();

        train.restore(image);
        train.start();
        fleet.converge();
        assertTrue(isOpen(train));
    }

    private void found() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(5));
    }

    private void wipe() {
        train.restore(DiskImage.blank());
        train.start();
    }

    private void restart() {
        fleet.runFor(ofSeconds(5));
        train.kill();
        train.start();
    }

    private String diskId() {
        return train.replica().retryWindow().orElseThrow().diskId();
    }

    private static boolean isOpen(Machine machine) {
        return machine.replica().retryWindow().isPresent();
    }
}
