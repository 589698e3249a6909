package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merged;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Revert;
import tideline.simulator.world.Socket;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.Message;

/** The two branches of a reverted machine's writes destroy each other where they meet, so both must be copied before that. */
class ForkOrderTest extends Script {
    private Revert revert;

    /** A snapshot of its records would otherwise remove the first branch from the depot. */
    @RepeatedTest(SEEDS)
    void aWriterSendsNothingBeforeItHasAFirstBranchThatOnlyThePeersStoreHolds() {
        List<Machine> depots = addDepots(2);
        Machine writer = depots.getLast();
        fleet.converge();
        revert = new Revert(fleet, writer, 0);
        revert.write("first", 5);
        passRetention(depots.getFirst());
        Runnable exit = fleet.network().isolate(writer);
        revert.revert();
        writeBranch("second", 5);
        exit.run();

        fleet.runUntil(() -> shows(depots.getFirst(), "second"));

        assertTrue(revert.isAllShownBy(writer));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriterComparesASettledBranchBeforeItTakesTheRestOfALongerOne() {
        Machine hub = fleet.addDepot("depot-1");
        Machine early = fleet.addDepot("depot-2", "depot-1");
        Machine late = fleet.addDepot("depot-3", "depot-1");
        fleet.converge();
        Runnable lateIsBack = fleet.network().isolate(late);
        revert = new Revert(fleet, hub, 0);
        writeBranch("first", 5);
        fleet.runUntil(() -> shows(early, "first"));
        runUntilOutboxIsEmpty(early);
        Runnable earlyIsBack = fleet.network().isolate(early);
        revert.revert();
        writeBranch("second", 1);
        lateIsBack.run();
        runUntilOutboxIsEmpty(hub);
        earlyIsBack.run();

        fleet.runUntil(() -> shows(hub, "first"));

        assertTrue(shows(hub, "second"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void theRestOfALongerBranchDoesNotOverwriteAShorterOneThatHasLeftEveryLog() {
        forkAcrossPartition();
        writeBranch("second", 8);
        scrapWriterOnceItHasDelivered();

        finish();
    }

    @RepeatedTest(SEEDS)
    void depotsWhoseLinksEndWhileTheyCompareTheirRecordsBeginAgain() {
        forkAcrossPartition();
        revert.write("second", 8);
        scrapWriterOnceItHasDelivered();
        passRetention(fleet.at("depot-4"));
        long calmMillis = fleet.nowMillis() + 20_000;
        fleet.network().eavesdrop((from, _, message) -> {
            if (message instanceof ForkMessage.CompareRecords && fleet.nowMillis() < calmMillis) {
                fleet.timeline().after(0, () -> List.copyOf(from.sockets()).forEach(Socket::reset));
            }
        });

        finish();
    }

    /** The neighbour is too far behind to log the first branch, and can only park it. */
    @RepeatedTest(SEEDS)
    void aParkedBranchIsSavedThoughTheOtherTakesItsTagsBeforeItsCausesCome() {
        forkWithFirstBranchParked();
        fleet.network().isolate(fleet.at("train-2"));
        writeBranch("second", 8);
        scrapWriterOnceItHasDelivered();

        finish();
    }

    /** A second copy would follow the copies of the other branch, and replace those. */
    @RepeatedTest(SEEDS)
    void aScopedWriterCopiesABranchOutsideItsScopeOnlyOnce() {
        addDepots(2);
        Machine writer = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1", "depot-2");
        fleet.converge();
        Runnable reachesSecond = fleet.network().separate(writer, fleet.at("depot-2"));
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        fleet.runUntil(() -> shows(fleet.at("depot-2"), "first"));
        // That depot's fingerprint will come late, as a second sign of the fork.
        fleet.network().separate(writer, fleet.at("depot-1"));
        Runnable depotsMeet = fleet.network().separate(fleet.at("depot-1"), fleet.at("depot-2"));
        revert.revert();
        writeBranch("second", 8);
        reachesSecond.run();
        fleet.runUntil(() -> shows(fleet.at("depot-2"), "second"));
        fleet.runFor(ofSeconds(2));
        depotsMeet.run();
        fleet.runFor(ofSeconds(15));

        finish();
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainThatCarriesOneBranchCopiesTheOtherThoughBothAreOutsideItsScope() {
        List<Machine> depots = addDepots(2);
        Machine writer = depots.getFirst();
        Machine carrier = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1");
        fleet.converge();
        fleet.network().separate(writer, depots.getLast());
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 4);
        fleet.runFor(ofSeconds(8));
        Runnable exit = fleet.network().isolate(carrier);
        revert.revert();
        writeBranch("second", 1);
        exit.run();
        fleet.runUntil(() -> shows(writer, "first"));

        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotRemembersWhereItsBranchEndsUntilTheWriterAsksForIt() {
        Machine depot = fleet.addDepot("depot-1");
        Machine writer = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        revert = new Revert(fleet, writer, 1);
        writeBranch("first", 1);
        fleet.runUntil(() -> depot.held().containsAll(writer.held()));
        Runnable exit = fleet.network().isolate(writer);
        revert.revert();
        writeBranchOfRecords("second", 2);
        writeBranch("second", 0);
        Parcel rest = parcelsOf(writer).getLast();
        fleet.runFor(ofSeconds(12));
        depot.slowDown(Lane.BULK, 3_000, 3_001);
        // As a neighbour would deliver it. It is admitted between the writer's question and the answer.
        depot.process().outbox().keep(List.of(rest));
        fleet.runFor(ofSeconds(1));
        exit.run();
        runUntilReceived(writer, 1, Message.WritesCompared.class::isInstance);

        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriterComparesTagsThatADepotHadParkedBeforeTheyWereSent() {
        List<Machine> depots = addDepots(3);
        Machine behind = depots.getLast();
        Machine writer = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1", "depot-3");
        fleet.converge();
        fleet.network().separate(behind, depots.getFirst());
        Runnable catchesUp = fleet.network().separate(behind, depots.get(1));
        Runnable reachesIt = fleet.network().separate(behind, writer);
        save(depots.getFirst(), 1);
        fleet.runFor(ofSeconds(15));
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        fleet.runUntil(() -> shows(depots.get(1), "first"));
        // It would send a fingerprint in time.
        fleet.network().isolate(depots.getFirst());
        behind.process().outbox().keep(parcelsOf(writer));
        revert.revert();
        writeBranch("second", 2);
        writeBranchOfRecords("second-late", 5);
        reachesIt.run();
        fleet.runUntil(() -> writer.status().unsentWrites() == 0);
        catchesUp.run();
        fleet.runUntil(() -> writer.status().outbox().unsettledWrites() == 0);
        fleet.network().isolate(writer);
        fleet.runFor(BEYOND_RETENTION);

        finish();
    }

    /** The writer cannot tell its branch from deleted writes, except by the values that its peer has under those tags. */
    @RepeatedTest(SEEDS)
    void aBranchThatLeftNoTraceIsCopiedBeforeAWholeSnapshotTakesIt() {
        forkBeyondReclaimingWithNoFingerprint(2);
    }

    @RepeatedTest(SEEDS)
    void aBranchThatLeftNoTraceIsCopiedBeforeItsRestOverwritesTheOther() {
        forkBeyondReclaimingWithNoFingerprint(6);
    }

    private void forkBeyondReclaimingWithNoFingerprint(int secondRecords) {
        fleet.reclaimAfter(10_000);
        List<Machine> depots = addDepots(2);
        Machine writer = depots.getLast();
        fleet.converge();
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 3);
        passRetention(depots.getFirst());
        Runnable exit = fleet.network().isolate(depots.getFirst());
        loseFingerprintsOfCutWrites(depots.getFirst());

        revert.revert();
        writeBranch("second", secondRecords);
        // After a crash with a link up, any of its writes may have been sent.
        Machine caller = fleet.addTrain("train-1", "depot-2");
        runUntilReceived(caller, 1, Message.CommonHeads.class::isInstance);
        fleet.network().block(writer, caller);
        fleet.runFor(ofSeconds(3));
        fleet.scrap(caller);
        writer.cutPower();
        writer.start();
        exit.run();
        fleet.retire("train-1", writer);
        finish();
    }

    /** The depot will have both branches' records from its snapshot, but its trains would take none under tags that they hold. */
    @RepeatedTest(SEEDS)
    void aDepotComparesWhatATrainBringsUnderTagsOfItsBacklog() {
        fleet.reclaimAfter(ReplicaSettings.NEVER);
        Machine ahead = fleet.addDepot("depot-1");
        addSettlingDepot("depot-1");
        Machine behind = fleet.addDepot("depot-2", "depot-1");
        Machine writer = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable isBack = fleet.network().separate(behind, ahead);
        Runnable reachesIt = fleet.network().separate(behind, writer);
        revert = new Revert(fleet, writer, 0);
        writeBranchOfRecords("first", 6);
        passRetention(ahead);
        fleet.network().separate(writer, ahead);
        revert.revert();
        writeBranchOfRecords("second", 3);

        isBack.run();
        runUntilReceived(behind, 1, Message.Offer.class::isInstance);
        fleet.network().setRoute(ahead, behind, NetworkRoute.slow(1));
        reachesIt.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));
        assertEquals(0, snapshotsInstalled());
        finish();
    }

    private static void loseFingerprintsOfCutWrites(Machine depot) {
        depot.kill();
        depot.disk().delete("fingerprints");
        depot.start();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatCrashesKeepsTheFingerprintOfAClockThatItsWriterHadLeft() {
        fleet.reclaimAfter(ReplicaSettings.NEVER);
        Machine hub = fleet.addDepot("depot-1");
        Machine early = fleet.addDepot("depot-2", "depot-1");
        Machine late = fleet.addDepot("depot-3", "depot-1");
        fleet.converge();
        Runnable lateIsBack = fleet.network().isolate(late);
        revert = new Revert(fleet, hub, 0);
        writeBranch("first", 2);
        fleet.runUntil(() -> shows(early, "first"));
        // The writer opens another clock, and stays linked.
        hub.jumpWallClock(-3_000);
        writeBranchOfRecords("first-late", 1);
        fleet.runFor(ofSeconds(3));
        early.cutPower();
        fleet.network().isolate(early);
        early.start();
        fleet.runFor(BEYOND_RETENTION);

        revert.revert();
        writeBranch("second", 8);
        lateIsBack.run();
        runUntilOutboxIsEmpty(hub);
        finish();
    }

    /** The neighbour cannot compare what it only parks, and would hand the rest of the second branch to a depot. */
    @RepeatedTest(SEEDS)
    void aWriterGivesItsNeighboursNothingWhileItComparesItsWritesWithADepot() {
        fleet.reclaimAfter(ReplicaSettings.NEVER);
        Machine depot = addDepotWithWitness();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable neighbourIsBack = fleet.network().isolate(neighbour);
        fleet.network().separate(neighbour, depot);
        passRetention(depot);
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        passRetention(depot);
        Runnable exit = fleet.network().isolate(writer);
        revert.revert();
        writeBranch("second", 8);

        depot.slowDown(Lane.BULK, 20_000, 20_001);
        exit.run();
        runUntilReceived(depot, 1, Message.CompareWrites.class::isInstance);
        neighbourIsBack.run();
        fleet.runFor(ofSeconds(15));
        assertEquals(0, neighbour.status().outbox().parkedWrites());
        finish();
    }

    /** Whoever admits the scoped writer's copy removes the first branch's value, as one that the writer had replaced. */
    @RepeatedTest(SEEDS)
    void aDepotGivesTheWriterAFirstBranchThatItHasOnlyParked() {
        Machine ahead = fleet.addDepot("depot-1");
        addSettlingDepot("depot-1");
        Machine behind = fleet.addDepot("depot-2", "depot-1");
        Machine writer = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1", "depot-2");
        fleet.converge();
        Runnable isBack = fleet.network().separate(behind, ahead);
        Runnable reachesIt = fleet.network().separate(behind, writer);
        passRetention(ahead);
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        behind.process().outbox().keep(parcelsOf(writer));
        fleet.runUntil(() -> shows(ahead, "first"));
        fleet.network().separate(writer, ahead);
        revert.revert();
        writeBranch("second", 4);
        fleet.runFor(ofSeconds(15));

        fleet.network().setRoute(ahead, behind, NetworkRoute.slow(1));
        isBack.run();
        runUntilReceived(behind, 1, Message.Chunk.class::isInstance);
        fleet.network().separate(behind, ahead);
        reachesIt.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aBystanderCopiesItsBranchThoughItHasLoggedTheRestOfTheDepots() {
        Machine depot = addDepotWithWitness();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine bystander = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable writerIsBack = fleet.network().separate(writer, depot);
        fleet.network().separate(bystander, depot);
        fleet.runFor(ofSeconds(15));
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        fleet.runUntil(() -> shows(bystander, "first"));
        fleet.network().separate(writer, bystander);
        revert.revert();
        writeBranch("second", 3);
        bystander.process().outbox().keep(List.of(parcelsOf(writer).getLast()));
        fleet.runUntil(() -> shows(bystander, "second"));
        writerIsBack.run();
        scrapWriterOnceItHasDelivered();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aValueThatTwoReplicasCopyAtOnceNeverShowsTwice() {
        List<Machine> depots = addDepots(2);
        Machine writer = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable depotsMeet = fleet.network().separate(depots.getFirst(), depots.getLast());
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        fleet.runUntil(() -> shows(depots.getFirst(), "first"));
        fleet.network().separate(writer, depots.getFirst());
        revert.revert();
        writeBranch("second", 2);
        scrapWriterOnceItHasDelivered();
        fleet.runFor(ofSeconds(12));
        fleet.network().setRoute(depots.getFirst(), depots.getLast(), new NetworkRoute(200, 10_000, 65_536));
        depotsMeet.run();
        long endMillis = fleet.nowMillis() + 20_000;
        fleet.runUntil(() -> {
            depots.forEach(depot -> assertTrue(depot.process()
                            .store()
                            .shown()
                            .get(revert.sharedKey())
                            .conflicts()
                            .size()
                    <= 1));
            return fleet.nowMillis() >= endMillis;
        });
        finish();
    }

    /** The clock of its copies then descends from that rest, which the copies must not replace. */
    @RepeatedTest(SEEDS)
    void aScopedWriterKeepsTheRestOfTheFirstBranchThatItTookBeforeComparing() {
        List<Machine> depots = addDepots(2);
        Machine writer = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1");
        fleet.converge();
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 3);
        Parcel rest = parcelsOf(writer).getLast();
        fleet.runUntil(() -> shows(depots.getLast(), "first"));
        Runnable exit = fleet.network().isolate(writer);
        revert.revert();
        writeBranch("second", 2);
        writer.process().outbox().keep(List.of(rest));
        fleet.runUntil(() -> writer.shown().containsAll(depots.getFirst().shown()));
        // The depot learns that clock before it admits the copies.
        depots.getFirst().slowDown(Lane.BULK, 500, 501);
        exit.run();
        fleet.runFor(ofSeconds(20));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aScopedWritersCopiesFollowWhatItHasSeenSinceTheirOriginals() {
        List<Machine> depots = addDepots(2);
        addSettlingDepot("depot-2");
        Machine writer = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("photos")), "depot-1", "depot-2");
        fleet.converge();
        fleet.network().separate(depots.getFirst(), depots.getLast());
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 4);
        fleet.runUntil(() -> shows(depots.getFirst(), "first"));
        Runnable isBack = fleet.network().separate(writer, depots.getFirst());
        revert.revert();
        writeBranch("second", 2);
        save(depots.getLast(), 1);
        runUntilCaughtUp(writer);

        fleet.network().separate(writer, depots.getLast());
        isBack.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.ForkFound.class));
        fleet.runFor(ofSeconds(10));
        finish();
    }

    private void writeBranchOfRecords(String label, int records) {
        revert.write(label, records);
        fleet.runUntil(revert::areAllAnswered);
    }

    private static List<Parcel> parcelsOf(Machine machine) {
        List<Parcel> parcels = new ArrayList<>();
        machine.process().outbox().forEach(entry -> parcels.add(entry.parcel()));
        return parcels;
    }

    private void forkWithFirstBranchParked() {
        fleet.reclaimAfter(ReplicaSettings.NEVER);
        List<Machine> depots = addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.cutOffFromDepots(List.of(neighbour));
        Runnable meet = fleet.network().separate(writer, neighbour);
        passRetention(depots.getFirst());
        Runnable reachesDepots = fleet.cutOffFromDepots(List.of(writer));
        meet.run();
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        fleet.runUntil(() -> neighbour.status().outbox().parkedWrites() >= 3);
        fleet.runFor(ofSeconds(5));
        revert.revert();
        reachesDepots.run();
    }

    /** Two of four depots have settled a first branch and cut their logs. The reverted writer reaches only the other two. */
    private void forkAcrossPartition() {
        fleet.reclaimAfter(ReplicaSettings.NEVER);
        List<Machine> depots = addDepots(4);
        Machine writer = fleet.addTrain("train-1", "depot-1", "depot-4");
        fleet.converge();
        depots.subList(0, 2)
                .forEach(one ->
                        depots.subList(2, 4).forEach(other -> fleet.network().separate(one, other)));
        Runnable reachesLast = fleet.network().separate(writer, depots.getLast());
        revert = new Revert(fleet, writer, 0);
        writeBranch("first", 2);
        passRetention(depots.getFirst());
        fleet.network().separate(writer, depots.getFirst());
        revert.revert();
        reachesLast.run();
    }

    private void scrapWriterOnceItHasDelivered() {
        Machine writer = fleet.at("train-1");
        fleet.runUntil(() -> revert.areAllAnswered() && writer.status().unsentWrites() == 0);
        fleet.scrap(writer);
        fleet.runFor(ofSeconds(2));
    }

    /** So many records of its own, and then the field that both branches set. */
    private void writeBranch(String label, int records) {
        revert.write(label, records);
        revert.writeSharedField(label);
        fleet.runUntil(revert::areAllAnswered);
    }

    private void passRetention(Machine writer) {
        keepWriting(writer);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
    }

    private boolean shows(Machine reader, String label) {
        return reader.process().store().shown().get(revert.sharedKey()) instanceof Merged record
                && Stream.concat(
                                record.body().stream(),
                                record.conflicts().stream().map(conflict -> conflict.field()))
                        .anyMatch(Field.of("side", '"' + label + '"')::equals);
    }
}
