package tideline.simulator.scripted.catchup;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.wire.Message;

/** A half-received transfer is only a convenience, so a bad sector in it must not stop a train. */
class UnreadableStagingTest extends Script {
    @RepeatedTest(SEEDS)
    void aTrainGoesOnPastAnUnreadableSectorOfItsTransfer() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable arrive = fleet.network().isolate(train);
        for (int record = 0; record < 400; record++) {
            save(depot, Op.PUT, Merge.LATEST, "r" + record, Field.of("v", '"' + "x".repeat(200) + '"'));
        }
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        arrive.run();
        runUntilReceived(train, 100, Message.Chunk.class::isInstance);

        train.kill();
        train.disk().refuseReadsAt("incoming-snapshot", train.disk().sizeOf("incoming-snapshot") / 2);
        train.start();
        fleet.runUntil(() -> snapshotsInstalled() > 0);

        finish();
    }
}
