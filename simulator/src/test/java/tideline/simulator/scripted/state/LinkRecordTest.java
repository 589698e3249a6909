package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.model.Wait;

/** What a replica can still know after a restart, though its disk had stopped taking writes. */
class LinkRecordTest extends StateScript {
    private List<Machine> depots;
    private Machine first;
    private Machine train;

    @BeforeEach
    void addFleet() {
        depots = addDepots(3);
        first = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
    }

    @RepeatedTest(SEEDS)
    void aTrainWaitsForADepotWhoseBacklogItCouldNotSave() {
        depots.subList(1, 3).forEach(other -> fleet.network().separate(first, other));
        refuseEveryWrite(train);
        save(first, 10);
        become(CATCHING_UP, train);
        fleet.runFor(ofSeconds(2));

        fleet.network().isolate(first);
        restartWithRoom(train);

        assertEquals(List.of(), MetadataFile.load(train.disk()).state().backlogs());
        become(CATCHING_UP, train);
        stay(CATCHING_UP, ofSeconds(30), train);
        assertEquals(List.of(Wait.forEarlierLink("depot-1")), train.status().waitingFor());
        finish();
    }

    @RepeatedTest(SEEDS)
    void soDoesADepotThatWasLinkedToNoOther() {
        Machine taker = depots.getLast();
        fleet.network().separate(first, depots.get(1));
        Runnable rejoin = fleet.network().separate(taker, depots.get(1));
        fleet.runFor(ofSeconds(12));
        refuseEveryWrite(taker);
        save(first, 10);
        become(CATCHING_UP, taker);
        fleet.runFor(ofSeconds(2));

        fleet.network().isolate(first);
        rejoin.run();
        restartWithRoom(taker);

        become(CATCHING_UP, taker);
        stay(CATCHING_UP, ofSeconds(30), taker);
        assertEquals(List.of(Wait.forEarlierLink("depot-1")), taker.status().waitingFor());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatCannotRecordALinkOnlyUploads() {
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(12));
        save(train, 1);
        save(first, 10);
        refuseEveryWrite(train);

        exit.run();
        fleet.runUntil(() -> train.status().waitingFor().contains(Wait.forRecordOfLinks()));

        stay(OFFLINE, ofSeconds(15), train);
        assertTrue(first.shown().containsAll(train.held()));
        assertFalse(train.held().containsAll(first.held()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void theWaitEndsOnceTheTrainsPresentDepotReachesTheEarlierOne() {
        crashBesideDeadDepot();

        fleet.network().separate(train, first);
        first.start();

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void orOnceThatIsRetired() {
        crashBesideDeadDepot();

        fleet.retire("depot-1", depots.getLast());

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void orOnceAnOperatorAcceptsTheLoss() {
        crashBesideDeadDepot();

        train.acceptLossWithout("depot-1");
        become(CURRENT, train);
        fleet.runFor(ofSeconds(1));
        restartWithRoom(train);

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void aDeadDepotHoldsUpNoOtherDepotThatCrashedWithItAndNoTrainThatSawItGo() {
        first.cutPower();
        depots.get(1).cutPower();
        fleet.runFor(ofSeconds(12));
        train.cutPower();

        depots.get(1).start();
        train.start();

        become(CURRENT, depots.get(1), depots.getLast(), train);
    }

    private void crashBesideDeadDepot() {
        train.cutPower();
        first.cutPower();
        fleet.runFor(ofSeconds(12));
        train.start();
        become(CATCHING_UP, train);
        stay(CATCHING_UP, ofSeconds(20), train);
        restartWithRoom(train);
        become(CATCHING_UP, train);
        stay(CATCHING_UP, ofSeconds(20), train);
    }

    /** As a full file system that copies on write does. */
    private static void refuseEveryWrite(Machine machine) {
        machine.disk().delete("memo-room");
        machine.leaveRoomFor(0);
    }

    private static void restartWithRoom(Machine machine) {
        machine.cutPower();
        machine.freeDisk();
        machine.start();
    }
}
