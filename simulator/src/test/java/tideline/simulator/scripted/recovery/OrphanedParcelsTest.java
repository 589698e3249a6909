package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** Every depot parks a train's write behind one that was lost with that train's disk. */
class OrphanedParcelsTest extends Script {
    private static final Field KEPT = Field.of("limit", "40");

    private List<Machine> depots;
    private Machine train;
    private Parcel later;

    private void strandAWrite(Parcel.Claimant... claimants) {
        depots = addDepots(3);
        train = fleet.addTrain("train-1", "depot-1");
        // So that they do not all review their parcels at one instant.
        for (Machine depot : depots) {
            fleet.converge();
            fleet.runFor(ofSeconds(1));
            depot.kill();
            depot.start();
        }
        fleet.converge();
        fleet.network().isolate(train);
        save(train, Op.PUT, Merge.KEEP, "destroyed", KEPT);
        save(train, Op.PUT, Merge.KEEP, "intact", KEPT);
        Parcel intact = lastParcelOfTrain();
        save(train, Op.PUT, Merge.KEEP, "later", KEPT);
        later = lastParcelOfTrain();
        depots.getFirst().process().outbox().keep(List.of(intact.withClaimants(List.of(claimants))));
        train.restore(DiskImage.blank());
        fleet.runUntil(() -> parkedWrites() == depots.size());
    }

    @RepeatedTest(SEEDS)
    void aDepotSaysThatItLeavesTheWriteWhileItsWriterIsAway() {
        strandAWrite();
        fleet.runUntil(() -> !depots.getFirst().status().absent().isEmpty());

        assertTrue(acceptLossWithoutForce().contains("nothing for 1 parked writes"));
        assertNull(read(depots.getFirst(), "intact"));
    }

    @RepeatedTest(SEEDS)
    void aDepotReissuesTheWriteOnceItsWriterIsBackWithoutItAndNobodyHandsTheOriginalBack() {
        strandAWrite();
        fleet.endFaults();
        fleet.runFor(ofSeconds(20));
        train.acceptLoss();
        fleet.runFor(ofSeconds(20));

        acceptLossWithoutForce();

        assertEquals(List.of(KEPT), read(train, "intact").body());
        for (int second = 0; second < 10; second++) {
            assertEquals(0, parkedWrites());
            fleet.runFor(ofSeconds(1));
        }
    }

    @RepeatedTest(SEEDS)
    void aCopyThatWaitsToBeTrustedIsNotMadeAgainAndTheCommandSaysWhatToRun() {
        strandAWrite(new Parcel.Claimant("train-1", "its certificate"));
        fleet.scrap(train);
        for (Machine depot : depots) {
            depot.acceptLoss();
            fleet.runFor(ofSeconds(10));
            assertNull(read(depot, "intact"));
        }
        Machine last = depots.getLast();
        last.loop().run(() -> last.replica().trust("train-1"));
        fleet.runFor(ofSeconds(20));

        assertEquals(0, parkedWrites());
        for (Machine depot : depots) {
            assertEquals(List.of(KEPT), read(depot, "intact").body());
            assertEquals(3, depot.held().size(), "one copy and its two marks");
            assertTrue(depot.replica().lastRescue().toString().contains("accept-loss --trust train-1"));
        }
    }

    @RepeatedTest(SEEDS)
    void trustingATrainOnceFreesItsWritesUnderAnotherCertificateThatWaitBehindTheFirst() {
        strandAWrite(new Parcel.Claimant("train-1", "its certificate"));
        fleet.scrap(train);
        Machine depot = depots.getFirst();
        depot.process()
                .outbox()
                .keep(List.of(later.withClaimants(List.of(new Parcel.Claimant("train-1", "a renewed one")))));
        fleet.runFor(ofSeconds(5));
        depot.acceptLoss();
        fleet.runFor(ofSeconds(5));
        depot.loop().run(() -> depot.replica().trust("train-1"));
        fleet.runFor(ofSeconds(20));

        assertEquals(0, parkedWrites());
        assertEquals(List.of(KEPT), read(depot, "later").body());
    }

