package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

/** A coach lists no depot, so none ever confirms its writes. Its disk goes back to before one of them was deleted. */
class RolledBackCoachTest extends Script {
    private Machine depot;
    private Machine coach;

    @BeforeEach
    void couple() {
        fleet.name("railway");
        fleet.reclaimAfter(20_000);
        depot = addDepotWithWitness();
        fleet.neighbours(List.of("train-1", "train-2"));
        fleet.addTrain("train-1", "depot-1");
        coach = fleet.addTrain("train-2");
        fleet.runUntil(() -> coach.isUp() && coach.state() != ReplicaState.RESTORING);
    }

    @RepeatedTest(SEEDS)
    void aRevocationThatItHadHeardOfBringsNothingBack() {
        fleet.revokeWithNewDigest("scrapped");
        deliverAnOrder();
        Runnable couple = fleet.network().isolate(coach);
        fleet.runFor(ofSeconds(90));
        write("unsent");
        DiskImage image = coach.backUp();
        couple.run();

        rollBackAfterADelete(image);

        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void norDoesOneSinceTheImage() {
        deliverAnOrder();
        DiskImage image = coach.backUp();
        write("later");
        fleet.revokeWithNewDigest("scrapped");
        rollBackAfterADelete(image);
    }

    @RepeatedTest(SEEDS)
    void norOneSinceAnImageThatWasTakenOutOfTouch() {
        deliverAnOrder();
        fleet.runFor(ofSeconds(75));
        Runnable exit = fleet.network().isolate(fleet.at("train-1"));
        fleet.runFor(ofSeconds(15));
        DiskImage image = coach.backUp();
        write("later");
        exit.run();
        fleet.revokeWithNewDigest("scrapped");

        rollBackAfterADelete(image);
    }

    private void deliverAnOrder() {
        fleet.runFor(ofSeconds(3));
        write("order");
        fleet.runFor(ofSeconds(20));
    }

    private void rollBackAfterADelete(DiskImage image) {
        fleet.runFor(ofSeconds(30));
        assertTrue(depot.held().containsAll(coach.held()));
        save(depot, Op.DELETE, Merge.KEEP, "order");
        save(depot, Op.DELETE, Merge.KEEP, "unsent");
        writeEvery(ofSeconds(1));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));

        coach.restore(image);
        coach.start();

        keepWriting();
        runUntilCaughtUp(coach);
        fleet.runFor(ofSeconds(40));
        assertNull(read(depot, "order"));
        assertNull(read(depot, "unsent"));
    }

    private void write(String id) {
        save(coach, Op.PUT, Merge.KEEP, id, Field.of("v", "1"));
    }
}
