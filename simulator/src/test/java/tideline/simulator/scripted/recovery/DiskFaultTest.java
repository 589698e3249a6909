package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;

class DiskFaultTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void addFleet() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void aFullDiskRefusesWritesKeepsThoseThatNoPeerHasAndRecoversByItself() {
        fleet.network().isolate(train);
        train.leaveRoomFor(8_000);
        keepWriting(train);
        fleet.runFor(BEYOND_RETENTION);
        assertTrue(fleet.milestones().of(Milestone.WRITE_REFUSED) > 0);

        train.cutPower();
        train.start();
        assertTrue(train.shown().containsAll(fleet.clients().saved()), "it starts on a full disk, and can be read");

        int savedWhileFull = fleet.clients().saved().size();
        train.freeDisk();
        fleet.runFor(ofSeconds(1));
        assertTrue(fleet.clients().saved().size() > savedWhileFull);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDiskThatWasFullTakesASnapshotWithoutWaitingForAWrite() {
        fleet.network().isolate(train);
        save(depot, 10);
        train.leaveRoomFor(0);
        save(train, 50);
        assertTrue(train.status().diskFull());
        fleet.runFor(BEYOND_RETENTION);

        finish();
        assertFalse(train.status().diskFull());
    }

    @RepeatedTest(SEEDS)
    void aFailedFsyncStopsTheReplicaAndIsNeverAcknowledged() {
        fleet.runFor(ofSeconds(10));
        train.failNextSync();

        save(train, 3);

        assertFalse(train.isUp());
        assertTrue(fleet.clients().saved().isEmpty());
        train.start();
        save(train, 3);
        train.cutPower();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFlippedBitInTheLogIsRepairedAndNeverForwarded() {
        damageWhatTheTrainLacks(1);

        finish();
        assertTrue(wasReported(ReplicaEvent.LogDamaged.class));
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void widerDamageIsMadeUpForByASnapshot() {
        damageWhatTheTrainLacks(20);

        finish();
        assertTrue(wasReported(ReplicaEvent.LogDamaged.class));
        assertEquals(1, snapshotsInstalled());
    }

    /** A disk that is nearly full puts the salvage off until the link is up, and the peer's copy then comes second. */
    @RepeatedTest(1)
    void aSalvagedWriteThatThePeerHasAlreadyIsNotUnsent() {
        for (int roomBytes = 100; roomBytes < 1_000; roomBytes += 50) {
            startAfresh();
            addFleet();
            save(train, 20);
            for (int write = 0; write < 10; write++) {
                save(depot, 1);
            }
            runUntilCaughtUp(depot);
            train.damageLog();
            train.leaveRoomFor(roomBytes);
            train.start();
            fleet.runFor(ofSeconds(2));
            fleet.converge();
        }
    }

    private void damageWhatTheTrainLacks(int bytes) {
        Machine witness = fleet.addTrain("train-2", "depot-1");
        fleet.network().isolate(train);
        keepWriting(witness);
        fleet.runFor(ofSeconds(20));
        String first = depot.disk().list().stream()
                .filter(name -> Character.isDigit(name.charAt(0)))
                .findFirst()
                .orElseThrow();
        for (int i = 0; i < bytes; i++) {
            depot.disk().flipBit(first, depot.disk().sizeOf(first) / 2 + i);
        }
    }
}
