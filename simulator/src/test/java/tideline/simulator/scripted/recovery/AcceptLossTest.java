package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.log.SalvagedLog;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/**
 * A fleet's only depot loses its store, and with it settled writes that reached no train, and that are destroyed in its log. Its outbox
 * still has the writes that came after those, under the same clock.
 */
class AcceptLossTest extends Script {
    private static final Field KEPT = Field.of("limit", "40");

    private Machine depot;
    private Machine train;

    @BeforeEach
    void loseSettledWrites() {
        fleet.limitLogs(new LogLimits(Long.MAX_VALUE / 4, 1 << 30, 20_000));
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, Op.PUT, Merge.KEEP, "changed", Field.of("limit", "20"), Field.of("closed", "true"));
        save(depot, Op.PUT, Merge.KEEP, "deleted", Field.of("limit", "20"));
        fleet.converge();
        fleet.network().isolate(train);
        long goneOffset = depot.process().log().extent().sizeBytes();
        save(depot, Op.PUT, Merge.KEEP, "gone", KEPT);
        depot.process().store().flush();
        fleet.runUntil(() -> depot.status().outbox().outboxBytes() == 0);
        depot.slowDown(Lane.UPKEEP, 1_000_000, 1_000_001);
        save(depot, Op.PUT, Merge.KEEP, "changed", KEPT);
        save(depot, Op.PUT, Merge.KEEP, "fleeting", KEPT);
        save(depot, Op.DELETE, Merge.KEEP, "fleeting");
        save(depot, Op.PUT, Merge.KEEP, "made", KEPT);
        depot.damageLog(log -> log.open(log.list().getFirst()).write(goneOffset, new byte[32]));
        depot.loseStore();
        depot.slowDown(Lane.UPKEEP, 0);
    }

    @RepeatedTest(SEEDS)
    void itStaysRestoringAcrossRestartsUntilAnOperatorAcceptsTheLoss() {
        refillFromTheTrain();
        depot.cutPower();
        depot.start();
        fleet.runFor(ofSeconds(60));

        assertEquals(ReplicaState.RESTORING, depot.state());
        assertTrue(depot.status().waitingFor().contains(Wait.forLostWrites()));
        assertNull(read(depot, "made"));
    }

    @RepeatedTest(SEEDS)
    void theWritesBehindTheHoleAreReissuedAndDoWhatTheyDid() {
        refillFromTheTrain();

        acceptLossAndConverge();

        assertReissued();
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteReplacesWhatCameFromATrainAndWhatWasReissued() {
        depot.start();
        save(depot, Op.DELETE, Merge.KEEP, "deleted");
        save(depot, Op.DELETE, Merge.KEEP, "made");
        refillFromTheTrain();

        acceptLossAndConverge();

        assertNull(read(train, "deleted"));
        assertNull(read(train, "made"));
    }

    @RepeatedTest(SEEDS)
    void theyAreReissuedThoughAnOperatorHasRunSalvage() {
        depot.salvage().forEach(log -> new SalvagedLog(log).markPrinted());
        refillFromTheTrain();

        acceptLossAndConverge();

        assertReissued();
    }

    @RepeatedTest(1)
    void aPowerCutAtAnyPointLosesNoneOfThem() {
        int operations = 0;
        for (boolean survived = false; !survived; operations++) {
            startAfresh();
            loseSettledWrites();
            refillFromTheTrain();
            depot.cutPowerAfter(operations);
            depot.acceptLoss();
            fleet.runUntil(() -> !depot.isUp() || depot.state() != ReplicaState.RESTORING);
            survived = depot.isUp();
            fleet.endFaults();
            fleet.runFor(ofSeconds(10));

            acceptLossAndConverge();

            assertEquals(List.of(KEPT), read(train, "changed").body());
            assertEquals(List.of(KEPT), read(train, "made").body());
            assertNull(read(train, "fleeting"));
        }
        assertTrue(operations > 10, operations + " operations");
    }

    @RepeatedTest(SEEDS)
    void aFullDiskOnlyDelaysIt() {
        refillFromTheTrain();
        depot.leaveRoomFor(0);
        depot.acceptLoss();
        fleet.runFor(ofSeconds(10));

        depot.freeDisk();
        fleet.runUntil(() -> read(train, "made") != null);

        assertReissued();
    }

    private void refillFromTheTrain() {
        fleet.endFaults();
        fleet.runUntil(() -> depot.isUp() && depot.shown().containsAll(train.shown()));
        fleet.runFor(ofSeconds(5));
    }

    private void acceptLossAndConverge() {
        depot.acceptLoss();
        fleet.runUntil(
                () -> depot.state() == ReplicaState.CURRENT && train.shown().containsAll(depot.shown()));
    }

    private void assertReissued() {
        assertEquals(List.of(KEPT), read(train, "changed").body());
        assertEquals(List.of(), read(train, "changed").conflicts());
        assertEquals(List.of(KEPT), read(train, "made").body());
        assertNull(read(train, "fleeting"));
        assertNull(read(train, "gone"));
        assertEquals(0, depot.status().outbox().parkedWrites());
    }
}
