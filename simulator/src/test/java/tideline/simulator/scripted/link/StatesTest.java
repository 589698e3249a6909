package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaState;

class StatesTest extends Script {
    @RepeatedTest(SEEDS)
    void aDepotWithNoPeersIsCurrentAtOnce() {
        Machine depot = fleet.addDepot("depot-1");

        depot.start();

        assertEquals(CURRENT, depot.state());
    }

    @RepeatedTest(SEEDS)
    void aNewFleetStaysRestoringUntilItsLastDepotHasAnswered() {
        Machine near = fleet.addDepot("depot-1", "depot-2");
        Machine middle = fleet.addDepot("depot-2", "depot-1", "depot-3");
        Machine far = fleet.addDepot("depot-3", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-1");

        keepInTunnel(ofSeconds(60), far);

        assertEquals(List.of(RESTORING, RESTORING, RESTORING), List.of(near.state(), middle.state(), train.state()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void twoWipedDepotsDoNotTakeEachOtherForANewFleet() {
        List<Machine> depots = addDepots(3);
        fleet.converge();
        save(depots.get(2), 30);
        fleet.converge();

        Runnable exit = fleet.network().isolate(depots.get(2));
        depots.subList(0, 2).forEach(this::wipe);
        fleet.runFor(ofSeconds(60));
        exit.run();

        staysUntilCaughtUp(depots.getFirst(), RESTORING);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainIsNotCurrentWhileTheHeartbeatIsStuckBehindALongBlock() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        byte[] noise = new byte[20_000];
        fleet.random().nextBytes(noise);

        save(
                depot,
                Op.PUT,
                Merge.KEEP,
                "photo",
                Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(noise) + '"'));
        fleet.runFor(ofSeconds(6));

        assertTrue(train.shown().isEmpty());
        staysUntilCaughtUp(train, CATCHING_UP);
        finish();
    }

    @RepeatedTest(SEEDS)
    void restoringOutlastsARestartInTheMiddleOfIt() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot);
        fleet.runFor(ofSeconds(20));
        keepWriting();

        wipe(train);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        fleet.runUntil(() -> !train.shown().isEmpty());
        train.cutPower();
        train.start();

        staysUntilCaughtUp(train, RESTORING);
        finish();
    }

    @RepeatedTest(SEEDS)
    void anOldDiskIsRestoringFromTheMomentThatAPeerShowsIt() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        DiskImage backup = train.backUp();
        save(train, 100);
        fleet.converge();

        train.restore(backup);
        train.start();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        fleet.runUntil(() -> train.state() != OFFLINE);

        staysUntilCaughtUp(train, RESTORING);
        finish();
    }

    /** An operator who read 0 might wipe the only copy. */
    @RepeatedTest(SEEDS)
    void writesThatADepotHasLostAreUnsentAgain() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        DiskImage backup = depot.backUp();
        save(train, 100);
        fleet.converge();

        depot.restore(backup);
        depot.start();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        fleet.runUntil(() ->
                depot.status().links().stream().anyMatch(link -> link.incoming().missingWrites() > 0));

        assertEquals(100, train.status().unsentWrites());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aPausedReplicaIsOfflineAfterTenSecondsWithoutRunningAtAll() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        train.loop().pause();
        fleet.runFor(ofSeconds(10));
        assertEquals(OFFLINE, train.state());

        train.loop().resume();
        assertEquals(OFFLINE, train.state(), "the heartbeats that waited in its buffer prove nothing");
        finish();
    }

    @RepeatedTest(SEEDS)
    void nobodyDownAChainIsCurrentWhileItsFirstDepotLacksABacklog() {
        Machine source = fleet.addDepot("depot-1", "depot-2");
        Machine first = fleet.addDepot("depot-2", "depot-1", "depot-3");
        fleet.addDepot("depot-3", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-3");
        fleet.converge();
        backlogBehindSlowRoute(source, first);

        runUntilMidDelta(first);

        staysUntilCaughtUp(train, CATCHING_UP);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainIsOfflineOnceItsDepotHasLostTheLinkThatOwedItABacklog() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        backlogBehindSlowRoute(depots.get(0), depots.get(1));
        runUntilMidDelta(depots.get(1));

        fleet.network().isolate(depots.get(0));
        fleet.runFor(ofSeconds(13));

        assertEquals(OFFLINE, train.state());
        assertTrue(train.status().depotCutOff());
    }

    @RepeatedTest(SEEDS)
    void aTrainStaysCurrentWhileItsDepotOnlyTakesInAnotherTrainsWrites() {
        Machine depot = fleet.addDepot("depot-1");
        Machine returning = fleet.addTrain("train-1", "depot-1");
        Machine bystander = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        backlogBehindSlowRoute(returning, depot);

        runUntilMidDelta(depot);

        assertEquals(CURRENT, depot.state());
        staysUntilCaughtUp(bystander, CURRENT);
    }

    private void backlogBehindSlowRoute(Machine from, Machine to) {
        keepWriting(from);
        keepInTunnel(ofSeconds(25), from);
        keepWriting();
        fleet.network().setRoute(from, to, NetworkRoute.slow(1));
    }

    private void staysUntilCaughtUp(Machine machine, ReplicaState expected) {
        WriteSet saved = fleet.clients().saved();
        assertTrue(!machine.shown().containsAll(saved), "there is something to wait for");
        fleet.runUntil(() -> {
            boolean caughtUp = machine.shown().containsAll(saved);
            assertTrue(caughtUp || machine.state() == expected, fleet::toString);
            return caughtUp;
        });
    }

    private void wipe(Machine machine) {
        machine.restore(DiskImage.blank());
        machine.start();
    }
}
