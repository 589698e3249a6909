package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

/** An operator gives up on a train that is gone, while a replaced depot is still catching up from one that is linked. */
class FetchBeforeAnsweringTest extends Script {
    @RepeatedTest(SEEDS)
    void theDepotAnswersOnlyOnceItHasWhatTheLinkedTrainHolds() {
        Machine depot = addDepotWithWitness();
        Machine gone = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, 200);
        save(depot, Op.PUT, Merge.KEEP, "limit", Field.of("speed", "40"));
        fleet.runFor(BEYOND_RETENTION);
        fleet.scrap(gone);
        depot.restore(DiskImage.blank());
        fleet.network().setRoute(depot, fleet.at("witness"), NetworkRoute.slow(1));
        depot.start();
        runUntilReceived(depot, 1, Message.Chunk.class::isInstance);

        depot.acceptLossWithout("train-1");

        fleet.runUntil(() -> depot.state() != ReplicaState.RESTORING);
        assertNotNull(read(depot, "limit"), "it denies its own write, which a linked train holds");
        finish();
    }
}
