package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** A train whose disk hangs goes on sending heartbeats, and so never leaves the snapshot that it was taking. */
class StalledTakerTest extends Script {
    @RepeatedTest(SEEDS)
    void aSnapshotThatTheLogHasLeftBehindIsNotKeptForATakerThatConfirmsNothing() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable arrive = fleet.network().isolate(train);
        for (int record = 0; record < 200; record++) {
            save(depot, Op.PUT, Merge.LATEST, "r" + record, Field.of("v", '"' + "x".repeat(100) + '"'));
        }
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        arrive.run();
        runUntilReceived(train, 2, Message.Chunk.class::isInstance);
        for (Lane lane : Lane.values()) {
            train.slowDown(lane, Integer.MAX_VALUE);
        }
        fleet.runFor(ofMinutes(30));

        assertFalse(depot.replica().holdsTransfers(), () -> depot.disk().list().toString());
    }
}
