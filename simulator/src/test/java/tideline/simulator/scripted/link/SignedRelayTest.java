package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.custody.ParcelSeal;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;

/** Honest trains still carry everybody's writes, in a fleet that demands signatures. */
class SignedRelayTest extends Script {
    private Machine near;
    private Machine far;
    private Machine train;

    @RepeatedTest(SEEDS)
    void aTrainCarriesSettledWritesToADepotThatIsCutOffThoughItLosesPowerAsTheLastArrives() {
        cutOffAThirdDepot();
        writeUnderSeveralClocks(near);
        runUntilCaughtUp(train);
        train.cutPower();

        goToTheFarDepotUntilItGivesUpTheOthers();

        fleet.runUntil(() -> far.shown().containsAll(train.held()));
        assertTrue(far.shown().containsAll(near.held()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainCarriesABacklogWhoseWriterRestartedWhileItWasAway() {
        cutOffAThirdDepot();
        Runnable back = fleet.network().isolate(train);
        writeUnderSeveralClocks(near);
        back.run();
        runUntilCaughtUp(train);

        goToTheFarDepotUntilItGivesUpTheOthers();

        fleet.runUntil(() -> far.shown().containsAll(near.held()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainWhoseLogWasSetAsideStillHasItsSignedMaps() {
        fleet.issueCertificates();
        near = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(near, 5);
        fleet.converge();
        train.process().store().flush();
        train.damageLog(_ -> {});
        near.restore(DiskImage.blank());

        fleet.endFaults();

        fleet.runUntil(() -> near.held().size() == 5);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatHasLostItsSignedMapsHasThemSignedAgain() {
        cutOffAThirdDepot();
        writeUnderSeveralClocks(near);
        runUntilCaughtUp(train);
        loseSignedMaps();
        fleet.runFor(ofSeconds(15));

        goToTheFarDepotUntilItGivesUpTheOthers();

        fleet.runUntil(() -> far.shown().containsAll(near.held()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void writesThatNobodySignsForWaitForAnOperatorWhileTheTrainsOwnAreKept() {
        bringUnsignedWritesToTheFarDepot();

        assertFalse(far.held().containsAll(near.held()));
        assertEquals(0, train.status().unsentWrites());
        assertTrue(wasReported(ReplicaEvent.WritesUnsigned.class));
        // The waiver must outlive the link.
        train.kill();
        far.loop().schedule(0, () -> far.replica().waiveSignatures("train-1").orElseThrow());
        fleet.runFor(ofSeconds(10));
        train.start();
        fleet.runUntil(() -> far.shown().containsAll(train.held()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void bothEndsNameTheWaitForASignatureWhileItLasts() {
        bringUnsignedWritesToTheFarDepot();

        assertEquals(List.of("train-1"), peersOfSignatureWaits(far));
        assertEquals(List.of("depot-3"), peersOfSignatureWaits(train));

        trustTheTrain();
        fleet.runUntil(() -> far.shown().containsAll(train.held()));
        fleet.runFor(ofSeconds(7));
        assertEquals(List.of(), peersOfSignatureWaits(far));
        assertEquals(List.of(), peersOfSignatureWaits(train));
    }

    @RepeatedTest(SEEDS)
    void neighboursThatWriteSteadilyNameNoSuchWait() {
        fleet.issueCertificates();
        addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        fleet.addTrain("train-1", "depot-1");
        fleet.addTrain("train-2", "depot-2");
        fleet.converge();
        writeEvery(ofMillis(200));
        fleet.machines().forEach(this::keepWriting);

        for (int seconds = 0; seconds < 60; seconds++) {
            fleet.runFor(ofSeconds(1));
            fleet.machines().forEach(machine -> assertEquals(List.of(), peersOfSignatureWaits(machine)));
        }
    }

    @RepeatedTest(SEEDS)
    void aWaiverDoesNotPassToAnotherKeyOfTheSameName() {
        bringUnsignedWritesToTheFarDepot();
        train.kill();
        fleet.runFor(ofSeconds(15));
        trustTheTrain();

        train.replaceKey();
        train.start();
        fleet.runFor(ofSeconds(45));

        assertFalse(far.held().containsAll(near.held()));
        trustTheTrain();
        fleet.runUntil(() -> far.shown().containsAll(train.held()));
    }

    @RepeatedTest(SEEDS)
    void aCarrierCannotFreeANeighboursWriteFromWhatItFollowed() {
        fleet.issueCertificates();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine writer = fleet.addTrain("train-2", "depot-1");
        cutOffAThirdDepot();
        save(near, 5);
        List.of(train, writer).forEach(this::runUntilCaughtUp);
        fleet.runFor(BEYOND_RETENTION);
        fleet.cutOffFromDepots(List.of(train, writer));
        save(writer, Op.PUT, Merge.KEEP, "effect", Field.of("limit", "40"));
        runUntilCaughtUp(train);
        writer.kill();

        Outbox stolen = train.process().outbox();
        List<Parcel> freed = new ArrayList<>();
        stolen.forEach(entry -> freed.add(ParcelSeal.free(entry.parcel(), ClockMap.EMPTY)));
        stolen.keep(freed);
        goToTheFarDepot();
        fleet.runFor(ofSeconds(30));

        assertTrue(read(far, "effect") == null || far.shown().containsAll(near.held()));
    }

    @RepeatedTest(SEEDS)
    void aTrainDeliversTheInterleavedWritesOfANeighbourThatIsThenScrapped() {
        fleet.issueCertificates();
        near = addDepots(2).getFirst();
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable back = fleet.cutOffFromDepots(List.of(train, neighbour));
        for (int turn = 0; turn < 4; turn++) {
            save(train, 2);
            runUntilCaughtUp(neighbour);
            save(neighbour, 2);
            runUntilCaughtUp(train);
        }
        fleet.scrap(neighbour);

        back.run();

        fleet.runUntil(() -> near.shown().containsAll(neighbour.held()));
    }

    @RepeatedTest(SEEDS)
    void aTrainCarriesParcelsThatASnapshotHasPutBelowItsCutoff() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);
        near = depots.getFirst();
        far = depots.getLast();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable back = fleet.network().isolate(train);
        save(near, 20);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(far);
        writeUnderSeveralClocks(near);
        back.run();
        runUntilCaughtUp(train);
        fleet.runFor(ofSeconds(1));
        assertEquals(1, snapshotsInstalled());
        fleet.runFor(BEYOND_RETENTION);

        goToTheFarDepotUntilItGivesUpTheOthers();

        fleet.runUntil(() -> far.shown().containsAll(near.held()));
    }

    @RepeatedTest(SEEDS)
    void depotsThatHaveAllLostTheirDisksDoNotWaitLongForEachOther() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depots.getLast(), 5);
        fleet.converge();

        depots.forEach(depot -> depot.restore(DiskImage.blank()));
        depots.forEach(Machine::start);
        fleet.runFor(ofSeconds(18));

        assertEquals(train.held(), depots.getFirst().held());
    }

    @RepeatedTest(SEEDS)
    void aTrainRefillsTheOnlyDepotFromItsLog() {
        refillTheOnlyDepot(false);
    }

    @RepeatedTest(SEEDS)
    void aTrainRefillsTheOnlyDepotFromItsSnapshot() {
        refillTheOnlyDepot(true);
    }

    @RepeatedTest(SEEDS)
    void aRestoredDepotTakesASnapshotWhoseSignedWritesAreAllUnderAnEarlierClock() {
        fleet.issueCertificates();
        near = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(near, 3);
        fleet.converge();
        DiskImage backup = near.backUp();
        save(train, 20);
        fleet.converge();
        fleet.runFor(BEYOND_RETENTION);
        runUntilOutboxIsEmpty(train);
        Runnable back = fleet.network().isolate(train);
        writeUnderSeveralClocks(train);

        near.restore(backup);
        near.start();
        back.run();
        fleet.runFor(ofSeconds(60));

        assertEquals(train.held(), near.held());
        assertEquals(1, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aTrainCanProveANeighboursWriteFromTheMomentThatItHearsThatItIsSettled() {
        fleet.issueCertificates();
        near = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable back = fleet.cutOffFromDepots(List.of(train, neighbour));
        save(neighbour, 2);
        runUntilCaughtUp(train);
        fleet.scrap(neighbour);
        // Its stream, which would also bring a signed map, lags behind its idempotency records.
        near.slowDown(Lane.LIVE, 20_000, 20_001);
        back.run();
        fleet.runUntil(() -> train.status().outbox().unsettledWrites() == 0);
        near.slowDown(Lane.LIVE, 0);

        near.restore(DiskImage.blank());
        near.start();
        fleet.runFor(ofSeconds(60));

        assertEquals(train.held(), near.held());
    }

    @RepeatedTest(SEEDS)
    void aSnapshotOfATrainsOwnWritesIsFinishedThoughItIsCutWhileTheTrainGoesOnWriting() {
        fleet.issueCertificates();
        fleet.loseOutboxesWithLogs();
        near = addDepots(2).getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(near, 3);
        fleet.converge();
        Runnable back = fleet.network().isolate(train);
        save(train, 40);
        train.process().store().flush();
        train.damageLog(log ->
                log.list().stream().filter(name -> name.matches("[0-9].*")).forEach(log::delete));
        train.start();
        keepWriting(train, near);
        back.run();
        fleet.network().setRoute(near, train, NetworkRoute.slow(1));
        runUntilReceived(near, 5, Message.Chunk.class::isInstance);

        train.restartWith(train.settings());
        save(train, 3);

        finish();
    }

    @RepeatedTest(SEEDS)
    void aCarrierHasANeighboursWriteSignedAgainOnceTheAuthorityIsReplaced() {
        fleet.issueCertificates();
        near = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.cutOffFromDepots(List.of(neighbour));
        Runnable back = fleet.cutOffFromDepots(List.of(train));
        save(neighbour, 2);
        runUntilCaughtUp(train);

        fleet.machines().forEach(Machine::replaceAuthority);
        save(train, 2);
        back.run();
        fleet.runFor(ofSeconds(60));

        assertEquals(fleet.clients().saved(), near.held());
    }

    @RepeatedTest(SEEDS)
    void aSignedMapThatFoundTheDiskFullIsSavedOnceThereIsRoom() {
        fleet.issueCertificates();
        near = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(near, 1);
        fleet.converge();
        train.leaveRoomFor(0);
        save(near, 1);
        fleet.runFor(ofSeconds(2));
        train.freeDisk();
        runUntilCaughtUp(train);
        fleet.runFor(ofSeconds(3));

        train.kill();
        near.restore(DiskImage.blank());

        finish();
    }

    @RepeatedTest(SEEDS)
    void twoCarriersDoNotSendEachOtherParcelsWhoseAuthorityIsGone() {
        fleet.issueCertificates();
        near = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2", "train-3"));
        train = fleet.addTrain("train-1", "depot-1");
        Machine other = fleet.addTrain("train-2", "depot-1");
        Machine writer = fleet.addTrain("train-3", "depot-1");
        fleet.converge();
        fleet.cutOffFromDepots(List.of(train, other, writer));
        save(writer, 5);
        List.of(train, other).forEach(this::runUntilCaughtUp);
        writer.kill();
        fleet.machines().forEach(Machine::replaceAuthority);
        other.restartWith(other.settings());
        fleet.runFor(ofSeconds(20));
        int[] parcels = {0};
        fleet.network()
                .eavesdrop((_, _, message) -> parcels[0] += message instanceof ParcelMessage.Offer offer
                        ? offer.parcels().size()
                        : 0);

        fleet.runFor(ofSeconds(20));

        assertEquals(0, parcels[0]);
        save(train, 1);
        runUntilCaughtUp(other);
        finish();
    }

    private void bringUnsignedWritesToTheFarDepot() {
        cutOffAThirdDepot();
        save(near, 5);
        runUntilCaughtUp(train);
        fleet.network().isolate(near);
        loseSignedMaps();
        goToTheFarDepot();
        fleet.runFor(ofSeconds(45));
    }

    private void trustTheTrain() {
        far.loop().run(() -> far.replica().waiveSignatures("train-1").orElseThrow());
    }

    private static List<String> peersOfSignatureWaits(Machine machine) {
        return machine.status().waitingFor().stream()
                .filter(wait -> wait.reason().toString().equals("signature"))
                .map(Wait::peer)
                .toList();
    }

    private void refillTheOnlyDepot(boolean isLogCut) {
        fleet.issueCertificates();
        near = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        writeUnderSeveralClocks(near);
        save(train, 3);
        fleet.converge();
        fleet.runFor(isLogCut ? BEYOND_RETENTION : ofSeconds(1));

        near.restore(DiskImage.blank());
        near.start();

        fleet.runUntil(() -> near.state() == ReplicaState.CURRENT);
        assertEquals(train.held(), near.held());
        assertEquals(isLogCut, snapshotsInstalled() > 0);
    }

    private void cutOffAThirdDepot() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(3);
        near = depots.getFirst();
        far = depots.getLast();
        train = fleet.addTrain("train-1", "depot-1", "depot-3");
        fleet.converge();
        fleet.network().separate(far, near);
        fleet.network().separate(far, depots.get(1));
        fleet.network().separate(far, train);
    }

    private void writeUnderSeveralClocks(Machine writer) {
        for (int run = 0; run < 3; run++) {
            writer.restartWith(writer.settings());
            save(writer, 3);
        }
    }

    private void loseSignedMaps() {
        train.loseSignedMaps();
        train.start();
    }

    /** Until then it cannot tell these writes from a thief's, which would differ from those that the others hold. */
    private void goToTheFarDepotUntilItGivesUpTheOthers() {
        goToTheFarDepot();
        fleet.runFor(ofSeconds(45));
        assertFalse(far.held().containsAll(near.held()));
        assertEquals(0, train.status().unsentWrites());

        fleet.machinesThatAre(Role.DEPOT).stream()
                .filter(depot -> depot != far)
                .forEach(depot -> fleet.retire(depot.settings().name(), far));
    }

    private void goToTheFarDepot() {
        train.kill();
        fleet.network().heal();
        fleet.machines().stream()
                .filter(other -> other != far && other != train)
                .forEach(other -> {
                    fleet.network().separate(far, other);
                    fleet.network().separate(train, other);
                });
        train.start();
        save(train, 2);
    }
}
