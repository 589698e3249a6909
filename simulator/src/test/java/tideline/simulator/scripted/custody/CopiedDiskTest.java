package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.Memo;
import tideline.sync.model.ReplicaEvent;

/**
 * A running train's disk is copied while its write of an order is unsettled. The train goes on writing, the order is deleted, and
 * the depots lose all trace of it. The copy then meets a depot that holds later ticks of its clock, as a reverted machine would.
 */
class CopiedDiskTest extends Script {
    private Machine depot;
    private Machine train;
    private Runnable depotsMeet;

    @BeforeEach
    void addFleet() {
        fleet.reclaimAfter(10_000);
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        depotsMeet = fleet.network().separate(depot, depots.getLast());
    }

    @RepeatedTest(SEEDS)
    void aWriteThatADepotHadConfirmedBeforeTheCopyIsNotWrittenAgain() {
        saveOrder();
        fleet.runFor(ofSeconds(3));
        DiskImage copy = train.backUp();
        deleteOrderWithoutATrace();

        train.restore(copy);
        finishWithNoOrder();
    }

    @RepeatedTest(SEEDS)
    void aConfirmationIsOnTheDiskWithinTwoSecondsThoughWritesNeverPause() {
        keepWriting(train);
        for (int round = 0; round < 5; round++) {
            WriteSet saved = fleet.clients().saved();
            fleet.runFor(ofSeconds(2));
            ClockMap delivered = Objects.requireNonNull(Memo.load(train.disk())).delivered();
            assertTrue(fleet.ledger().claimedBy(delivered).containsAll(saved));
        }
    }

    @RepeatedTest(SEEDS)
    void aConfirmedWriteIsNotWrittenAgainWithAnUnconfirmedOneThatFollowsIt() {
        saveOrder();
        fleet.runFor(ofSeconds(3));
        Runnable exit = fleet.network().isolate(train);
        save(train, Op.PUT, Merge.KEEP, "draft", Field.of("limit", "40"));
        DiskImage copy = train.backUp();
        save(train, Op.DELETE, Merge.KEEP, "draft");
        exit.run();
        deleteOrderWithoutATrace();

        train.restore(copy);
        finish();
        assertTrue(wasReported(ReplicaEvent.ForkFound.class));
        assertNull(read(depot, "order"));
    }

    @RepeatedTest(SEEDS)
    void aCopyThatHasLostItsStoreDoesNotWriteAConfirmedWriteAgain() {
        saveOrder();
        fleet.runFor(ofSeconds(3));
        DiskImage copy = train.backUp();
        deleteOrderWithoutATrace();

        train.restore(copy);
        loseLogAndStore(train);
        finishWithNoOrder();
    }

    @RepeatedTest(SEEDS)
    void aCloneRemembersAcrossARestartThatADepotHeldTheSameWrite() {
        Runnable exit = fleet.network().isolate(train);
        saveOrder();
        Machine clone = fleet.addClone(train);
        clone.kill();
        save(train, 3);
        exit.run();
        runUntilCaughtUp(depot);
        fleet.runFor(ofSeconds(3));
        clone.start();
        runUntilCaughtUp(clone);
        fleet.runFor(ofSeconds(3));
        clone.cutPower();
        deleteOrderWithoutATrace();

        finishWithNoOrder();
    }

    @RepeatedTest(SEEDS)
    void aClaimSpeaksAgainstNoWriteWhoseTagTheDepotLacks() {
        Machine scoped = addDamagedScopedTrainInATunnel();
        save(scoped, 3);
        fleet.addClone(scoped);
        runUntilCaughtUp(depot);
        save(scoped, Op.DELETE, Merge.LATEST, "order");
        scoped.kill();

        finishWithNoOrder();
    }

    @RepeatedTest(SEEDS)
    void aDamagedCopyAsksItsDepotAboutAWriteOutsideItsScope() {
        Machine scoped = addDamagedScopedTrainInATunnel();
        save(scoped, Op.PUT, Merge.KEEP, "order", Field.of("limit", "20"));
        fleet.addClone(scoped).kill();
        save(scoped, 3);
        fleet.network().heal();
        runUntilCaughtUp(depot);
        save(depot, Op.DELETE, Merge.KEEP, "order");

        finishWithNoOrder();
    }

    /** The order is outside its scope, so its store never has a trace of that. */
    private Machine addDamagedScopedTrainInATunnel() {
        depotsMeet.run();
        Machine scoped = fleet.addScopedTrain("train-2", RangeSet.parse(List.of("defects")), "depot-1");
        save(depot, 3);
        fleet.runFor(ofSeconds(10));
        fleet.network().isolate(scoped);
        loseLogAndStore(scoped);
        scoped.start();
        fleet.runFor(ofSeconds(1));
        return scoped;
    }

    private void saveOrder() {
        save(train, Op.PUT, Merge.KEEP, "order", Field.of("limit", "20"));
    }

    private void deleteOrderWithoutATrace() {
        save(train, 3);
        depotsMeet.run();
        runUntilCaughtUp(depot);
        save(depot, Op.DELETE, Merge.KEEP, "order");
        keepWriting(depot, train);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        keepWriting();
        runUntilOutboxIsEmpty(train);
    }

    private static void loseLogAndStore(Machine machine) {
        machine.damageLog(disk ->
                disk.list().stream().filter(name -> name.matches("[0-9].*")).forEach(disk::delete));
        machine.loseStore();
    }

    private void finishWithNoOrder() {
        finish();
        fleet.runFor(ofSeconds(5));
        assertNull(read(depot, "order"));
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }
}
