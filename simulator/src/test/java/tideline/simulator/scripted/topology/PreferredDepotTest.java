package tideline.simulator.scripted.topology;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

/** Trains that have had to leave their first depot go back to it, when that costs nobody anything. */
class PreferredDepotTest extends Script {
    private List<Machine> depots;
    private List<Machine> trains;

    @RepeatedTest(SEEDS)
    void trainsReturnToARestartedDepotOneByOneAndAreCurrentAgainAtOnce() {
        loseFirstDepot(8);
        List<Long> movedMillis = new ArrayList<>();
        fleet.listen((_, event) -> {
            if (event instanceof ReplicaEvent.MovedBack) {
                movedMillis.add(fleet.nowMillis());
            }
        });
        depots.getFirst().start();
        long startedMillis = fleet.nowMillis();
        fleet.runFor(ofSeconds(25));

        Map<Machine, Long> currentMillis = new HashMap<>();
        fleet.runUntil(() -> {
            for (Machine train : trains) {
                assertNotEquals(ReplicaState.OFFLINE, train.state());
                if (train.state() == ReplicaState.CURRENT) {
                    currentMillis.put(train, fleet.nowMillis());
                }
                assertTrue(fleet.nowMillis() - currentMillis.get(train) < 1_000);
            }
            return countAtFirstDepot() == trains.size();
        });

        assertEquals(trains.size(), movedMillis.size());
        assertTrue(movedMillis.getFirst() - startedMillis > 30_000);
        assertTrue(movedMillis.getLast() - movedMillis.getFirst() > 20_000);
        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void noTrainReturnsToADepotThatKeepsRestarting() {
        loseFirstDepot(2);

        for (int restart = 0; restart < 8; restart++) {
            depots.getFirst().start();
            fleet.runFor(ofSeconds(28));
            depots.getFirst().kill();
        }

        assertFalse(wasReported(ReplicaEvent.MovedBack.class));
    }

    @RepeatedTest(SEEDS)
    void noTrainReturnsToADepotThatLacksItsWrites() {
        loseFirstDepot(2);
        fleet.network().separate(depots.getFirst(), depots.getLast());
        depots.getFirst().start();

        fleet.runFor(ofMinutes(4));

        assertFalse(wasReported(ReplicaEvent.MovedBack.class));
    }

    private void loseFirstDepot(int trainCount) {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        depots = addDepots(2);
        trains = IntStream.range(0, trainCount)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1", "depot-2"))
                .toList();
        fleet.converge();
        writeEvery(ofSeconds(2));
        keepWriting(trains.getFirst(), depots.getLast());
        depots.getFirst().kill();
        fleet.runFor(ofSeconds(15));
    }

    private long countAtFirstDepot() {
        return trains.stream()
                .filter(train -> "depot-1".equals(train.status().source()))
                .count();
    }
}
