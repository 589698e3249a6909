package tideline.simulator.world;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.Violation;
import tideline.simulator.scripted.Script;
import tideline.sync.wire.GatherMessage;

/** The check of promise 4, on a fleet whose depot has lost a write for good and has parked a later one. */
class ConvergenceTest extends Script {
    private static final long LATE_MILLIS = 59_750;

    private Machine depot;
    private Machine train;
    private long healedMillis;

    @BeforeEach
    void parkAWriteBehindALostOne() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        save(depot, Op.PUT, Merge.KEEP, "gone", Field.of("limit", "20"));
        runUntilOutboxIsEmpty(depot);
        depot.damageLog(log -> log.open(log.list().getFirst()).truncate(0));
        depot.loseStore();
        fleet.endFaults();
        fleet.runFor(ofSeconds(20));
        save(depot, Op.PUT, Merge.KEEP, "parked", Field.of("limit", "40"));
        healedMillis = fleet.nowMillis();
    }

    @RepeatedTest(SEEDS)
    void writesThatALateCommandFreesHaveTimeToSpread() {
        fleet.convergence()
                .require(acceptLossLateAnd(
                        () -> fleet.timeline().after(2_000, fleet.network().isolate(train))));

        assertNotNull(read(train, "parked"));
    }

    @RepeatedTest(SEEDS)
    void theyHaveNoMoreThanAMinute() {
        assertDifferAfter(LATE_MILLIS + 60_000, acceptLossLateAnd(this::isolateTheTrainOnceItIsHeard));
    }

    @RepeatedTest(SEEDS)
    void noCommandGivesMoreTimeToAWriteThatWasNotParked() {
        fleet.network().isolate(train);
        save(train, 1);
        healedMillis = fleet.nowMillis();

        assertDifferAfter(60_000, () -> true);
    }

    private void isolateTheTrainOnceItIsHeard() {
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == depot && message instanceof GatherMessage.Gathered) {
                fleet.timeline().after(0, () -> fleet.network().isolate(train));
            }
        });
    }

    private BooleanSupplier acceptLossLateAnd(Runnable fault) {
        return () -> {
            boolean isDue = fleet.nowMillis() == healedMillis + LATE_MILLIS;
            if (isDue) {
                depot.acceptLoss();
                fault.run();
            }
            return isDue;
        };
    }

    private void assertDifferAfter(long millis, BooleanSupplier operator) {
        String message = String.valueOf(
                assertThrows(Violation.class, () -> fleet.convergence().require(operator))
                        .getMessage());

        assertTrue(message.contains("replicas differ"), message);
        assertEquals(millis, fleet.nowMillis() - healedMillis);
    }
}
