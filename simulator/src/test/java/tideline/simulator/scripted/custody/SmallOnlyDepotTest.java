package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ReplicaState;

/** A train has rewritten a few records so often that its unsent writes do not fit twice on the only depot's disk. */
class SmallOnlyDepotTest extends Script {
    private static final int BACKLOG_BYTES = 200_000;

    @RepeatedTest(1)
    void theDepotTakesThemBitByBit() {
        Machine depot = buildBacklog();

        depot.limitDisk(BACKLOG_BYTES);

        finish();
    }

    @RepeatedTest(1)
    void soDoesADepotOnANewDisk() {
        Machine depot = buildBacklog();

        depot.restore(DiskImage.blank());
        depot.start();
        depot.limitDisk(BACKLOG_BYTES);

        finish();
    }

    @RepeatedTest(1)
    void soDoesOneThatAnOperatorStartsAgainFrom() {
        Machine depot = buildBacklog();
        Machine train = fleet.at("train-1");
        train.kill();
        train.disk().delete(ReplicaMetadata.FILE);
        depot.restore(DiskImage.blank());
        depot.start();
        depot.limitDisk(BACKLOG_BYTES);
        fleet.endFaults();
        fleet.runFor(ofSeconds(10));
        assertEquals(ReplicaState.RESTORING, train.state());

        depot.acceptLoss();

        finish();
    }

    private Machine buildBacklog() {
        fleet.clients().use(10, 200);
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        while (train.status().outbox().outboxBytes() < BACKLOG_BYTES) {
            save(train, 20);
        }
        return depot;
    }
}
