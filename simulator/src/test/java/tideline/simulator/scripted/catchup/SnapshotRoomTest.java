package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message;

/** A snapshot that did not fit is fetched again as soon as it might, and seldom while it cannot. */
class SnapshotRoomTest extends Script {
    private static final int RECORDS = 200;

    private Machine train;
    private long emptyBytes;
    private int discards;

    @BeforeEach
    void fetchMostOfASnapshot() {
        Machine depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        for (int record = 0; record < RECORDS; record++) {
            save(depot, Op.PUT, Merge.KEEP, "r" + record, Field.of("v", '"' + "x".repeat(100) + '"'));
        }
        fleet.runFor(BEYOND_RETENTION);
        fleet.listen((_, event) -> discards += event instanceof ReplicaEvent.TransferDiscarded ? 1 : 0);
        emptyBytes = train.disk().usedBytes();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(2));
        exit.run();
        runUntilReceived(train, RECORDS * 3 / 4, Message.Chunk.class::isInstance);
    }

    @RepeatedTest(SEEDS)
    void aMomentOfFullDiskCostsLittleMoreThanFetchingItAgain() {
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofMinutes(5));
        long stagedBytes = stagedBytes();
        train.leaveRoomFor(0);
        save(train, 5);
        fleet.runUntil(() -> discards == 1);

        train.leaveRoomFor(3 * stagedBytes);
        exit.run();
        fleet.runFor(ofSeconds(60));

        assertEquals(1, snapshotsInstalled());
        finish();
    }

    @RepeatedTest(SEEDS)
    void oneThatNeverFitsIsTriedEverMoreSeldomUntilThereIsRoom() {
        long stagedBytes = stagedBytes();
        train.leaveRoomFor(0);
        fleet.runFor(ofMinutes(20));
        assertEquals(0, snapshotsInstalled());
        assertTrue(discards <= 7, discards + " attempts");
        int before = discards;
        fleet.runUntil(() -> discards > before);
        fleet.runFor(ofSeconds(2));

        train.leaveRoomFor(3 * stagedBytes);
        fleet.runFor(ofSeconds(60));

        assertEquals(1, snapshotsInstalled());
        finish();
    }

    private long stagedBytes() {
        return train.disk().usedBytes() - emptyBytes;
    }
}
