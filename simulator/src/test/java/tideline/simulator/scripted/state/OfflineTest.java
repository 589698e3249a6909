package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** A depot that is cut off from all its fellows says so, whoever dials whom, and its trains are no more hopeful. */
class OfflineTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aTrainAtAnOfflineDepotIsOfflineAndWritesStillFlow() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        fleet.network().isolate(depots.get(0));
        fleet.runFor(ofSeconds(12));
        save(train, 5);
        save(depots.get(1), 5);

        stay(OFFLINE, ofSeconds(20), depots.get(1), train);
        assertEquals(
                List.of(10, 10),
                List.of(train.shown().size(), depots.get(1).shown().size()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHubRemembersItsFellowsBeyondTheRetentionAndAcrossARestart() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(spoke);
        fleet.runFor(BEYOND_RETENTION);

        hub.kill();
        hub.start();

        stay(OFFLINE, ofSeconds(20), hub, train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatHasMetItsNamesakeAtAPeersAddressDialsItAgain() {
        Machine depot = fleet.addDepot("depot-1", "depot-2");
        Machine namesake = fleet.add(new ReplicaSettings("depot-1", Role.DEPOT, "depot-2", List.of(), null));
        fleet.runFor(ofSeconds(5));
        assertEquals(RESTORING, depot.state(), "its peer has not answered");
        fleet.scrap(namesake);

        Machine fellow = fleet.add(new ReplicaSettings("depot-2", Role.DEPOT, "depot-2", List.of(), null));

        become(CURRENT, depot, fellow);
        fleet.network().isolate(fellow);
        become(OFFLINE, depot);
    }

    /** To the replica, a suspend is a wall clock that jumps while its own stands still. */
    @RepeatedTest(SEEDS)
    void aTrainThatWakesOutOfReachIsOfflineBeforeItHasRunAtAll() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        long asOfMillis = train.wallMillis();

        train.jumpWallClock(30_000);

        stay(OFFLINE, ofSeconds(12), train);
        assertTrue(train.status().currentAsOfMillis() <= asOfMillis);
        finish();
    }

    @RepeatedTest(SEEDS)
    void depotsThatShareOneListOfPeersStillFoundAFleet() {
        fleet.addDepot("depot-1", "depot-1", "depot-2");
        fleet.addDepot("depot-2", "depot-1", "depot-2");
        fleet.converge();

        stay(CURRENT, BEYOND_RETENTION, fleet.at("depot-1"), fleet.at("depot-2"));
    }
}
