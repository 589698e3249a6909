package tideline.lab.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;
import tideline.sync.Event;

class MixedVersionsTest extends Script {
    @RepeatedTest(1)
    void bothEndsUseTheNewestVersionThatTheyShareAsEachIsUpgradedAndTakenBack() {
        Map<Machine, Integer> agreed = new HashMap<>();
        fleet.listen((machine, event) -> {
            if (event instanceof Event.LinkUp up) {
                agreed.put(machine, up.version());
            }
        });
        fleet.speak(2);
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        for (int[] versions : new int[][] {{3, 2}, {3, 3}, {2, 3}}) {
            save(depot, 1);
            save(train, 1);
            depot.restartSpeaking(versions[0]);
            train.restartSpeaking(versions[1]);
            finish();

            int lower = Math.min(versions[0], versions[1]);
            assertEquals(Map.of(depot, lower, train, lower), agreed);
        }
    }
}
