package tideline.simulator.scripted.link;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.wire.Message;

/**
 * A train's disk goes back to when an order was unsent, which has since arrived and been deleted. Somebody has been
 * revoked, and the depot has cut its log. The train must copy nothing before its
 * snapshot has brought the delete.
 */
class RollbackAcrossARevocationTest extends Script {
    @RepeatedTest(SEEDS)
    void theOrderStaysDeletedThoughTheTrainCrashesDuringItsSnapshot() {
        rollBackAndInterrupt(train -> {
            train.kill();
            train.start();
        });
    }

    @RepeatedTest(SEEDS)
    void orIsStopped() {
        rollBackAndInterrupt(train -> {
            train.loop().run(() -> train.replica().handOver(_ -> {}));
            fleet.runFor(ofSeconds(16));
            train.kill();
            train.start();
        });
    }

    @RepeatedTest(SEEDS)
    void orSpendsMinutesInATunnel() {
        rollBackAndInterrupt(_ -> fleet.runFor(ofMinutes(2)));
    }

    private void rollBackAndInterrupt(Consumer<Machine> interruption) {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, Op.PUT, Merge.KEEP, "before", Field.of("n", "1"));
        fleet.converge();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        save(train, Op.PUT, Merge.KEEP, "order", Field.of("kmh", "20"));
        DiskImage image = train.backUp();
        fleet.converge();
        save(depot, Op.DELETE, Merge.KEEP, "order");
        save(depot, 200);
        fleet.runFor(BEYOND_RETENTION);
        fleet.revokeWithNewDigest("scrapped");

        train.restore(image);
        train.start();
        runUntilReceived(train, 1, Message.Chunk.class::isInstance);
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(1));
        interruption.accept(train);
        fleet.runFor(ofSeconds(45));

        finish();
        assertNull(read(depot, "order"));
    }
}
