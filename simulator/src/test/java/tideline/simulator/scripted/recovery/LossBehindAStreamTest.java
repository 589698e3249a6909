package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;

/**
 * A train has parked a write behind a hole. Its depot got the missing write after their link came up, and is slow to stream
 * it. An operator accepts the loss at the train meanwhile.
 */
class LossBehindAStreamTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void acceptTheLossWhileTheStreamLags() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        Machine writer = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        List.of(Lane.LIVE, Lane.BULK).forEach(lane -> depot.slowDown(lane, 8_000, 8_001));
        save(writer, Op.PUT, Merge.KEEP, "missing", Field.of("status", "1"));
        save(writer, Op.PUT, Merge.KEEP, "parked", Field.of("status", "1"));
        List<Parcel> parcels = new ArrayList<>();
        writer.process().outbox().forEach(entry -> parcels.add(entry.parcel()));
        train.process().outbox().keep(List.of(parcels.getLast()));
        fleet.runUntil(() -> read(depot, "missing") != null);
        fleet.runFor(ofSeconds(3));
        assertNull(read(train, "missing"));
        assertEquals(1, train.status().outbox().parkedWrites());

        train.acceptLoss();
        fleet.runFor(ofSeconds(1));
    }

    @RepeatedTest(SEEDS)
    void itWaitsForTheStreamAndCopiesNothing() {
        assertDoneWithNoCopy();
    }

    @RepeatedTest(SEEDS)
    void itGoesOnWaitingIfTheLinkDrops() {
        keepInTunnel(ofSeconds(20), train);

        assertDoneWithNoCopy();
    }

    private void assertDoneWithNoCopy() {
        finish();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ParcelsRescued.class));

        assertEquals(fleet.clients().saved(), depot.held());
    }
}
