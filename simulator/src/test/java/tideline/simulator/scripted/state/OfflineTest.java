package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.ClockMap;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;

/** A depot that is cut off from all its peer depots says so, whoever dials whom, and its trains are no more hopeful. */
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
    void aTrainThatHasHadADepotIsOfflineThoughItNoLongerListsAny() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        save(fleet.at("depot-1"), 5);
        fleet.converge();
        ReplicaSettings was = train.settings();

        train.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of(), was.fleet()));

        stay(OFFLINE, ofSeconds(20), train);
        train.restartWith(was);
        become(CURRENT, train);
    }

    /** No depot has let it in, so its membership names none. */
    @RepeatedTest(SEEDS)
    void soIsOneThatHasHadOnlyNeighbours() {
        fleet.name("railway");
        Machine depot = fleet.addDepot("depot-1");
        become(CURRENT, depot);
        save(depot, 5);
        fleet.neighbours(List.of("engine", "coach"));
        fleet.addTrain("engine", "depot-1");
        Machine coach = fleet.addTrain("coach");
        become(OFFLINE, coach);
        ReplicaSettings was = coach.settings();

        coach.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of(), was.fleet()));

        stay(OFFLINE, ofSeconds(20), coach);
    }

    @RepeatedTest(SEEDS)
    void butOneThatHasAlwaysBeenAloneIsCurrent() {
        Machine train = fleet.addTrain("train-1");
        become(RESTORING, train);

        train.acceptLoss();

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void aHubRemembersItsPeerDepotsBeyondTheRetentionAndAcrossARestart() {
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
    void andOneThatWasRetiredAndLinkedAgainJustBeforeACrash() {
        crashAsARetiredPeerDepotReturns(false);
    }

    @RepeatedTest(SEEDS)
    void evenWithItsDiskFull() {
        crashAsARetiredPeerDepotReturns(true);
    }

    @RepeatedTest(SEEDS)
    void norDoesAThirdDepotGiveThatRetirementBackAndCancelItsBacklog() {
        keepsTheBacklogOfARetiredPeerDepot(true, false);
    }

    @RepeatedTest(SEEDS)
    void orALaterOne() {
        keepsTheBacklogOfARetiredPeerDepot(true, true);
    }

    @RepeatedTest(SEEDS)
    void orOneThatItHadNeverHeardOf() {
        keepsTheBacklogOfARetiredPeerDepot(false, true);
    }

    @RepeatedTest(SEEDS)
    void aCrashDoesNotMakeANewPeerDepotATrainAgain() {
        Machine hub = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("yard-2", "depot-1");
        fleet.converge();
        fleet.scrap(train);
        fleet.runFor(ofSeconds(15));
        hub.leaveRoomFor(0);
        Machine spoke = fleet.add(new ReplicaSettings("yard-2", Role.DEPOT, "yard", List.of("depot-1"), null));
        become(CURRENT, spoke);

        hub.cutPower();
        fleet.network().isolate(spoke);
        hub.start();

        stay(OFFLINE, ofSeconds(20), hub);
    }

    private void keepsTheBacklogOfARetiredPeerDepot(boolean hasHeard, boolean isRetiredAtThird) {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine third = fleet.addDepot("depot-3", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(spoke);
        fleet.runFor(ofSeconds(12));
        if (hasHeard) {
            fleet.retire("depot-2", hub);
            fleet.runFor(ofSeconds(5));
        }
        saveBacklog(spoke);
        Runnable back = fleet.network().isolate(third);
        if (isRetiredAtThird) {
            fleet.runFor(ofSeconds(15));
            fleet.retire("depot-2", third);
            fleet.runFor(ofSeconds(5));
        }
        hub.leaveRoomFor(0);
        exit.run();
        fleet.runUntil(() -> hub.status().diskFull());
        fleet.runFor(ofSeconds(2));
        fleet.network().isolate(spoke);
        hub.cutPower();
        hub.freeDisk();
        hub.start();

        back.run();
        fleet.runFor(ofSeconds(15));

        stay(CATCHING_UP, ofSeconds(20), hub);
        fleet.retire("depot-2", third);
        become(CURRENT, hub);
    }

    @RepeatedTest(SEEDS)
    void aRetiredPeerDepotStaysOverIfItsNameIsGivenToATrain() {
        List<Machine> depots = addDepots(2);
        Machine survivor = depots.getFirst();
        fleet.converge();
        fleet.scrap(depots.getLast());
        become(OFFLINE, survivor);
        fleet.retire("depot-2", survivor);
        become(CURRENT, survivor);

        Machine train = fleet.add(new ReplicaSettings("depot-2", Role.TRAIN, "yard", List.of("depot-1"), null));
        fleet.runFor(ofSeconds(15));

        stay(CURRENT, ofSeconds(15), survivor, train);
    }

    private void crashAsARetiredPeerDepotReturns(boolean isDiskFull) {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(spoke);
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-2", hub);
        fleet.runFor(ofSeconds(5));
        if (isDiskFull) {
            hub.leaveRoomFor(0);
        }
        exit.run();
        become(CURRENT, spoke);
        fleet.runFor(ofMillis(100));

        hub.cutPower();
        fleet.network().isolate(spoke);
        hub.start();

        stay(OFFLINE, ofSeconds(20), hub);
    }

    @RepeatedTest(SEEDS)
    void andThatItHadOneUnderTheFirstReleaseUntilAnyLinks() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(spoke);
        upgradeFromTheFirstRelease(hub);
        fleet.runFor(ofSeconds(12));
        hub.kill();
        hub.start();

        stay(OFFLINE, ofSeconds(20), hub, train);
        finish();
        wipe(hub);
        finish();
    }

    @RepeatedTest(SEEDS)
    void orAnOperatorRetiresIt() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        fleet.converge();
        fleet.scrap(spoke);
        upgradeFromTheFirstRelease(hub);
        stay(OFFLINE, ofSeconds(5), hub);

        fleet.retire(hub.status().waitingFor().getFirst().peer(), hub);

        become(CURRENT, hub);
    }

    @RepeatedTest(SEEDS)
    void aLoneDepotOfTheFirstReleaseNeedsNothing() {
        Machine depot = addDepotWithWitness();
        fleet.converge();

        upgradeFromTheFirstRelease(depot);

        become(CURRENT, depot);
    }

    @RepeatedTest(SEEDS)
    void aDepotWhoseOnlyLinkIsToAnEmptyHubIsOfflineUntilThatIsLevel() {
        Machine hub = fleet.addDepot("depot-1");
        Machine near = fleet.addDepot("depot-2", "depot-1");
        Machine far = fleet.addDepot("depot-3", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        saveBacklog(hub);
        fleet.runFor(ofSeconds(5));
        fleet.network().isolate(far);

        wipe(hub);
        hub.leaveRoomFor(0);

        fleet.runFor(ofSeconds(12));
        stay(OFFLINE, ofSeconds(20), near, train);
        assertTrue(near.status().waitingFor().contains(Wait.behindRestoring("depot-1")), fleet::toString);
        hub.freeDisk();
        become(CURRENT, near, train);
        assertTrue(hub.status().waitingFor().contains(Wait.forAnswer("depot-3")), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatHasMetItsNamesakeAtAPeersAddressDialsItAgain() {
        Machine depot = fleet.addDepot("depot-1", "depot-2");
        Machine namesake = fleet.add(new ReplicaSettings("depot-1", Role.DEPOT, "depot-2", List.of(), null));
        fleet.runFor(ofSeconds(5));
        assertEquals(RESTORING, depot.state(), "its peer has not answered");
        fleet.scrap(namesake);

        Machine peerDepot = fleet.add(new ReplicaSettings("depot-2", Role.DEPOT, "depot-2", List.of(), null));

        become(CURRENT, depot, peerDepot);
        fleet.network().isolate(peerDepot);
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

    /** Its metadata ended after the leases, and it had no view of the fleet. */
    private void upgradeFromTheFirstRelease(Machine depot) {
        fleet.runFor(ofSeconds(2));
        depot.kill();
        ByteWriter memo = new ByteWriter().varLong(4).bool(false);
        MetadataFile.load(depot.disk()).membership().writeTo(memo);
        ClockMap.EMPTY.writeTo(memo.varLong(0));
        depot.disk().replace(ReplicaMetadata.FILE, ChecksummedFile.toBytes(memo.varLong(0)));
        depot.disk().delete("fleet");
        depot.start();
    }
}
