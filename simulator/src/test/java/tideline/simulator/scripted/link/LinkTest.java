package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;

class LinkTest extends Script {
    /** Qdrant 5271 lost the writes made between the verdict and the live stream, and its fix sent one twice. */
    @RepeatedTest(1)
    void aWriteAtAnyStepOfTheHandshakeArrivesExactlyOnce() {
        int steps = 0;
        for (boolean over = false; !over; steps++) {
            startAfresh();
            Machine depot = fleet.addDepot("depot-1");
            Machine train = fleet.addTrain("train-1", "depot-1");
            fleet.converge();
            train.kill();
            train.start();
            runSteps(steps);
            over = train.state() == ReplicaState.CURRENT;

            fleet.clients().write(depot, 1);
            fleet.clients().write(train, 1);

            finish();
            for (Machine machine : List.of(depot, train)) {
                assertEquals(1, machine.status().received().writes());
                assertEquals(0, machine.status().received().duplicates());
            }
        }
        assertTrue(steps > 10, steps + " steps");
    }

    /** Redis 3899: a cut in the middle of a record corrupted the relay's log. */
    @RepeatedTest(SEEDS)
    void aChainCutAtArbitraryBytesConverges() {
        Machine relay = fleet.addDepot("depot-1");
        fleet.network().setUsualRoute(NetworkRoute.slow(2));
        fleet.clients().use(10, 1000);
        writeEvery(ofSeconds(1));
        keepWriting(fleet.addTrain("train-1", "depot-1"), fleet.addTrain("train-2", "depot-1"));

        for (int cut = 0; cut < 40; cut++) {
            fleet.runFor(ofMillis(fleet.random().nextInt(4_000)));
            List.copyOf(relay.sockets()).forEach(Socket::reset);
        }

        finish();
    }

    @RepeatedTest(1)
    void aTrainDoesNotBlameADepotThatItHasStoppedDialling() {
        Machine preferred = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        preferred.kill();
        fleet.runFor(ofSeconds(15));
        preferred.start();
        fleet.runFor(ofSeconds(15));

        assertEquals(
                "not needed while another depot is linked",
                train.status().links().getLast().downReason());
    }

    @RepeatedTest(1)
    void aTrainKeepsUpWhenMoreIsWrittenThanFitsInABatch() {
        fleet.tune(new SyncTuning(1_000, 100, 500, 0, 8, 2, 45_000, 0));
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        writeEvery(ofMillis(20));
        keepWriting(depot);

        fleet.runFor(ofSeconds(15));

        assertEquals(ReplicaState.CURRENT, train.state());
    }

    @RepeatedTest(SEEDS)
    void aTrainWhoseDepotDiesMidDeltaResumesElsewhereAndIsSentNothingTwice() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        keepWriting(depots.get(1));
        keepInTunnel(ofSeconds(15), train);
        fleet.network().setUsualRoute(NetworkRoute.slow(5));
        runUntilMidDelta(train);

        Machine source = train.sockets().getFirst().remote();
        source.kill();
        runUntilCaughtUp(train);

        finish();
        assertEquals(0, snapshotsInstalled());
        assertEquals(0, train.status().received().duplicates());
    }
}
