package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;

class UnsentBlindWritesTest extends Yard {
    /** The depot's disk is too slow to save it meanwhile. */
    @RepeatedTest(SEEDS)
    void aBlindWriteCountsAsUnsentAtEveryStepOfItsAdmission() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        Runnable leaveTunnel = fleet.network().isolate(train);
        train.loseStore();
        train.start();
        save(train, Op.PUT, Merge.KEEP, "crack", Field.of("limit", "80"));
        depot.slowDown(Lane.COMMIT, 60_000, 60_001);
        leaveTunnel.run();
        staysUnsentUntilShown(train);
    }

    @RepeatedTest(SEEDS)
    void aBlindWriteCountsAsUnsentAtEveryStepThoughANeighbourAdmitsItFirstAndStreamsItBack() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> yard = addYard(2, "depot-1");
        Machine train = yard.getLast();
        keepWriting(depot);
        fleet.runFor(RETENTION);
        finish();
        runUntilOutboxIsEmpty(train);
        fleet.cutOffFromDepots(yard);
        Runnable meet = fleet.network().isolate(train);
        train.loseStore();
        train.salvage()
                .forEach(log -> log.list().stream()
                        .filter(name -> name.matches("[0-9].*"))
                        .forEach(log::delete));
        train.start();
        save(train, Op.PUT, Merge.KEEP, "crack", Field.of("limit", "80"));
        fleet.network().setRoute(yard.getFirst(), train, NetworkRoute.slow(1));
        meet.run();

        staysUnsentUntilShown(train);
    }

    private void staysUnsentUntilShown(Machine train) {
        long untilMillis = fleet.nowMillis() + 20_000;

        fleet.runUntil(() -> {
            assertTrue(train.status().unsentWrites() > 0, fleet::toString);
            return fleet.nowMillis() >= untilMillis;
        });

        assertNotNull(read(train, "crack"));
    }
}
