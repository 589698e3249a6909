package tideline.simulator.scripted.custody;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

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
