package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.log.SalvagedLog;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;
import tideline.testkit.MemoryDisk;

/** A train's log is damaged in a tunnel, inside a write of its depot's that its own unsent writes follow. */
class SalvageTest extends Script {
    private static final String SEGMENT = "000000000001.log";

    private Machine near;
    private Machine far;
    private Machine train;
    private long closureOffset;
    private Runnable leaveTunnel;

    @BeforeEach
    void addFleet() {

        fleet.limitLogs(new LogLimits(Long.MAX_VALUE / 4, 1 << 30, 20_000));
        fleet.tune(new SyncTuning(10, 500, 500, 0, 8, 2, 45_000, 100_000));
        List<Machine> depots = addDepots(3);
        near = depots.getFirst();
        far = depots.getLast();
        train = fleet.addTrain("train-1", "depot-1", "depot-3");
        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void unsentWritesThatTheStoreHasFlushedStillTravelByDelta() {
        readClosureAndWriteInTunnel();
        train.process().store().flush();
        train.damageLog(this::spoilClosure);
        train.start();

        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void unsentWritesInASegmentThatTheScrubFindsDamagedCostNoSnapshot() {
        readClosureAndWriteInTunnel();
        haveScrubMeetTheDamage();

        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aSecondFaultInTheStoreLosesNothingAfterAStartHasMetTheFirst() {
        readClosureAndWriteInTunnel();
        train.process().store().flush();
        train.damageLog(this::spoilClosure);
        train.start();
        fleet.runFor(ofSeconds(5));

        train.loseStore();
        finish();
    }

    @RepeatedTest(SEEDS)
    void norAfterTheScrubHas() {
        readClosureAndWriteInTunnel();
        haveScrubMeetTheDamage();

        train.loseStore();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aPowerCutAtAnyPointOfTheStartLosesNothingAndCostsNoSnapshot() {
        for (int operations = 0; operations < 30; operations++) {
            startAfresh();
            addFleet();
            readClosureAndWriteInTunnel();
            train.process().store().flush();
            train.damageLog(this::spoilClosure);
            train.cutPowerAfter(operations);
            train.start();
            fleet.runFor(ofSeconds(4));

            finish();
            assertEquals(0, snapshotsInstalled());
        }
    }

    @RepeatedTest(SEEDS)
    void aDiskWithNoRoomForASecondCopyOfTheUnsentWritesStillSendsThemByDelta() {
        readClosureAndWriteInTunnel();
        for (int record = 0; record < 400; record++) {
            save(train, 3);
        }
        train.process().store().flush();
        train.damageLog(log -> log.open(log.list().getFirst()).write(0, new byte[16]));
        train.shareRoomWithSalvage(8_000);
        train.start();
        leaveTunnel.run();

        runUntilCaughtUp(near);
        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void writesThatWaitForRoomGetThatOfTheSegmentsWhichHaveBeenSent() {
        readClosureAndWriteInTunnel();
        for (int record = 0; record < 400; record++) {
            save(train, 3);
        }
        train.process().store().flush();
        train.slowDown(Lane.UPKEEP, 1_000_000);
        for (int record = 0; record < 100; record++) {
            save(train, 3);
        }
        // In a write of its own that the store has, so that those go by snapshot, and the new log has nothing to give
        // up.
        train.damageLog(log -> log.open(log.list().getFirst()).write(2_000, new byte[16]));
        train.slowDown(Lane.UPKEEP, 0);
        train.shareRoomWithSalvage(3_000);
        train.start();
        leaveTunnel.run();

        runUntilCaughtUp(near);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriteWaitsForOneThatItsAuthorHadReadThoughADepotBeyondAPartitionHasGivenAllItHas() {
        // Two depots settle the closure, so that the train keeps no parcel of it.
        fleet.network().separate(near, far);
        fleet.network().separate(fleet.at("depot-2"), far);
        readClosureAndWriteInTunnel();
        train.damageLog(this::spoilClosure);
        train.loseStore();
        train.start();
        fleet.network().separate(train, near);
        leaveTunnel.run();
        fleet.runFor(ofSeconds(40));

        assertNull(read(train, "work"));
        assertNull(read(far, "work"));
        fleet.endFaults();
        runUntilCaughtUp(far);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatLacksWhatADamagedTrainHadReadShowsNoneOfItsLaterWritesOutOfOrder() {
        fleet.network().separate(near, far);
        fleet.network().separate(fleet.at("depot-2"), far);
        readClosureAndWriteInTunnel();
        damageClosure(false);
        save(train, Op.PUT, Merge.KEEP, "order", Field.of("for", "1"));
        fleet.network().separate(train, near);
        leaveTunnel.run();

        fleet.runUntil(() -> far.status().outbox().parkedWrites() == 2);
        fleet.runFor(ofSeconds(10));
        assertNull(read(far, "order"));
        fleet.endFaults();
        fleet.runUntil(() -> read(far, "order") != null);

        assertNotNull(read(far, "work"));
        fleet.convergeWithNothingLost();
    }

    @RepeatedTest(SEEDS)
    void damageToTheLogAloneCostsATrainInATunnelNoReads() {
        readClosureAndWriteInTunnel();
        train.process().store().flush();
        save(train, Op.PUT, Merge.KEEP, "more work", Field.of("under", "1"));
        train.damageLog(log -> log.open(SEGMENT).truncate(closureOffset));

        train.start();

        assertEquals(ReplicaState.OFFLINE, train.state());
        assertNotNull(read(train, "more work"));
        finish();
    }

    /** No other copy of the destroyed write exists, and a later one relies on it. */
    @RepeatedTest(SEEDS)
    void anUnsentWriteThatIsDestroyedInTheLogComesBackFromTheOutbox() {
        readClosureAndWriteInTunnel();
        long offset = train.process().log().extent().sizeBytes();
        save(train, Op.PUT, Merge.KEEP, "closure", Field.of("line", "2"));
        save(train, Op.DELETE, Merge.KEEP, "closure");
        train.damageLog(log -> log.open(SEGMENT).write(offset, new byte[32]));
        train.loseStore();

        train.start();

        assertEquals(ReplicaState.OFFLINE, train.state());
        assertNull(read(train, "closure"));
        fleet.endFaults();
        fleet.convergeWithNothingLost();
        assertNull(read(near, "closure"));
    }

    @RepeatedTest(SEEDS)
    void anOperatorWhoGivesUpTheGapGetsTheWritesBehindItOnceAndUnderTheirOwnTags() {
        for (boolean isPrinted : List.of(false, true)) {
            startAfresh();
            addFleet();
            List.of(near, fleet.at("depot-2")).forEach(holder -> fleet.network().separate(holder, far));
            readClosureAndWriteInTunnel();
            damageClosure(isPrinted);
            fleet.network().separate(train, near);
            leaveTunnel.run();
            retireAt(far, "depot-1", "depot-2");

            train.acceptLoss();
            fleet.runUntil(() -> read(train, "work") != null);

            finish();
            assertEquals(List.of(), read(near, "work").conflicts());
        }
    }

    @RepeatedTest(SEEDS)
    void writesThatWereOnlyPrintedComeBack() {
        readClosureAndWriteInTunnel();
        damageClosure(true);

        finish();
    }

    @RepeatedTest(SEEDS)
    void aGapThatOnlyTheOutboxAccountsForIsPassedAsSoonAsItIsFilled() {
        readClosureAndWriteInTunnel();
        loseClosureAndSpans();
        fleet.network().separate(train, far);
        leaveTunnel.run();

        fleet.runUntil(() -> train.state() == ReplicaState.CURRENT);

        assertNotNull(read(train, "work"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aCutOffDepotFillsSuchAGapFromItsOwnOutbox() {
        List.of(near, fleet.at("depot-2")).forEach(depot -> fleet.network().separate(depot, far));
        fleet.network().separate(train, near);
        fleet.runFor(ofSeconds(15));
        closureOffset = far.process().log().extent().sizeBytes();
        save(train, Op.PUT, Merge.KEEP, "closure", Field.of("line", "1"));
        runUntilCaughtUp(far);
        leaveTunnel = fleet.network().isolate(train);
        save(far, Op.PUT, Merge.KEEP, "work", Field.of("under", "1"));
        far.damageLog(log -> {
            spoilClosure(log);
            log.delete("open-spans");
        });
        far.loseStore();

        far.start();

        // It had kept the train's write as a parcel too, since no other depot had it.
        assertNotNull(read(far, "closure"));
        assertNotNull(read(far, "work"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aLostOutboxIsRebuiltFromTheDamagedLog() {
        fleet.loseOutboxesWithLogs();
        fleet.network().separate(near, far);
        fleet.network().separate(near, fleet.at("depot-2"));
        readClosureAndWriteInTunnel();
        damageClosure(false);
        fleet.network().separate(train, near);
        leaveTunnel.run();
        fleet.runFor(ofSeconds(40));

        assertEquals(ReplicaState.RESTORING, train.state());
        assertNull(read(far, "work"));
        assertEquals(1, far.status().outbox().parkedWrites());
        fleet.endFaults();
        fleet.convergeWithNothingLost();
    }

    @RepeatedTest(SEEDS)
    void aWriteBetweenTwoGapsDoesNotWaitForAnotherWritersInTheSecond() {
        loseWritesAroundTheWork(() -> {});

        assertNotNull(read(near, "work"), "the intact write waits for an operator");
        assertNull(read(near, "diversion"));
        finish();
    }

    /** A start sums up the spans so far, so they no longer say in which gap a write was. */
    @ExpectedToFail(bug = "W14", saying = "the intact write waits for an operator")
    @RepeatedTest(SEEDS)
    void norDoesItIfTheTrainHadRestartedBeforeTheDamage() {
        loseWritesAroundTheWork(() -> train.restartWith(train.settings()));

        assertNotNull(read(near, "work"), "the intact write waits for an operator");
    }

    @RepeatedTest(SEEDS)
    void whereNeitherLogNorOutboxNamesTheGapTheWritesBehindItWaitForAnOperator() {
        fleet.loseOutboxesWithLogs();
        readClosureAndWriteInTunnel();
        loseClosureAndSpans();
        leaveTunnel.run();
        fleet.runFor(ofSeconds(90));

        assertEquals(ReplicaState.RESTORING, train.state());
        assertNull(read(train, "work"));
        assertNull(read(near, "work"));
        train.acceptLoss();
        fleet.runUntil(() -> read(far, "work") != null);
    }

    @ExpectedToFail(bug = "W14", saying = "the intact write waits for an operator")
    @RepeatedTest(SEEDS)
    void theWritesBehindSuchAGapArriveOnceADepotHasFilledIt() {
        fleet.loseOutboxesWithLogs();
        readClosureAndWriteInTunnel();
        loseClosureAndSpans();
        leaveTunnel.run();
        fleet.runUntil(() -> read(train, "closure") != null);

        fleet.runFor(ofSeconds(60));

        assertNotNull(read(far, "work"), "the intact write waits for an operator");
    }

    @RepeatedTest(SEEDS)
    void aPeerThatBringsBackTheWritesBehindSuchAGapEndsTheWait() {
        fleet.loseOutboxesWithLogs();
        readClosureAndWriteInTunnel();
        leaveTunnel.run();
        runUntilCaughtUp(near);
        loseClosureAndSpans();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aSectorThatTheDiskRefusesStopsNoDepotAndIsServedOnceItAnswers() {
        for (int batch = 0; batch < 400; batch++) {
            save(near, 3);
        }
        fleet.converge();
        String first = near.disk().list().getFirst();
        near.disk().refuseReadsAt(first, near.disk().sizeOf(first) / 2);
        fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        assertEquals(1, snapshotsInstalled());

        near.disk().stopRefusingReads();
        fleet.runFor(ofSeconds(65));
        fleet.addTrain("train-3", "depot-1");
        finish();
        assertEquals(1, snapshotsInstalled());
    }

    /** On about half of the seeds the steady clock reads below zero after the restart. */
    @RepeatedTest(6)
    void aTrainThatStartsWithLostWritesStillShowsNewOnesAtOnce() {
        readClosureAndWriteInTunnel();
        train.damageLog(this::spoilClosure);
        train.loseStore();
        train.start();
        fleet.converge();
        train.workWithoutDelay();

        for (int write = 0; write < 10; write++) {
            fleet.runFor(ofMillis(570));
            save(near, 1);
            fleet.runUntil(() -> train.held().containsAll(near.held()));
            fleet.runFor(ofMillis(50));
            assertTrue(train.shown().containsAll(train.held()));
        }
    }

    private void readClosureAndWriteInTunnel() {
        Runnable rejoin = fleet.network().separate(train, far);
        closureOffset = train.process().log().extent().sizeBytes();
        save(near, Op.PUT, Merge.KEEP, "closure", Field.of("line", "1"));
        runUntilCaughtUp(train);
        leaveTunnel = fleet.network().isolate(train);
        rejoin.run();
        save(train, Op.PUT, Merge.KEEP, "work", Field.of("under", "1"));
    }

    /** The write in the second gap is of a depot that then stays out of reach. */
    private void loseWritesAroundTheWork(Runnable beforeDamage) {
        fleet.loseOutboxesWithLogs();
        Runnable rejoin = fleet.network().separate(train, near);
        fleet.runFor(ofSeconds(30));
        closureOffset = train.process().log().extent().sizeBytes();
        save(near, Op.PUT, Merge.KEEP, "closure", Field.of("line", "1"));
        fleet.runUntil(() -> read(train, "closure") != null);
        List.of(near, fleet.at("depot-2")).forEach(depot -> fleet.network().separate(depot, far));
        fleet.network().block(train, far);
        save(train, Op.PUT, Merge.KEEP, "work", Field.of("under", "1"));
        long diversionOffset = train.process().log().extent().sizeBytes();
        save(far, Op.PUT, Merge.KEEP, "diversion", Field.of("line", "2"));
        fleet.runUntil(() -> read(train, "diversion") != null);
        fleet.network().isolate(far);
        save(train, 1);
        beforeDamage.run();
        train.damageLog(log -> {
            spoilClosure(log);
            log.open(SEGMENT).write(diversionOffset, new byte[16]);
        });
        train.loseStore();
        train.start();
        rejoin.run();
        fleet.runFor(ofSeconds(90));
    }

    private void haveScrubMeetTheDamage() {
        spoilClosure(train.disk());
        while (train.process().log().extent().sizeBytes() < 45_000) {
            save(train, 3);
        }
        fleet.runUntil(() -> train.status().scrub().logFaults() > 0);
        fleet.runFor(ofSeconds(5));
    }

    private void damageClosure(boolean isPrinted) {
        train.damageLog(log -> {
            spoilClosure(log);
            if (isPrinted) {
                new SalvagedLog(log).markPrinted();
            }
        });
        train.loseStore();
        train.start();
    }

    private void loseClosureAndSpans() {
        train.damageLog(log -> {
            spoilClosure(log);
            log.delete("open-spans");
        });
        train.loseStore();
        train.start();
    }

    private void spoilClosure(MemoryDisk log) {
        log.open(SEGMENT).write(closureOffset, new byte[16]);
    }
}
