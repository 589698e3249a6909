package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Socket;
import tideline.sync.model.ReplicaState;

/** A depot whose only peer is a scoped train that is current. That train's map names every write, and it holds few of them. */
class CoverIsNoCopyTest extends Script {
    private static final int WRITES = 60;

    private Machine depot;
    private Machine train;

    @BeforeEach
    void coverEveryWrite() {
        fleet.reclaimAfter(2_000);
        depot = fleet.addDepot("depot-1");
        train = fleet.addScopedTrain("train", Scope.parse(List.of("defects/D1")), "depot-1");
        fleet.converge();
        save(depot, WRITES);
        runUntilCaughtUp(train);
        // A new link brings the cover in a handshake and a request too.
        List.copyOf(train.sockets()).forEach(Socket::reset);
        fleet.runFor(BEYOND_RETENTION);
        assertEquals(ReplicaState.CURRENT, train.state());
    }

    @RepeatedTest(SEEDS)
    void aCoverConfirmsNoWriteSoNothingIsTruncatedOrReclaimed() {
        assertEquals(WRITES, depot.status().unsentWrites());
        assertEquals(WRITES, depot.status().log().writes());
        assertEquals(ClockMap.EMPTY, depot.process().store().reclaimed());
    }

    @RepeatedTest(SEEDS)
    void aDepotCannotHandOverToAScopedTrain() {
        Boolean[] isDone = {null};

        depot.loop().run(() -> depot.replica().handOver(done -> isDone[0] = done));
        fleet.runUntil(() -> isDone[0] != null);

        assertFalse(isDone[0]);
        assertNull(depot.status().handedOverAgoMillis());
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainDoesNotEndAWipedDepotsRestoring() {
        depot.restore(DiskImage.blank());
        depot.start();

        fleet.runFor(ofSeconds(90));

        assertEquals(ReplicaState.RESTORING, depot.state());
        assertEquals(0, depot.held().size());
    }
}
