package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Stamps;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;

/** A fleet's only depot gives up a value from ten hours ahead, which an absent train later brings back. */
class GivenUpStampTest extends Script {
    private static final Field BLIND = Field.of("aspect", "1");
    private static final Field LATER = Field.of("lamp", "2");

    private Machine depot;

    @RepeatedTest(SEEDS)
    void aValueThatComesBackInADeltaHidesNeitherTheBlindWriteNorALaterOne() {
        fleet.limitLogs(new LogLimits(ofHours(1).toMillis(), 1 << 30, 2_000));
        giveUpValueAndWrite();
        finish();

        assertEquals(0, snapshotsInstalled());
        assertEquals(List.of(BLIND, LATER), read(depot, "ahead").body());
    }

    @RepeatedTest(SEEDS)
    void aValueThatComesBackAfterTheWritesAreReclaimedHidesNeither() {
        fleet.reclaimAfter(40_000);
        giveUpValueAndWrite();
        int later = fleet.ledger().numberOf(read(depot, "ahead").tag());
        fleet.addTrain("witness", "depot-1").start();
        keepWriting(depot);
        writeEvery(ofSeconds(5));
        fleet.runFor(ofSeconds(200));
        assertTrue(fleet.ledger().claimedBy(depot.process().store().reclaimed()).contains(later));
        finish();

        assertEquals(List.of(BLIND, LATER), read(depot, "ahead").body());
    }

    private void giveUpValueAndWrite() {
        depot = fleet.addDepot("depot-1");
        Machine fast = fleet.addTrain("fast", "depot-1");
        fleet.converge();
        fast.jumpWallClock(ofHours(10).toMillis());
        save(fast, Op.PUT, Merge.LATEST, "ahead", Field.of("aspect", "0"));
        finish();
        runUntilOutboxIsEmpty(depot);
        fleet.network().isolate(fast);
        depot.damageLog(disk ->
                disk.list().stream().filter(name -> name.endsWith(".log")).forEach(disk::delete));
        depot.loseStore();
        depot.start();

        save(depot, Op.PUT, Merge.LATEST, "ahead", BLIND);
        depot.acceptLoss();
        fleet.runUntil(() -> depot.state() != ReplicaState.RESTORING);
        save(depot, Op.PATCH, Merge.KEEP, "ahead", LATER);
        assertTrue(Stamps.millis(read(depot, "ahead").stamp()) <= depot.wallMillis());
    }
}
