package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

class MixedVersionsTest extends Script {
    /** Its verdict is given before the reclaimed map moves, and its scan begins after. */
    @RepeatedTest(SEEDS)
    void anOldReplicaIsNeverOfferedAWholeSnapshot() {
        fleet.reclaimAfter(120_000);
        Machine depot = addDepotWithWitness();
        fleet.speak(ProtocolVersions.OLDEST);
        Machine old = fleet.addTrain("old", "depot-1");
        fleet.converge();
        save(depot, Op.PUT, Merge.KEEP, "deleted", Field.of("v", "1"));
        runUntilCaughtUp(old);
        Runnable exit = fleet.network().isolate(old);
        save(depot, Op.DELETE, Merge.KEEP, "deleted");
        keepWriting(depot);
        fleet.runFor(ofSeconds(100));

        depot.slowDown(Lane.BULK, 150_000, 200_000);
        fleet.network()
                .eavesdrop((_, to, message) -> assertFalse(to == old
                        && message instanceof Message.Offer offer
                        && offer.base().isEmpty()));
        exit.run();
        fleet.runFor(ofSeconds(400));
        assertTrue(wasReported(ReplicaEvent.Refused.class));
    }

    @RepeatedTest(1)
    void bothEndsUseTheNewestVersionThatTheyShareAsEachIsUpgradedAndTakenBack() {
        Map<Machine, Integer> agreed = new HashMap<>();
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.LinkUp up) {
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

    @RepeatedTest(SEEDS)
    void aTrainThatIsTooOldToBeServedIsToldWhyAndItsWritesStillArrive() {
        Map<Machine, String> reasons = new HashMap<>();
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.Refused refused) {
                reasons.put(machine, refused.reason());
            }
        });
        Machine depot = fleet.addDepot("depot-1");
        fleet.speak(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable leaveTunnel = fleet.network().isolate(train);
        depot.restartWith(depot.settings().withMinPeerVersion(3));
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
                "depot-1 serves link version 3 and up, and train-1 speaks 2: upgrade it. Its writes are still taken";
        assertEquals(Map.of(depot, why, train, "it says: " + why), reasons);
        assertEquals(0, train.status().received().writes());
        assertNotEquals(ReplicaState.CURRENT, train.state());

        train.restartSpeaking(3);
        finish();
    }
}
