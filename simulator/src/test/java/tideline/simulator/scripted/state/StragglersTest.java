package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaEvent;

class StragglersTest extends LargeFleetScript {
    /** Heartbeats get through, late, and a backlog takes most of a minute. */
    private static final NetworkRoute CRAWLING = new NetworkRoute(600, 1, 300);

    @RepeatedTest(SEEDS)
    void aSlowDepotHoldsUpNoOtherDepotsTrain() {
        Machine slow = depot(2);
        Machine train = fleet.addTrain("train-1", "depot-4");
        become(CURRENT, train);
        keepWriting(depot(5), train);

        slowDown(slow);
        stay(CURRENT, ofSeconds(4), train);
        fleet.clients().write(slow, 400);
        stay(CURRENT, ofSeconds(15), train, depot(1), depot(7));

        assertFalse(train.shown().containsAll(slow.held()));
        depotsBut(slow)
                .forEach(
                        depot -> assertEquals(List.of("depot-2"), depot.status().stragglers()));
        finish();
        fleet.runUntil(() ->
                depots.stream().allMatch(depot -> depot.status().stragglers().isEmpty()));
    }

    @RepeatedTest(SEEDS)
    void aDepotThatFlapsHoldsUpNobodyWithTheBacklogOfEachReturn() {
        Machine flapping = depot(6);
        keepWriting(flapping);
        Machine[] others = depotsBut(flapping).toArray(Machine[]::new);

        for (int i = 0; i < 3; i++) {
            Runnable exit = fleet.network().isolate(flapping);
            stay(CURRENT, ofSeconds(12), others);
            exit.run();
            stay(CURRENT, ofSeconds(6), others);
        }

        finish();
    }

    @RepeatedTest(SEEDS)
    void becomingAStragglerEndsNoTarget() {
        Machine slow = depot(6);
        Machine waiting = depot(1);
        Runnable exit = fleet.network().isolate(slow);
        fleet.runFor(ofSeconds(50));
        for (int i = 0; i < 5; i++) {
            saveBacklog(slow);
        }
        WriteSet backlog = slow.held();

        slowDown(slow);
        exit.run();
        become(CATCHING_UP, waiting);
        fleet.runUntil(() -> !waiting.status().stragglers().isEmpty());

        assertFalse(waiting.shown().containsAll(backlog));
        stay(CATCHING_UP, ofSeconds(2), waiting);
        depotsBut(slow).forEach(other -> fleet.network().resetRoute(slow, other));
        become(CURRENT, waiting);
        assertTrue(waiting.shown().containsAll(backlog));
    }

    @RepeatedTest(SEEDS)
    void aStragglersOverdueWritesAreAwaitedThoughANamesakeHasEndedItsTarget() {
        Machine slow = depot(6);
        Machine waiting = depot(1);
        Runnable exit = fleet.network().isolate(slow);
        fleet.runFor(ofSeconds(50));
        Machine namesake = fleet.addClone(slow);
        Runnable namesakeLinks = fleet.network().isolate(namesake);
        for (int i = 0; i < 40; i++) {
            saveBacklog(slow);
        }
        WriteSet backlog = slow.held();
        slowDown(slow);
        exit.run();
        become(CATCHING_UP, waiting);

        fleet.runFor(ofSeconds(10));
        namesakeLinks.run();
        fleet.runFor(ofSeconds(30));
        namesake.kill();
        namesake.start();
        fleet.runFor(ofSeconds(2));
        namesake.kill();
        fleet.runUntil(() -> !waiting.status().stragglers().isEmpty());

        assertFalse(waiting.shown().containsAll(backlog));
        stay(CATCHING_UP, ofSeconds(2), waiting);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatLosesItsMajorityWaitsForItsStragglerAgain() {
        Machine slow = depot(6);
        Machine watcher = depot(1);
        slowDown(slow);
        fleet.runFor(ofSeconds(5));
        fleet.clients().write(slow, 1_000);
        stay(CURRENT, ofSeconds(10), watcher);
        assertEquals(List.of("depot-6"), watcher.status().stragglers());

        List.of(depot(4), depot(5), depot(7)).forEach(Machine::kill);
        fleet.runFor(ofSeconds(4));

        assertEquals(List.of(), watcher.status().stragglers());
        assertEquals(CATCHING_UP, watcher.state());
    }

    /** The writes end at any moment between two ticks, and so do the heartbeats that went with them. */
    @RepeatedTest(SEEDS)
    void aDepotThatFallsQuietIsNoStraggler() {
        for (int round = 0; round < 12; round++) {
            for (int write = 0; write < 30; write++) {
                fleet.clients().write(depot(6), 1);
                fleet.runFor(Duration.ofMillis(37 + round));
            }
            fleet.runFor(ofSeconds(2));
        }

        assertFalse(wasReported(ReplicaEvent.StragglersChanged.class));
    }

    @RepeatedTest(SEEDS)
    void aSlowDepotWhoseWritesComeInTimeIsNoStraggler() {
        Machine slow = depot(6);
        depotsBut(slow).forEach(other -> fleet.network().setRoute(slow, other, new NetworkRoute(400, 1, 1 << 20)));
        keepWriting(slow);

        stay(CURRENT, ofSeconds(15), depot(1), depot(7));

        assertFalse(wasReported(ReplicaEvent.StragglersChanged.class));
    }

    private void slowDown(Machine slow) {
        depotsBut(slow).forEach(other -> fleet.network().setRoute(slow, other, CRAWLING));
    }
}
