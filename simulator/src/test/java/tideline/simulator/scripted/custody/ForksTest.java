package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.simulator.world.Socket;
import tideline.sync.commit.DoubtfulWrites;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;

/** A machine is reverted together with its memory and its old time. Converging requires every write of both branches everywhere. */
class ForksTest extends Script {
    private static final int FIRST_WRITES = 5;
    private static final Duration BEYOND_RECLAIMING = BEYOND_RETENTION.multipliedBy(2);

    private Revert revert;

    @RepeatedTest(SEEDS)
    void bothBranchesReachEveryoneWhicheverIsLonger() {
        for (int secondWrites : new int[] {1, FIRST_WRITES, 12}) {
            startAfresh();
            Machine train = addFleet();

            fork(train, Duration.ZERO, secondWrites).run();

            finish();
            assertTrue(wasReported(ReplicaEvent.ForkFound.class));
            assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
        }
    }

    @RepeatedTest(SEEDS)
    void aMachineThatWritesNothingAfterItsRevertReissuesNothing() {
        Machine train = addFleet();

        fork(train, BEYOND_RETENTION, 0).run();

        finish();
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void aRestartedWriterIsNotCurrentUntilItHasAFirstBranchThatHasLeftTheDepotsLog() {
        Machine train = addFleet();
        Runnable exit = fork(train, BEYOND_RETENTION, 12);
        train.cutPower();
        train.start();

        exit.run();

        runUntilCurrentWithBothBranches(train);
        finish();
        assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void aWriterGetsANewStoreIfTheFirstBranchHasLeftTheLogOfADepotOfThePreviousRelease() {
        Machine train = addTrainAtOldDepots();

        fork(train, BEYOND_RETENTION, 12).run();

        runUntilCurrentWithBothBranches(train);
        finish();
        assertTrue(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void aRestartedWriterLosesNothingThoughTheDepotHasReclaimedBeyondTheFirstBranch() {
        for (int secondWrites : new int[] {2, FIRST_WRITES, 12}) {
            for (boolean areDepotsOld : new boolean[] {false, true}) {
                startAfresh();
                fleet.reclaimAfter(10_000);
                Machine train = areDepotsOld ? addTrainAtOldDepots() : addFleet();
                Runnable exit = fork(train, BEYOND_RECLAIMING, secondWrites);
                train.cutPower();
                train.start();

                exit.run();
                fleet.runFor(ofSeconds(30));
                fleet.machinesThatAre(Role.DEPOT).forEach(depot -> depot.restartSpeaking(ProtocolVersions.NEWEST));

                finish();
            }
        }
    }

    /** Its disk cannot say that the second branch never left, so only the depots' fingerprint shows the fork. */
    @RepeatedTest(SEEDS)
    void aWriterThatCrashedWhileLinkedToANeighbourLosesNothingBeyondReclaimingAtAnotherDepot() {
        fleet.reclaimAfter(10_000);
        Machine train = addNeighbours();
        Runnable depotsAreBack = forkIntoNeighbour(train, BEYOND_RECLAIMING, 12);
        train.cutPower();
        fleet.scrap(fleet.at("train-2"));
        train.start();

        depotsAreBack.run();
        fleet.network().separate(train, fleet.at("depot-1"));

        fleet.runUntil(() -> revert.isAllShownBy(fleet.at("depot-1")));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriterThatLosesItsLogAndStoreKeepsBothBranchesBeyondReclaiming() {
        for (int secondWrites : new int[] {2, 12}) {
            startAfresh();
            fleet.reclaimAfter(10_000);
            Machine train = addFleet();
            save(train, 3);
            Runnable exit = fork(train, BEYOND_RECLAIMING, secondWrites);
            loseLogAndStore(train);

            exit.run();

            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aWriterThatRestartedOnBothSidesOfItsRevertLosesNothing() {
        for (boolean areDepotsOld : new boolean[] {false, true}) {
            startAfresh();
            Machine train = areDepotsOld ? addTrainAtOldDepots() : addFleet();
            revert = new Revert(fleet, train, 2);
            writeAcrossRestart(train, "first");
            fleet.runUntil(() -> revert.isAllShownBy(fleet.at("depot-2")));
            fleet.network().isolate(train);
            revert.revert();
            writeAcrossRestart(train, "second");

            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aLostAcknowledgementAndALongAbsenceBringBackNoDeletedRecord() {
        for (boolean areDepotsOld : new boolean[] {false, true}) {
            startAfresh();
            fleet.reclaimAfter(10_000);
            Machine train = areDepotsOld ? addTrainAtOldDepots() : addFleet();
            Machine depot = fleet.at("depot-1");
            fleet.network().block(depot, train);
            save(train, Op.PUT, Merge.KEEP, "order", Field.of("limit", "20"));
            fleet.runUntil(() -> read(depot, "order") != null);
            Runnable exit = fleet.network().isolate(train);
            save(train, Op.PUT, Merge.KEEP, "unsent", Field.of("limit", "40"));
            save(depot, Op.DELETE, Merge.KEEP, "order");
            passTime(BEYOND_RECLAIMING);
            train.cutPower();
            train.start();

            exit.run();
            finish();

            assertNull(read(train, "order"));
            assertFalse(wasReported(ReplicaEvent.ForkFound.class));
        }
    }

    @RepeatedTest(SEEDS)
    void aLostAcknowledgementBringsBackNoDeletedRecordThoughTheFingerprintsAreLostToo() {
        fleet.reclaimAfter(10_000);
        Machine train = addFleet();
        Machine depot = fleet.at("depot-1");
        fleet.network().block(depot, train);
        save(train, Op.PUT, Merge.KEEP, "order", Field.of("limit", "20"));
        fleet.runUntil(() -> read(depot, "order") != null);
        fleet.network().isolate(train);
        save(depot, Op.DELETE, Merge.KEEP, "order");
        passTime(BEYOND_RECLAIMING);
        for (Machine each : fleet.machinesThatAre(Role.DEPOT)) {
            each.kill();
            each.disk().delete("fingerprints");
        }

        finish();

        assertNull(read(depot, "order"));
        assertEquals(1, new DoubtfulWrites(train.backUp().outboxFolder()).read().count());
    }

    /** It holds only the start of its old disk's clock, as a reverted machine would, but it made none of those writes. */
    @RepeatedTest(SEEDS)
    void aWipedDepotThatRegainsPartOfItsOldClockBringsBackNoDeletedRecord() {
        for (boolean losesPower : new boolean[] {true, false}) {
            startAfresh();
            fleet.reclaimAfter(10_000);
            List<Machine> depots = addDepots(2);
            Machine wiped = depots.getFirst();
            fleet.limitLogs(new LogLimits(Duration.ofHours(1).toMillis(), 1 << 30, 2_000));
            Machine train = fleet.addTrain("train-1", "depot-1");
            fleet.converge();
            save(wiped, Op.PUT, Merge.KEEP, "order", Field.of("limit", "20"));
            runUntilCaughtUp(train);
            Runnable exit = fleet.network().isolate(train);
            save(wiped, Op.DELETE, Merge.KEEP, "order");
            passTime(BEYOND_RECLAIMING);
            runUntilCaughtUp(depots.getLast());
            fleet.network().separate(wiped, depots.getLast());
            wiped.restore(DiskImage.blank());
            wiped.start();
            exit.run();
            fleet.runUntil(() -> read(wiped, "order") != null);
            if (losesPower) {
                wiped.cutPower();
            }

            finish();

            assertNull(read(depots.getLast(), "order"));
            assertFalse(wasReported(ReplicaEvent.ForkFound.class));
        }
    }

    /** The snapshot was taken before its last write had left, and nothing was written on either side of the revert. */
    @RepeatedTest(SEEDS)
    void aRevertBeyondReclaimingBringsBackNoDeletedRecordIfTheDepotsFingerprintMatches() {
        fleet.reclaimAfter(10_000);
        Machine train = addFleet();
        Machine depot = fleet.at("depot-1");
        revert = new Revert(fleet, train, 1);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAllShownBy(depot));
        revert.deleteFirst("before", depot);
        passTime(BEYOND_RECLAIMING);

        fleet.network().isolate(train);
        revert.revert();
        fleet.runUntil(revert::areAllAnswered);

        finish();
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void aNeighbourSavesTheSecondBranchThoughTheWriterNeverReachesADepotAgain() {
        for (Duration revertedBy : List.of(Duration.ZERO, BEYOND_RECLAIMING)) {
            for (long reclaimMillis : new long[] {10_000, ReplicaSettings.NEVER}) {
                startAfresh();
                fleet.reclaimAfter(reclaimMillis);
                Machine train = addNeighbours();
                forkIntoNeighbour(train, revertedBy, 12);

                fleet.scrap(train);

                finish();
            }
        }
    }

    @RepeatedTest(SEEDS)
    void aNeighbourThatTookTheSecondBranchGetsAFirstThatHasLeftTheDepotsLog() {
        forkIntoNeighbour(addNeighbours(), BEYOND_RETENTION, 12);

        finish();
    }

    @RepeatedTest(SEEDS)
    void aNeighbourSavesAShorterSecondBranchAfterTheFirstHasLeftTheDepotsLog() {
        fleet.reclaimAfter(ReplicaSettings.NEVER);
        Machine train = addNeighbours();
        forkIntoNeighbour(train, BEYOND_RETENTION, 2);

        fleet.scrap(train);

        finish();
    }

    /** These depots take no fingerprints, so only the writer's own check can find the fork. */
    @RepeatedTest(SEEDS)
    void aSecondBranchThatWasSentIntoADeadLinkIsStillCompared() {
        fleet.speak(ProtocolVersions.OLDEST);
        List<Machine> depots = addDepots(2);
        fleet.speak(ProtocolVersions.NEWEST);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable depotsMeet = fleet.network().separate(depots.getFirst(), depots.getLast());
        Runnable reachesSecond = fleet.network().separate(train, depots.getLast());
        revert = new Revert(fleet, train, 0);
        revert.write("first", FIRST_WRITES);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAllShownBy(depots.getFirst()));
        fleet.network().separate(train, depots.getFirst());
        reachesSecond.run();
        revert.revert();
        fleet.runUntil(() -> train.status().links().stream().anyMatch(link -> link.up() && link.streaming()));
        fleet.runFor(ofSeconds(1));

        fleet.network().isolate(train);
        revert.write("second", FIRST_WRITES);
        depotsMeet.run();
        fleet.runUntil(() -> revert.areAllAnswered()
                && depots.getLast().shown().containsAll(depots.getFirst().shown()));
        fleet.runFor(ofSeconds(1));
        List.copyOf(train.sockets()).forEach(Socket::reset);

        finish();
    }

    /** Two depots on each side settle a branch, so no replica keeps a parcel of either. */
    @RepeatedTest(SEEDS)
    void branchesThatReachedTheTwoSidesOfAPartitionAreMergedWithoutTheirWriter() {
        for (int secondWrites : new int[] {2, FIRST_WRITES, 12}) {
            for (Duration partedFor : List.of(ofSeconds(3), BEYOND_RETENTION)) {
                startAfresh();
                forkAcrossPartition(secondWrites, partedFor);

                finish();

                // While the logs have both branches, those are copied, and the records need no repair.
                assertTrue(wasReported(
                        partedFor.equals(BEYOND_RETENTION)
                                ? ReplicaEvent.RecordsRepaired.class
                                : ReplicaEvent.ForkFound.class));
            }
        }
    }

    @RepeatedTest(SEEDS)
    void theScrubRepairsAForkWhoseFingerprintsAreLost() {
        fleet.tune(TUNING.withScrubRate(64_000));
        forkAcrossPartition(FIRST_WRITES, Duration.ZERO);
        loseFingerprints();

        finish();

        assertTrue(wasReported(ReplicaEvent.Diverged.class));
    }

    @RepeatedTest(SEEDS)
    void revokingItsWriterRepairsAForkThatNoFingerprintShows() {
        forkAcrossPartition(FIRST_WRITES, Duration.ZERO);
        loseFingerprints();
        Machine thief = fleet.at("train-1");
        fleet.endFaults();
        fleet.runFor(ofSeconds(60));
        assertFalse(revert.isAllShownBy(fleet.at("depot-1")));

        fleet.revokeWithNewDigest(thief.certificate());

        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatDialsNobodyRegainsAFirstBranchThatHasLeftItsCallersLogs() {
        for (String caller : List.of("train-1", "depot-0", "depot-2")) {
            startAfresh();
            Machine hub = fleet.addDepot("depot-1");
            Machine _ =
                    caller.startsWith("train") ? fleet.addTrain(caller, "depot-1") : fleet.addDepot(caller, "depot-1");
            fleet.converge();

            fork(hub, BEYOND_RETENTION, 12).run();

            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aRunningWriterLosesNothingThoughTheDepotHasReclaimedBeyondTheFirstBranch() {
        fleet.reclaimAfter(10_000);
        Machine train = addFleet();

        fork(train, BEYOND_RETENTION.multipliedBy(2), 12).run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseShowsAForkToo() {
        Machine train = addTrainAtOldDepots();

        fork(train, Duration.ZERO, 12).run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aNeighbourThatTookTheSecondBranchGetsTheFirstAndDeliversNeitherInPlaceOfTheOther() {
        addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        Runnable exit = fork(train, Duration.ZERO, 12);
        Runnable trainReachesDepot = fleet.cutOffFromDepots(List.of(train));
        Runnable neighbourReachesDepot = fleet.cutOffFromDepots(List.of(neighbour));
        neighbourIsBack.run();
        exit.run();
        fleet.runUntil(() -> neighbour.shown().containsAll(train.shown()));

        neighbourReachesDepot.run();
        fleet.runFor(ofSeconds(10));
        trainReachesDepot.run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aRevertedDepotAndItsTrainEndUpWithBothBranches() {
        List<Machine> depots = addDepots(2);
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        fork(depots.getLast(), Duration.ZERO, 12).run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void aPowerCutAtAnyPointOfTheReissueLosesNothing() {
        for (int operations = 0; operations < 40; operations += 3) {
            startAfresh();
            Machine train = addFleet();
            fork(train, Duration.ZERO, 12).run();
            fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));

            train.cutPowerAfter(operations);
            fleet.runFor(ofSeconds(10));

            finish();
        }
    }

    @RepeatedTest(SEEDS)
    void aFullDiskOnlyDelaysTheReissueAndNothingIsSaidToBeSentMeanwhile() {
        Machine train = addFleet();
        Runnable exit = fork(train, Duration.ZERO, 3);

        train.leaveRoomFor(0);

        exit.run();
        fleet.runFor(ofSeconds(20));

        assertTrue(train.status().unsentWrites() >= 3, fleet::toString);
        finish();
    }

    /** Its parked parcels and the depot's stream then race for the same tags. */
    @RepeatedTest(4 * SEEDS)
    void aWriterThatLosesItsLogAndStoreBeforeItLinksKeepsBothBranches() {
        Machine train = addFleet();
        save(train, 3);
        Runnable exit = fork(train, Duration.ZERO, 3);
        loseLogAndStore(train);

        exit.run();

        finish();
    }

    /** Each side's last write sets the field, so that the two get the same tag, or either gets the higher. */
    @RepeatedTest(SEEDS)
    void aFieldThatBothBranchesSetKeepsBothValuesAfterTheFirstHasLeftTheDepotsLog() {
        for (int firstLead : new int[] {-2, 0, 2}) {
            for (boolean isCarried : new boolean[] {false, true}) {
                startAfresh();
                fleet.reclaimAfter(ReplicaSettings.NEVER);
                Machine train = addNeighbours();
                Runnable neighbourIsBack = fleet.network().isolate(fleet.at("train-2"));
                revert = new Revert(fleet, train, 0);
                revert.write("first", Math.max(0, firstLead) + (isCarried ? 1 : 0));
                revert.writeSharedField("first");
                passTime(BEYOND_RETENTION);
                fleet.cutOffFromDepots(fleet.machinesThatAre(Role.TRAIN));
                revert.revert();
                revert.write("second", Math.max(0, -firstLead) + (isCarried ? 1 : 0));
                revert.writeSharedField("second");
                fleet.runUntil(revert::areAllAnswered);
                if (isCarried) {
                    neighbourIsBack.run();
                    fleet.runUntil(() -> fleet.at("train-2").shown().containsAll(train.shown()));
                    fleet.scrap(train);
                }

                finish();
                fleet.runFor(ofSeconds(5));

                assertEquals(1, sharedConflicts());
            }
        }
    }

    @RepeatedTest(SEEDS)
    void aFieldThatBothBranchesSetKeepsBothValuesThoughTheDepotsHadMergedThem() {
        for (int firstLead : new int[] {-2, 0, 2}) {
            startAfresh();
            List<Machine> depots = addDepots(4);
            Machine train = fleet.addTrain("train-1", "depot-1", "depot-4");
            fleet.converge();
            Runnable changesSides = partition(depots, train);
            revert = new Revert(fleet, train, 0);
            revert.write("first", Math.max(0, firstLead));
            revert.writeSharedField("first");
            fleet.runFor(ofSeconds(8));
            changesSides.run();
            revert.revert();
            revert.write("second", Math.max(0, -firstLead));
            revert.writeSharedField("second");
            fleet.runUntil(
                    () -> revert.areAllAnswered() && depots.get(2).shown().containsAll(train.shown()));
            fleet.scrap(train);
            fleet.runFor(ofSeconds(3));

            finish();
        }
    }

    /** Where writes are signed the writer may not copy what a train gives it, and this neighbour reaches no depot. */
    @RepeatedTest(SEEDS)
    void aNeighbourWithTheOnlyCopyOfTheFirstBranchSavesItWithoutADepot() {
        fleet.issueCertificates();
        Machine train = addNeighbours();
        Machine neighbour = fleet.at("train-2");
        fleet.cutOffFromDepots(List.of(neighbour));
        Runnable reachesDepots = fleet.cutOffFromDepots(List.of(train));
        revert = new Revert(fleet, train, 0);
        revert.write("first", 1);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAllShownBy(neighbour));
        Runnable meetsNeighbour = fleet.network().separate(train, neighbour);
        reachesDepots.run();
        revert.revert();
        revert.write("second", FIRST_WRITES);
        fleet.runUntil(() -> revert.areAllAnswered() && train.status().unsentWrites() == 0);

        meetsNeighbour.run();

        fleet.runUntil(() -> revert.isAllShownBy(fleet.at("depot-1")));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aNeighbourKeepsForSalvageAShorterBranchThatNobodyCanTellFromDeletedWrites() {
        fleet.reclaimAfter(10_000);
        Machine train = addNeighbours();
        Machine neighbour = fleet.at("train-2");
        forkIntoNeighbour(train, BEYOND_RECLAIMING, 2).run();
        fleet.scrap(train);

        runUntilOutboxIsEmpty(neighbour);

        List<String> kept = new DoubtfulWrites(neighbour.backUp().outboxFolder())
                .read()
                .map(write -> write.key().id().replaceAll(".*-at-[0-9]+-", ""))
                .toList();
        assertEquals(List.of("second-0", "second-1"), kept);
    }

    @RepeatedTest(SEEDS)
    void aDeleteInOneBranchOutlastsAPartitionOfDepotsThatLastsBeyondReclaiming() {
        fleet.reclaimAfter(10_000);
        forkAcrossPartition(FIRST_WRITES, BEYOND_RETENTION);

        finish();
    }

    @RepeatedTest(SEEDS)
    void aFieldThatBothBranchesSetKeepsBothValuesThoughTheWriterLosesItsLogAndStore() {
        for (int firstLead : new int[] {-2, 0, 2}) {
            startAfresh();
            Machine train = addFleet();
            save(train, 3);
            revert = new Revert(fleet, train, 0);
            revert.write("first", Math.max(0, firstLead));
            revert.writeSharedField("first");
            fleet.runFor(ofSeconds(5));
            fleet.network().isolate(train);
            revert.revert();
            revert.write("second", Math.max(0, -firstLead));
            revert.writeSharedField("second");
            fleet.runUntil(revert::areAllAnswered);
            loseLogAndStore(train);

            finish();
        }
    }

    /** Its store has nothing of them, and only a depot can say what they replace. */
    @RepeatedTest(SEEDS)
    void aScopedTrainReissuesItsWritesAndDeletesOutsideItsScope() {
        addDepots(2);
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1");
        fleet.converge();
        Runnable exit = fork(train, BEYOND_RETENTION, 2);
        revert.deleteFirst("before", train);
        fleet.runUntil(revert::areAllAnswered);

        exit.run();

        finish();
    }

    /** Nobody else writes, so the neighbour holds every tag, and gets no snapshot that would remove the record. */
    @RepeatedTest(SEEDS)
    void aNeighboursRepairDoesNotUndoADeleteWhoseTombstoneWasReclaimed() {
        fleet.reclaimAfter(10_000);
        Machine train = addNeighbours();
        Machine neighbour = fleet.at("train-2");
        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        revert = new Revert(fleet, train, 2);
        revert.deleteFirst("before", train);
        revert.write("first", FIRST_WRITES);
        fleet.runFor(BEYOND_RECLAIMING);
        fleet.cutOffFromDepots(List.of(train, neighbour));
        revert.revert();
        revert.write("second", 12);
        neighbourIsBack.run();
        fleet.runUntil(() -> revert.areAllAnswered() && neighbour.shown().containsAll(train.shown()));
        fleet.scrap(train);

        finish();
    }

    @RepeatedTest(1)
    void aWriterFetchesARecordThatNoMessageCouldHold() {
        fleet.tune(new SyncTuning(10, 1 << 20, 1 << 20, 0, 8, 2, 45_000, 0));
        Machine train = addFleet();
        revert = new Revert(fleet, train, 0);
        writeLargeRecord(train);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(train);
        revert.revert();
        revert.write("second", 12);
        fleet.runUntil(revert::areAllAnswered);

        finish();

        assertEquals(0, sharedConflicts());
    }

    @RepeatedTest(1)
    void aRepairMendsARecordThatNoMessageCouldHold() {
        fleet.tune(new SyncTuning(10, 1 << 20, 1 << 20, 0, 8, 2, 45_000, 0));
        List<Machine> depots = addDepots(4);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-4");
        fleet.converge();
        Runnable changesSides = partition(depots, train);
        revert = new Revert(fleet, train, 0);
        writeLargeRecord(train);
        fleet.runFor(RETENTION);
        changesSides.run();
        revert.revert();
        revert.write("second", 12);
        fleet.runFor(RETENTION);
        fleet.scrap(train);
        keepWriting(depots.getFirst(), depots.getLast());
        fleet.runFor(BEYOND_RETENTION);

        finish();

        assertTrue(wasReported(ReplicaEvent.RecordsRepaired.class));
    }

    private void writeLargeRecord(Machine writer) {
        for (int part = 0; part < 8; part++) {
            Field scan = Field.of("scan-" + part, '"' + "x".repeat(700_000) + '"');
            revert.request(
                    writer, List.of(new Edit(Op.PATCH, Merge.KEEP, revert.sharedKey(), List.of(scan), List.of())));
        }
    }

    private int sharedConflicts() {
        return fleet.at("depot-1")
                .process()
                .store()
                .shown()
                .get(revert.sharedKey())
                .conflicts()
                .size();
    }

    /** Parts the first two depots from the others. Returns what moves the train from the first side to the second. */
    private Runnable partition(List<Machine> depots, Machine train) {
        depots.subList(0, 2)
                .forEach(one ->
                        depots.subList(2, 4).forEach(other -> fleet.network().separate(one, other)));
        Runnable reachesLast = fleet.network().separate(train, depots.getLast());
        return () -> {
            fleet.network().separate(train, depots.getFirst());
            reachesLast.run();
        };
    }

    private void runUntilCurrentWithBothBranches(Machine machine) {
        fleet.runUntil(() -> machine.isUp() && machine.state() == ReplicaState.CURRENT);
        assertTrue(revert.isAllShownBy(machine));
    }

    private static void loseLogAndStore(Machine machine) {
        machine.cutPower();
        machine.damageLog(disk ->
                disk.list().stream().filter(name -> name.endsWith(".log")).forEach(disk::delete));
        machine.loseStore();
        machine.start();
    }

    /** The writer is left stopped, with one more write under a new clock. */
    private void loseFingerprints() {
        keepWriting();
        // A depot that starts would take those of its last writes again from its log.
        fleet.runFor(BEYOND_RETENTION);
        fleet.machines().forEach(this::runUntilOutboxIsEmpty);
        for (Machine depot : fleet.machines()) {
            depot.kill();
            depot.disk().delete("fingerprints");
        }
        fleet.machines().forEach(Machine::start);
        Machine writer = fleet.at("train-1");
        writer.start();
        save(writer, 1);
        fleet.runUntil(() -> writer.status().unsentWrites() == 0);
        writer.kill();
    }

    private void writeAcrossRestart(Machine train, String label) {
        revert.write(label, FIRST_WRITES);
        fleet.runUntil(revert::areAllAnswered);
        train.cutPower();
        train.start();
        revert.write(label + "-restarted", 1);
        fleet.runUntil(revert::areAllAnswered);
    }

    private void passTime(Duration time) {
        // A depot that dials nobody is the one that gets reverted.
        keepWriting(fleet.machines().stream()
                .filter(each -> !each.settings().peers().isEmpty())
                .findFirst()
                .orElseThrow());
        fleet.runFor(time);
        keepWriting();
    }

    /** The first branch deletes a record too. The writer is scrapped, and the depots are still apart. */
    private void forkAcrossPartition(int secondWrites, Duration partedFor) {
        List<Machine> depots = addDepots(4);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-4");
        fleet.converge();
        Runnable changesSides = partition(depots, train);
        revert = new Revert(fleet, train, 2);
        revert.deleteFirst("before", train);
        revert.write("first", FIRST_WRITES - 1);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAllShownBy(depots.get(1)));
        changesSides.run();
        revert.revert();
        revert.write("second", secondWrites);
        fleet.runUntil(() -> revert.areAllAnswered() && depots.get(2).shown().containsAll(train.shown()));
        fleet.scrap(train);
        keepWriting(depots.getFirst(), depots.getLast());
        fleet.runFor(partedFor);
    }

    /** Returns what lets the train reach the depots again. */
    private Runnable forkIntoNeighbour(Machine train, Duration revertedBy, int secondWrites) {
        Machine neighbour = fleet.at("train-2");
        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        Runnable exit = fork(train, revertedBy, secondWrites);
        Runnable depotsAreBack = fleet.cutOffFromDepots(List.of(train, neighbour));
        neighbourIsBack.run();
        exit.run();
        fleet.runUntil(() -> neighbour.shown().containsAll(train.shown()));
        return depotsAreBack;
    }

    private Machine addNeighbours() {
        addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        return train;
    }

    private Machine addTrainAtOldDepots() {
        fleet.speak(ProtocolVersions.OLDEST);
        addDepots(2);
        fleet.speak(ProtocolVersions.NEWEST);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        return train;
    }

    private Machine addFleet() {
        addDepots(2);
        fleet.addTrain("train-2", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        return train;
    }

    /** Both branches follow two writes that they share. Returns what brings the machine out of its tunnel. */
    private Runnable fork(Machine machine, Duration revertedBy, int secondWrites) {
        revert = new Revert(fleet, machine, 2);
        revert.write("first", FIRST_WRITES);
        fleet.runUntil(() -> revert.areAllAnswered() && machine.status().unsentWrites() == 0);
        passTime(revertedBy.plusSeconds(2));
        Runnable exit = fleet.network().isolate(machine);
        revert.revert();
        revert.write("second", secondWrites);
        fleet.runUntil(revert::areAllAnswered);
        return exit;
    }
}
