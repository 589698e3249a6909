package tideline.simulator.scripted.retention;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

/** A depot has little room, and a train that is away for a moment relies on its log. */
class TightDiskTest extends Script {
    private Machine depot;
    private Machine away;

    @BeforeEach
    void fillDepot() {
        fleet.prepareSnapshots(false);
        depot = addDepotWithWitness();
        away = fleet.addTrain("away", "depot-1");
        fleet.converge();
        for (int record = 0; record < 300; record++) {
            save(depot, Op.PUT, Merge.LATEST, "r" + record, Field.of("v", '"' + "x".repeat(200) + '"'));
        }
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(away);
        for (int record = 0; record < 40; record++) {
            save(depot, 1);
        }
        depot.process().store().flush();
        runUntilOutboxIsEmpty(depot);
    }

    @RepeatedTest(SEEDS)
    void aSnapshotThatDoesNotFitGoesInPiecesAndCostsNeitherTheLogNorAWrite() {
        long logStart = depot.process().log().extent().start();
        depot.leaveRoomFor(30_000);
        writeEvery(ofSeconds(1));
        keepWriting(depot);
        Machine empty = fleet.addTrain("empty", "depot-1");

        fleet.runUntil(() -> empty.isUp() && empty.state() == ReplicaState.CURRENT);

        assertTrue(scans() > 1, "it fitted");
        assertFalse(wasReported(ReplicaEvent.DiskFull.class));
        assertEquals(logStart, depot.process().log().extent().start());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriteIsToldToWaitForAsLongAsTheLogCanMakeRoom() {
        depot.leaveRoomFor(0);
        save(depot, 20);
        assertTrue(depot.status().diskFull());
        long logStart = depot.process().log().extent().start();

        fleet.runFor(ofSeconds(1));
        assertEquals(logStart, depot.process().log().extent().start(), "derived data has its turn first");
        fleet.runUntil(() -> !depot.replica().canMakeRoom());

        assertTrue(depot.disk().usableBytes() > 0);
        finish();
    }
}
