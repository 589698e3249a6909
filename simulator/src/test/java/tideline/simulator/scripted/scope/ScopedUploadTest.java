package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;
import tideline.sync.wire.TrustMessage;

/** How a scoped train's own writes reach the depots. Its scope leaves out most of what clients write, there and elsewhere. */
class ScopedUploadTest extends Script {
    private static final Scope SCOPE = Scope.parse(List.of("defects/D1"));

    @RepeatedTest(SEEDS)
    void aHealthyFleetParksNothingAndSendsNoMapForACommit() {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.issueCertificates();
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        keepWriting(train, depots.getLast());
        fleet.runFor(ofSeconds(5));
        int[] maps = countOnLinkOf(train, ScopedUploadTest::hasMap);
        int[] parcels = countOnLinkOf(train, ScopedUploadTest::hasParcels);

        writeEvery(ofMillis(25));
        fleet.runFor(ofSeconds(20));

        // Each second has 80 commits, a signed map for its slice, and at most one for what has settled.
        assertTrue(maps[0] <= 2 * 20 + 5, maps[0] + " maps");
        assertEquals(0, parcels[0]);
        assertEquals(0, fleet.milestones().of(Milestone.PARCEL_ADMITTED));
        finish();
    }

    @RepeatedTest(SEEDS)
    void acrossAPartitionItsWritesAreParkedOnceASecondAndAdmittedWhenTheDepotsMeet() {
        fleet.tune(SyncTuning.DEFAULT);
        List<Machine> depots = addDepots(4);
        Machine train = crossAPartition(depots);
        Machine beyond = depots.get(2);
        int[] offers = countOnLinkOf(train, ScopedUploadTest::hasParcels);
        keepWriting(train);
        writeEvery(ofMillis(50));

        fleet.runFor(ofSeconds(60));
        keepWriting();
        fleet.runFor(ofSeconds(5));

        assertTrue(offers[0] <= 65, offers[0] + " offers");
        assertEquals(0, train.status().unsentWrites());
        assertEquals(
                train.status().outbox().unsettledWrites(),
                beyond.status().outbox().parkedWrites());
        assertEquals(List.of(), train.status().waitingFor());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aBacklogOfParcelsIsNotPaced() {
        List<Machine> depots = addDepots(4);
        Machine train = crossAPartition(depots);
        Runnable exit = fleet.network().isolate(train);
        for (int commit = 0; commit < 100; commit++) {
            save(train, 5);
        }
        int[] offers = countOnLinkOf(train, ScopedUploadTest::hasParcels);

        exit.run();
        fleet.runUntil(() -> offers[0] > 0);
        long startMillis = fleet.nowMillis();
        fleet.runUntil(() -> train.status().unsentWrites() == 0);

        assertTrue(offers[0] > 2 + 2 * (fleet.nowMillis() - startMillis) / 1_000, offers[0] + " offers");
        finish();
    }

    /** The outbox makes parcels of what the log has beyond its shown map, and the last of that may be a slice. */
    @RepeatedTest(SEEDS)
    void aPowerCutBetweenTheLogAndTheOutboxMakesNoParcelOfASlice() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        keepWriting(depots.getLast());

        for (int operations = 0; operations < 20; operations++) {
            fleet.runUntil(() -> train.isUp() && train.state() == ReplicaState.CURRENT);
            train.cutPowerAfter(operations);
            fleet.runUntil(() -> !train.isUp());
            train.start();
            assertEquals(0, train.status().outbox().outboxBytes());
        }

        finish();
    }

    @RepeatedTest(SEEDS)
    void unsentWritesOutsideTheScopeSurviveTheLossOfLogAndStoreAndAreNoFork() {
        addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        save(fleet.at("depot-2"), 30);
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        save(train, Op.PUT, Merge.KEEP, "outside", Field.of("n", "1"));

        train.loseStore();
        train.start();
        exit.run();

        finish();
        assertNotNull(read(fleet.at("depot-2"), "outside"));
        assertFalse(wasReported(ReplicaEvent.ForkFound.class));
    }

    @RepeatedTest(SEEDS)
    void aRevertedTrainReissuesItsWritesOutsideTheScope() {
        addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        var revert = new Revert(fleet, train, 2);
        revert.write("first", 5);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAtEveryDepot());
        Runnable exit = fleet.network().isolate(train);

        revert.revert();
        revert.write("second", 8);
        fleet.runUntil(revert::areAllAnswered);
        exit.run();

        finish();
        assertTrue(wasReported(ReplicaEvent.ForkFound.class));
    }

    /** Were it to admit only its own, a parcel that it had freed and that the depots had reissued would stay parked for ever. */
    @RepeatedTest(SEEDS)
    void itAdmitsAnotherWritersParcelWhoseNeedsItHasSeen() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.addTrain("witness", "depot-1");
        fleet.converge();
        fleet.network().isolate(depots.getLast());
        Runnable exit = fleet.network().isolate(train);
        save(depots.getFirst(), 10);
        fleet.runUntil(() -> depots.getFirst().status().log().writes() == 0);

        exit.run();
        runUntilCaughtUp(train);
        fleet.runFor(ofSeconds(2));

        assertEquals(0, snapshotsInstalled());
        finish();
    }

    /** The train sees writes that settle at the first two depots, and then moves to the others, which lack them. */
    private Machine crossAPartition(List<Machine> depots) {
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1", "depot-3");
        fleet.converge();
        depots.subList(0, 2)
                .forEach(near ->
                        depots.subList(2, 4).forEach(far -> fleet.network().separate(near, far)));
        fleet.runFor(ofSeconds(15));
        save(depots.getFirst(), 20);
        runUntilCaughtUp(train);
        fleet.network().separate(train, depots.getFirst());
        fleet.runUntil(() -> fleet.milestones().of(Milestone.BELOW_SCOPED_CUTOFF) > 0);
        return train;
    }

    private int[] countOnLinkOf(Machine train, Predicate<Message> isCounted) {
        int[] count = {0};
        fleet.network()
                .eavesdrop((from, to, message) ->
                        count[0] += (from == train || to == train) && isCounted.test(message) ? 1 : 0);
        return count;
    }

    private static boolean hasParcels(Message message) {
        return message instanceof ParcelMessage.Offer offer && !offer.parcels().isEmpty();
    }

    private static boolean hasMap(Message message) {
        return message instanceof Message.MapAnnouncement
                || message instanceof Message.MapAtHeartbeat
                || message instanceof Message.Request
                || message instanceof TrustMessage.Signed
                || hasParcels(message);
    }
}
