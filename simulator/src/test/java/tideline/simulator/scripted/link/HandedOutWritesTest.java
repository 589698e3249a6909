package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

/** A replica never writes again what it has handed out, whoever has been revoked since, because a copy may undo a delete. */
class HandedOutWritesTest extends Yard {
    private Machine depot;

    @BeforeEach
    void addDepot() {
        fleet.reclaimAfter(20_000);
        depot = addDepotWithWitness();
    }

    @RepeatedTest(SEEDS)
    void aCrashJustAfterANeighbourTookAWriteAndARevocationBringNothingBack() {
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        save(train, 5);
        fleet.converge();
        Runnable exit = fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(20));
        saveAndCrash(train);
        exit.run();

        returnsAfterADeleteAndARevocation(train);
    }

    @RepeatedTest(SEEDS)
    void norDoesOneWhileItIsRestoring() {
        Machine peerDepot = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        Runnable exit = fleet.network().isolate(peerDepot);
        fleet.runFor(ofSeconds(12));
        train.restore(DiskImage.blank());
        train.start();
        fleet.runFor(ofSeconds(2));
        save(train, 5);
        fleet.runFor(ofSeconds(20));
        assertEquals(ReplicaState.RESTORING, train.state());
        saveAndCrash(train);
        exit.run();

        returnsAfterADeleteAndARevocation(train);
    }

    @RepeatedTest(SEEDS)
    void norOneAsItLeavesATunnelWithItsDiskBusy() {
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 5);
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(20));
        save(train, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        fleet.runFor(ofSeconds(10));
        train.slowDown(Lane.COMMIT, 1_500, 2_000);
        exit.run();
        runUntilCaughtUp(depot);
        train.cutPower();
        train.workWithoutDelay();

        returnsAfterADeleteAndARevocation(train);
    }

    @RepeatedTest(SEEDS)
    void orWithADiskThatRefusesToSaveTheMemo() {
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 5);
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(20));
        save(train, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        fleet.runFor(ofSeconds(10));
        exit.run();
        fleet.runUntil(() -> {
            train.disk().failNextWriteTo("memo");
            return read(depot, "crack") != null;
        });
        train.cutPower();
        train.disk().failNextWriteTo("nothing");

        returnsAfterADeleteAndARevocation(train);
    }

    /** Its peers then hold more ticks than its log has ever handed out. */
    @RepeatedTest(SEEDS)
    void norDoesAGapInItsLog() {
        returnsAfterADeleteAndARevocation(handOverAndLoseTheLastWrites());
    }

    @RepeatedTest(SEEDS)
    void evenIfItRestartsOnceMoreBeforeItLinks() {
        Machine train = handOverAndLoseTheLastWrites();
        Runnable exit = fleet.network().isolate(train);
        train.start();
        fleet.runFor(ofSeconds(10));
        train.kill();
        exit.run();

        returnsAfterADeleteAndARevocation(train);
    }

    /** The new log then inherits the account, which names writes that it lacks. */
    @RepeatedTest(SEEDS)
    void norAGapThatComesOnceItsLastLinkHasEnded() {
        returnsAfterADeleteAndARevocation(handOverAndLoseTheLastWrites(true));
    }

    @RepeatedTest(SEEDS)
    void evenWithOneMoreRestart() {
        returnsAfterADeleteAndARevocation(restartAlone(handOverAndLoseTheLastWrites(true)));
    }

    private Machine restartAlone(Machine train) {
        Runnable exit = fleet.network().isolate(train);
        train.start();
        fleet.runFor(ofSeconds(10));
        train.kill();
        exit.run();
        return train;
    }

    private Machine handOverAndLoseTheLastWrites() {
        return handOverAndLoseTheLastWrites(false);
    }

    private Machine handOverAndLoseTheLastWrites(boolean isUncoupled) {
        fleet.limitLogs(new LogLimits(Duration.ofHours(6).toMillis(), 1 << 30, 2_000));
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        save(train, 5);
        fleet.converge();
        Runnable exit = fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(20));
        save(train, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        List<String> intact = train.disk().list();
        for (int i = 0; i < 60; i++) {
            save(train, Op.PUT, Merge.KEEP, "later-" + i, Field.of("v", "1"));
        }
        fleet.runFor(ofSeconds(10));
        if (isUncoupled) {
            Runnable couple = fleet.network().isolate(train);
            fleet.runFor(ofSeconds(90));

            couple.run();
        }
        train.cutPower();
        train.damageLog(disk -> disk.list().stream()
                .filter(name -> !intact.contains(name) && name.endsWith(".log"))
                .forEach(disk::delete));
        train.loseStore();
        exit.run();
        return train;
    }

    /** The first write is noted at once, and the others would have been only some seconds later. */
    private void saveAndCrash(Machine train) {
        for (String id : List.of("scratch", "more", "crack")) {
            save(train, Op.PUT, Merge.KEEP, id, Field.of("v", "1"));
            fleet.runFor(ofMillis(400));
        }
        train.cutPower();
    }

    private void returnsAfterADeleteAndARevocation(Machine train) {
        runUntilCaughtUp(depot);
        save(depot, Op.DELETE, Merge.KEEP, "crack");
        fleet.revokeWithNewDigest("a spare train's");
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));

        train.start();

        fleet.runFor(ofSeconds(40));
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
        assertNull(read(depot, "crack"));
        finish();
    }
}
