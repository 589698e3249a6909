package tideline.simulator.scripted.catchup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** Only its lease keeps a snapshot of use once it has taken longer than the retention. */
class BusyDiskResumeTest extends Script {
    @RepeatedTest(SEEDS)
    void aTrainThatDialsAgainWhileItsDiskIsBusyKeepsItsLease() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable arrive = fleet.network().isolate(train);
        for (int record = 0; record < 400; record++) {
            save(depot, Op.PUT, Merge.LATEST, "r" + record, Field.of("v", '"' + "x".repeat(200) + '"'));
        }
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        arrive.run();
        runUntilReceived(train, 330, Message.Chunk.class::isInstance);

        train.slowDown(Lane.BULK, 3_000);
        runUntilReceived(train, 3, Message.Chunk.class::isInstance);
        List.copyOf(train.sockets()).forEach(Socket::reset);
        fleet.runUntil(() -> snapshotsInstalled() > 0);

        assertEquals(1, scans());
        finish();
    }
}
