package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.ClockMap;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.Wait;

/** A backlog outlasts a stay with an earlier release, which drops it from the memo. One that has ended does not come back. */
class GoingBackTest extends StateScript {
    private static final String COPY = "owed-backlogs";

    private List<Machine> depots;
    private Machine taker;

    @RepeatedTest(SEEDS)
    void aDepotStillWaitsWhenItReturns() {
        oweADepot();

        for (int stays = 0; stays < 2; stays++) {
            goBack();
            returnAndWait();
        }

        finish();
        fleet.runFor(ofSeconds(6));
        assertFalse(taker.disk().list().contains(COPY));
    }

    @RepeatedTest(SEEDS)
    void soDoesATrainUntilTheHolderIsRetired() {
        depots = addDepots(3);
        taker = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable arrive = fleet.network().separate(taker, depots.get(1));
        oweTheTaker();
        arrive.run();

        goBack();
        returnAndWait();

        fleet.retire("depot-1", depots.get(1));
        become(CURRENT, taker);
    }

    @RepeatedTest(SEEDS)
    void aRetirementMeanwhileEndsTheWait() {
        oweADepot();
        goBack();
        fleet.retire("depot-1", depots.get(1));

        taker.start();

        become(CURRENT, taker, depots.get(1));
    }

    @RepeatedTest(SEEDS)
    void aLossThatWasAcceptedIsNotAwaitedAgainThoughTheDiskWasFull() {
        oweADepot();
        fleet.network().isolate(taker);
        taker.leaveRoomFor(0);
        taker.acceptLoss();
        fleet.runFor(ofSeconds(2));
        taker.freeDisk();

        goBack();

        assertEquals(List.of(), Memo.load(taker.disk()).gaps().claims());
    }

    @RepeatedTest(SEEDS)
    void aDamagedCopyCountsAsNone() {
        oweADepot();
        goBack();
        byte[] copy = taker.disk().readAll(COPY);
        copy[copy.length - 1] ^= 1;
        taker.disk().replace(COPY, copy);

        assertEquals(List.of(), Memo.load(taker.disk()).gaps().claims());
    }

    private void oweADepot() {
        depots = addDepots(3);
        taker = depots.getLast();
        fleet.converge();
        oweTheTaker();
    }

    private void oweTheTaker() {
        fleet.runFor(ofSeconds(10));
        cutShort(depots.getFirst(), taker);
        fleet.runFor(ofSeconds(15));
    }

    /** The first release's memo ended after the leases. */
    private void goBack() {
        taker.cutPower();
        ByteWriter memo = new ByteWriter().varLong(4).bool(false);
        Memo.load(taker.disk()).membership().writeTo(memo);
        ClockMap.EMPTY.writeTo(memo.varLong(0));
        taker.disk().replace(ReplicaMetadata.FILE, ChecksummedFile.toBytes(memo.varLong(0)));
    }

    private void returnAndWait() {
        taker.start();
        fleet.runFor(ofSeconds(15));
        stay(CATCHING_UP, ofSeconds(30), taker);
        assertTrue(taker.status().waitingFor().contains(Wait.forBacklog("depot-1")), fleet::toString);
    }
}
