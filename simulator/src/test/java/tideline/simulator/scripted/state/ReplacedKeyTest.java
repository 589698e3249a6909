package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.Wait;

/** A member whose key is revoked may be working under a new one, so it counts until it is retired. */
class ReplacedKeyTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aRollCallAsksATrainThatTheRosterKnowsOnlyByItsRevokedKey() {
        Machine depot = fleet.addDepot("depot-1");
        Machine keeper = fleet.addTrain("train-1", "depot-1");
        Machine stale = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        Runnable arrive = fleet.network().isolate(stale);
        replaceLeakedKey(keeper);
        keepInTunnel(ofSeconds(12), keeper);
        save(depot, 5);
        runUntilCaughtUp(keeper);
        Runnable back = fleet.network().isolate(keeper);

        wipe(depot);
        arrive.run();

        stay(RESTORING, ofSeconds(40), depot);
        assertEquals(List.of(Wait.forAnswer("train-1")), depot.status().waitingFor());
        back.run();
        become(CURRENT, depot);
        assertTrue(depot.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsCutOffStaysOfflineUntilItsOnlyPeerDepotIsRetired() {
        Machine depot = fleet.addDepot("depot-1");
        Machine peerDepot = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        fleet.network().isolate(peerDepot);
        become(OFFLINE, depot, train);

        replaceLeakedKey(peerDepot);

        stay(OFFLINE, ofSeconds(40), depot, train);
        fleet.scrap(peerDepot);
        fleet.retire("depot-2", depot);
        become(CURRENT, depot, train);
    }

    @RepeatedTest(SEEDS)
    void aBacklogIsAwaitedUntilItsHolderIsRetired() {
        fleet.issueCertificates();
        replaceTheKeyOfABacklogsHolder(addDepots(3));
    }

    private void replaceTheKeyOfABacklogsHolder(List<Machine> depots) {
        Machine holder = depots.getFirst();
        Machine taker = depots.get(1);
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        cutShort(holder, taker);
        fleet.runFor(ofSeconds(12));

        replaceLeakedKey(holder);

        stay(CATCHING_UP, ofSeconds(40), taker, depots.getLast());
        fleet.scrap(holder);
        fleet.retire("depot-1", taker);
        become(CURRENT, taker, depots.getLast());
    }

    private void replaceLeakedKey(Machine machine) {
        fleet.revokeWithNewDigest(machine.certificate());
        machine.replaceKey();
    }
}
