package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;

/** A frozen depot closes no connection, and its links take ten seconds to time out. A train with a backlog does not wait for that. */
class FrozenDepotTest extends Script {
    private List<Machine> depots;
    private Machine train;

    @BeforeEach
    void startFleet() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.catchUp(CatchUpMode.EXACT);
        depots = addDepots(3);
        train = fleet.addTrain("train-1", "depot-3", "depot-2");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
        for (int batch = 0; batch < 20; batch++) {
            save(depots.getFirst(), 20);
        }
        keepWriting(train, depots.getFirst(), depots.getLast());
        fleet.network().setRoute(depots.getLast(), train, NetworkRoute.slow(2));
        exit.run();
        runUntilMidDelta(train);
        assertEquals("depot-3", train.status().source());
    }

    @RepeatedTest(SEEDS)
    void aTrainIsWithItsNextDepotAfterFourSecondsOfSilence() {
        long[] heardMillis = {fleet.nowMillis()};
        fleet.network().eavesdrop((from, to, _) -> {
            if (from == depots.getLast() && to == train) {
                heardMillis[0] = fleet.nowMillis();
            }
        });
        freeze(depots.getLast(), 20_000);

        fleet.runUntil(() -> "depot-2".equals(train.status().source()));

        assertTrue(fleet.nowMillis() - heardMillis[0] < 4_000);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aShortStallCostsADepotNoTrain() {
        freeze(depots.getLast(), 1_800);

        fleet.runFor(ofSeconds(10));

        assertFalse(wasReported(ReplicaEvent.SentOn.class));
        assertEquals("depot-3", train.status().source());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatWasItselfPausedStays() {
        freeze(train, 6_000);

        fleet.runFor(ofSeconds(15));

        assertFalse(wasReported(ReplicaEvent.SentOn.class));
        assertEquals("depot-3", train.status().source());
    }

    private void freeze(Machine machine, long millis) {
        machine.loop().pause();
        fleet.timeline().after(millis, machine.loop()::resume);
    }
}
