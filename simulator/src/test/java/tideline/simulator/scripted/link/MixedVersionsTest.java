package tideline.simulator.scripted.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

class MixedVersionsTest extends Script {
    @RepeatedTest(1)
    void bothEndsUseTheNewestVersionThatTheyShareAsEachIsUpgradedAndTakenBack() {
        Map<Machine, Integer> agreed = new HashMap<>();
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.LinkUp up) {
                agreed.put(machine, up.version());
            }
        });
        fleet.speak(7);
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        for (int[] versions : new int[][] {{8, 7}, {8, 8}, {7, 8}, {9, 8}, {9, 9}, {8, 9}, {7, 9}}) {
            save(depot, 1);
            save(train, 1);
            depot.restartSpeaking(versions[0]);
            train.restartSpeaking(versions[1]);
            finish();

            int lower = Math.min(versions[0], versions[1]);
            assertEquals(Map.of(depot, lower, train, lower), agreed);
        }
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsTooOldToBeServedIsToldWhyAndItsWritesStillArrive() {
        Map<Machine, String> reasons = new HashMap<>();
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.Refused refused) {
                reasons.put(machine, refused.reason());
            }
        });
        Machine depot = fleet.addDepot("depot-1");
        fleet.speak(7);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable leaveTunnel = fleet.network().isolate(train);
        depot.restartWith(depot.settings().withMinPeerVersion(8));
        save(depot, 1);
        keepWriting(train);
        fleet.runFor(Duration.ofSeconds(20));
        fleet.network().setUsualRoute(NetworkRoute.slow(5));
        leaveTunnel.run();

        fleet.runUntil(() -> reasons.containsKey(train));
        keepWriting();
        runUntilCaughtUp(depot);
        fleet.runUntil(() -> train.status().unsentWrites() == 0);

        String why =
                "depot-1 serves link version 8 and up, and train-1 speaks 7: upgrade it. Its writes are still taken";
        assertEquals(Map.of(depot, why, train, "it says: " + why), reasons);
        assertEquals(0, train.status().received().writes());
        assertNotEquals(ReplicaState.CURRENT, train.state());

        train.restartSpeaking(8);
        finish();
    }
}
