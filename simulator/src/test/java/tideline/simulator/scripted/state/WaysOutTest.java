package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Wait;
import tideline.sync.wire.StateMessage;

/** The opposite fault: no wait may last for ever. It ends by itself where it can, and otherwise by one command. */
class WaysOutTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aNewFleetStartsWithTheFlagOnOneDepotAndSaysSoWithoutIt() {
        List<Machine> depots = addChain(3);
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine founder = depots.getLast();
        fleet.foundAt(train);
        fleet.runFor(ofSeconds(1));
        save(train, 5);
        stay(RESTORING, ofSeconds(30), founder, train);
        assertEquals(
                Wait.forBootstrappedReplica(), founder.status().waitingFor().getFirst());
        assertTrue(wasReported(ReplicaEvent.Waiting.class));

        fleet.network().isolate(founder);
        founder.restartWith(founder.settings().withNewFleet(true));
        fleet.runFor(ofSeconds(1));
        founder.restartWith(founder.settings().withNewFleet(false));

        finish();
    }

    /** Each makes the other's disk seem old, again and again. */
    @RepeatedTest(SEEDS)
    void aFounderAndItsCloneDoNotLeaveANewFleetRestoring() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine founder = fleet.addDepot("depot-3", "depot-1");
        fleet.foundAt(founder);
        Runnable arrive = fleet.network().isolate(founder);
        fleet.runFor(ofSeconds(3));
        fleet.network().isolate(spoke);
        fleet.runFor(ofSeconds(12));
        Machine clone = fleet.addClone(founder);
        Runnable cloneArrives = fleet.network().isolate(clone);
        arrive.run();
        fleet.runFor(ofSeconds(10));
        cloneArrives.run();
        fleet.runFor(ofSeconds(3));
        for (Machine namesake : List.of(founder, clone)) {
            Runnable exit = fleet.network().isolate(namesake);
            save(namesake == founder ? clone : founder, 5);
            fleet.runFor(ofSeconds(12));
            exit.run();
            fleet.runFor(ofSeconds(3));
        }
        assertEquals(RESTORING, hub.state());

        finish();
    }

    @RepeatedTest(SEEDS)
    void threeWipedDepotsOfARingNeedNoOperatorThoughOneRunsThePreviousRelease() {
        Machine sound = fleet.addDepot("depot-1", "depot-2");
        Machine second = fleet.addDepot("depot-2", "depot-3");
        fleet.speak(ProtocolVersions.OLDEST);
        Machine old = fleet.addDepot("depot-3", "depot-4");
        fleet.speak(ProtocolVersions.NEWEST);
        Machine hidden = fleet.addDepot("depot-4", "depot-1");
        fleet.converge();
        save(sound, 5);
        fleet.converge();
        fleet.network().separate(sound, hidden);
        fleet.runFor(ofSeconds(12));

        List.of(second, old, hidden).forEach(this::wipe);

        become(CURRENT, sound, second, old, hidden);
        assertTrue(hidden.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }

    /** Revoking a depot is the first step in replacing it. */
    @RepeatedTest(SEEDS)
    void whatADepotRetiredStaysRetiredOnceThatDepotIsRevoked() {
        List<Machine> depots = addDepots(3);
        fleet.converge();
        fleet.scrap(depots.get(0));
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-1", depots.get(1));
        fleet.runFor(ofSeconds(5));
        fleet.scrap(depots.get(1));
        fleet.runFor(ofSeconds(15));

        fleet.revoke(depots.get(1).certificate());
        fleet.retire("depot-2", depots.get(2));

        become(CURRENT, depots.get(2));
        stay(CURRENT, ofSeconds(30), depots.get(2));
    }

    @RepeatedTest(SEEDS)
    void onAFolderThatBelongsToAFleetTheFlagOnlyWarns() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        save(depot, 5);
        fleet.runFor(ofSeconds(1));
        depot.kill();
        MetadataFile.load(depot.disk()).forNewLog().save(depot.disk());

        depot.start();

        stay(RESTORING, ofSeconds(20), depot);
        assertTrue(wasReported(ReplicaEvent.NewFleetIgnored.class));
    }

    @RepeatedTest(SEEDS)
    void aFleetWithNoSoundReplicaLeftTakesOneCommand() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        fleet.machines().forEach(this::wipe);
        stay(RESTORING, ofSeconds(30), depots.get(0), depots.get(1), train);

        depots.getFirst().acceptLoss();

        finish();
    }

    @RepeatedTest(SEEDS)
    void acceptingTheLossOfABacklogFreesThoseWhoWaitBehindAndOutlastsARestart() {
        List<Machine> depots = addDepots(4);
        Machine train = fleet.addTrain("train-1", "depot-4");
        fleet.converge();
        cutShort(depots.get(0), depots.get(1));
        fleet.scrap(depots.get(0));
        fleet.runFor(ofSeconds(15));
        assertEquals(
                List.of(Wait.forBacklog("depot-1")),
                depots.get(1).status().waitingFor().subList(0, 1));
        assertEquals("depot-1", train.status().waitingFor().getFirst().peer());

        depots.get(1).acceptLossWithout("depot-1");
        fleet.runFor(ofSeconds(1));
        depots.get(1).cutPower();

        fleet.converge();
        assertTrue(wasReported(ReplicaEvent.LossAccepted.class));
    }

    @RepeatedTest(SEEDS)
    void aNewTrainIsRestoredByADepotThatOnlyADeadOneOwes() {
        List<Machine> depots = addDepots(3);
        fleet.converge();
        cutShort(depots.get(0), depots.get(1));
        fleet.scrap(depots.get(0));
        keepWriting(depots.get(2));

        become(CATCHING_UP, fleet.addTrain("train-1", "depot-2"), fleet.addTrain("train-2", "depot-3"));
    }

    @RepeatedTest(SEEDS)
    void retiringADepotAnywhereEndsEveryWaitForIt() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        cutShort(depots.get(0), train);
        fleet.scrap(depots.get(0));
        arrive.run();
        fleet.runFor(ofSeconds(20));
        assertEquals(CATCHING_UP, train.state());

        fleet.retire("depot-1", depots.get(2));

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void butNotOneForARunThatBeganLaterUntilItIsRetiredAgain() {
        List<Machine> depots = addDepots(3);
        Machine returned = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        returned.kill();
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-1", depots.get(2));
        fleet.runFor(ofSeconds(3));
        depots.subList(1, 3).forEach(other -> fleet.network().separate(returned, other));
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        returned.start();
        cutShort(returned, train);
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(3));

        stay(CATCHING_UP, ofSeconds(30), train);

        fleet.retire("depot-1", depots.get(1));
        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void norIfThatRunWasItselfCatchingUpAndAnyDepotCanRetireItAgain() {
        List<Machine> depots = addDepots(4);
        Machine returned = depots.getFirst();
        Machine source = depots.getLast();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        returned.kill();
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-1", depots.get(2));
        fleet.runFor(ofSeconds(3));
        for (Machine other : depots.subList(1, 3)) {
            List.of(returned, source).forEach(each -> fleet.network().separate(each, other));
        }
        Runnable arrive = fleet.network().separate(train, depots.get(1));
        Runnable meet = fleet.network().separate(train, returned);
        Runnable join = fleet.network().separate(source, returned);
        returned.start();
        fleet.runFor(ofSeconds(12));
        List.of(returned, source).forEach(this::saveBacklog);
        List.of(returned, train).forEach(each -> each.leaveRoomFor(0));
        join.run();
        meet.run();
        fleet.runFor(ofSeconds(15));

        fleet.network().separate(train, returned);
        train.freeDisk();
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-2"));
        fleet.runFor(ofSeconds(3));

        stay(CATCHING_UP, ofSeconds(30), train);
        assertTrue(train.status().waitingFor().contains(Wait.forBacklog("depot-1")), fleet::toString);
        // If depot-1 was behind for over a second, it has told the train of that backlog too.
        List<Wait> otherWaits = train.status().waitingFor().stream()
                .filter(Wait.forBacklog("depot-4")::equals)
                .toList();
        fleet.retire("depot-1", depots.get(2));
        fleet.runFor(ofSeconds(10));
        assertEquals(otherWaits, train.status().waitingFor());
        otherWaits.forEach(_ -> fleet.retire("depot-4", depots.get(2)));
        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void evenOfTwoDepotsThatToldEachOtherOfItAndHaveSinceLostTheirLink() {
        List<Machine> depots = addDepots(5);
        fleet.converge();
        cutShort(depots.get(0), depots.get(1));
        fleet.scrap(depots.get(0));
        fleet.runFor(ofSeconds(20));
        fleet.network().separate(depots.get(2), depots.get(3));
        fleet.runFor(ofSeconds(15));

        fleet.retire("depot-1", depots.get(4));

        become(CURRENT, fleet.machines().toArray(Machine[]::new));
    }

    @RepeatedTest(SEEDS)
    void aRetiredDepotIsNoLongerAPeerEvenAfterARestart() {
        List<Machine> depots = addDepots(2);
        Machine survivor = depots.getLast();
        Machine train = fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        fleet.scrap(depots.getFirst());
        become(OFFLINE, survivor, train);

        fleet.retire("depot-1", survivor);
        become(CURRENT, survivor, train);
        fleet.runFor(ofSeconds(1));
        survivor.kill();
        survivor.start();

        become(CURRENT, survivor, train);
    }

    @RepeatedTest(SEEDS)
    void aHubOnANewDiskCanRetireADepotThatItHasOnlyHeardOf() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(2));
        fleet.scrap(spoke);
        wipe(hub);
        fleet.runFor(ofSeconds(20));
        assertTrue(hub.status().waitingFor().contains(Wait.forDepot("depot-2")), fleet::toString);

        fleet.retire("depot-2", hub);

        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatWasSeededFromADepotForgetsOneThatIsRetired() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(2));
        train.restore(hub.backUp());
        train.start();
        fleet.scrap(spoke);
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-2", hub);
        fleet.converge();
        fleet.runFor(ofSeconds(2));

        wipe(hub);

        become(CURRENT, hub, train);
    }

    /** The train never meets that depot again, and nor does its present one. */
    @RepeatedTest(SEEDS)
    void aTrainIsLetOffOnceTheDepotThatCutItShortIsBackOnANewDisk() {
        List<Machine> depots = addChain(3);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-3");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, depots.get(2));
        cutShort(depots.get(0), train);
        arrive.run();
        fleet.runUntil(() -> sourceOf(train).equals("depot-3"));

        wipe(depots.get(0));
        fleet.network().heal();
        fleet.network().separate(train, depots.get(0));

        become(CURRENT, train, depots.get(0));
        assertFalse(train.shown().containsAll(fleet.clients().saved()));
    }

    /** Its old link has yet to time out, and is still overdue. */
    @RepeatedTest(SEEDS)
    void soIsADepotWhosePeerDepotIsBackOnANewDiskAtOnce() {
        List<Machine> depots = addDepots(2);
        fleet.converge();
        depots.get(1).leaveRoomFor(0);
        saveBacklog(depots.get(0));
        fleet.runFor(ofSeconds(8));

        wipe(depots.get(0));

        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatWasSeededFromAPeerDepotDoesNotWaitForItself() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(2));
        spoke.restore(hub.backUp());
        fleet.network().isolate(spoke);
        spoke.start();
        fleet.runFor(ofSeconds(20));

        assertFalse(spoke.status().waitingFor().contains(Wait.forDepot("depot-2")), fleet::toString);
        assertEquals(
                List.of(),
                spoke.status().absent().stream()
                        .filter(absent -> absent.peer().equals("depot-2"))
                        .toList());
        finish();
    }

    @RepeatedTest(SEEDS)
    void twoCopiesOfADiskThatWasStillJoiningDoNotOutbidEachOtherForEver() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        saveBacklog(depot);
        Machine original = fleet.addTrain("train-1", "depot-1");
        Runnable exit = fleet.network().isolate(original);
        fleet.runFor(ofSeconds(10));
        fleet.addClone(original).leaveRoomFor(0);
        exit.run();
        fleet.runFor(ofSeconds(10));
        int[] listings = {0};

        fleet.network().eavesdrop((_, _, message) -> listings[0] += message instanceof StateMessage.Listings ? 1 : 0);
        fleet.runFor(ofSeconds(10));

        assertEquals(0, listings[0]);
        finish();
    }
}