    @RepeatedTest(SEEDS)
    void aDepotKeepsTheParcelOfAReissuedWriteThatItsWritersSnapshotIsBringingAfterAll() {
        Machine depot = bringBackTheWriterOfAReissuedWrite();
        fleet.runUntil(() -> depot.status().outbox().parkedWrites() == 0);
        assertTrue(depot.held().containsAll(fleet.clients().saved()), fleet::toString);
        runUntilCaughtUp(depot);
        fleet.runFor(ofSeconds(1));
        assertEquals(1, depot.status().received().snapshots());
    }

    @RepeatedTest(SEEDS)
    void anotherWritersParcelThatArrivesAfterTheCommandKeepsItsTag() {
        strandAWrite();
        fleet.scrap(train);
        Machine depot = depots.getFirst();
        depot.slowDown(Lane.UPKEEP, 1_000, 1_001);
        depot.acceptLoss();
        fleet.runFor(ofMillis(500));
        depot.process().outbox().keep(List.of(later));
        fleet.runFor(ofSeconds(20));

        assertEquals(List.of(KEPT), read(depot, "intact").body());
        assertNull(read(depot, "later"));
        assertTrue(depot.replica().lastRescue().toString().contains("nothing for 1 parked writes"));
    }

    /** Every later roll call would wait for it. */
    @RepeatedTest(SEEDS)
    void aDepotDropsTheParcelOfAReissuedWriteOnceThePeerThatHadLoggedItIsGone() {
        Machine depot = bringBackTheWriterOfAReissuedWrite();
        runUntilReceived(depot, 1, Message.Chunk.class::isInstance);

        fleet.scrap(train);
        fleet.runFor(ofSeconds(40));

        assertEquals(0, parkedWrites());
        assertEquals(List.of(KEPT), read(depot, "intact").body());
    }

    @RepeatedTest(SEEDS)
    void acceptingALossKeepsTheParcelsOfWritesThatASnapshotIsJustBringing() {
        Machine depot = wipeDepotsBehindAnUnsentWrite();
        fleet.network().heal();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        runUntilReceived(depot, 1, Message.Chunk.class::isInstance);
        depot.slowDown(Lane.UPKEEP, 1);
        runUntilReceived(depot, 1, Message.SnapshotSent.class::isInstance);

        depot.acceptLoss();

        finish();
    }

    /** Returns the depot, which has just parked the original again. */
    private Machine bringBackTheWriterOfAReissuedWrite() {
        Machine depot = wipeDepotsBehindAnUnsentWrite();
        depot.process().outbox().keep(List.of(lastParcelOfTrain()));
        fleet.runFor(ofSeconds(5));
        depot.acceptLoss();
        fleet.runFor(ofSeconds(15));
        fleet.network().heal();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));

        fleet.runUntil(() -> depot.status().outbox().parkedWrites() == 1);
        return depot;
    }

    private Machine wipeDepotsBehindAnUnsentWrite() {
        depots = addDepots(2);
        Machine depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        keepWriting(train);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.runFor(ofSeconds(15));
        fleet.network().isolate(train);
        save(train, Op.PUT, Merge.KEEP, "intact", KEPT);
        depots.forEach(each -> each.restore(DiskImage.blank()));
        depots.forEach(Machine::start);
        return depot;
    }

    private Parcel lastParcelOfTrain() {
        return train.process()
                .outbox()
                .read(0, Integer.MAX_VALUE)
                .entries()
                .getLast()
                .parcel();
    }

    private String acceptLossWithoutForce() {
        Machine depot = depots.getFirst();
        depot.acceptLoss(false);
        fleet.runFor(ofSeconds(20));
        return depot.replica().lastRescue().toString();
    }

    private long parkedWrites() {
        return depots.stream()
                .mapToLong(depot -> depot.status().outbox().parkedWrites())
                .sum();
    }
}
