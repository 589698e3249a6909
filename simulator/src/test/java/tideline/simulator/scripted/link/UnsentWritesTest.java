package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;

/** An operator who reads that no write is unsent may wipe the disk, and the log may drop what is not counted. */
class UnsentWritesTest extends Yard {
    @RepeatedTest(SEEDS)
    void anInstallConfirmsNothingOnBehalfOfADepotThatHasSinceBeenLost() {
        List<Machine> depots = addDepots(2);
        Machine lost = depots.getFirst();
        Machine survivor = depots.getLast();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Machine witness = fleet.addTrain("witness", "depot-1");
        addSettlingDepot("depot-1");
        fleet.converge();
        fleet.network().separate(lost, survivor);
        Runnable reachSurvivor = fleet.network().separate(train, survivor);
        save(train, 100);
        runUntilCaughtUp(lost);
        keepWriting(witness);
        keepInTunnel(BEYOND_RETENTION, train);
        keepWriting();
        fleet.runUntil(() -> wasReported(ReplicaEvent.InstallBegun.class));
        train.slowDown(Lane.COMMIT, 20_000);
        lost.kill();
        survivor.leaveRoomFor(500);
        reachSurvivor.run();
        fleet.runUntil(() -> train.status().unsentWrites() == 100);
        fleet.runUntil(() -> snapshotsInstalled() > 0);
        train.slowDown(Lane.COMMIT, 0);
        fleet.runUntil(() -> train.shown().containsAll(witness.shown()));
        fleet.runFor(ofSeconds(2));

        assertEquals(0, survivor.held().size());
        assertEquals(100, train.status().unsentWrites(), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void writesThatANeighbourGivesBackAreUnsent() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        DiskImage backup = train.backUp();
        fleet.cutOffFromDepots(trains);
        save(train, 100);
        runUntilCaughtUp(trains.getLast());
        train.restore(backup);
        train.start();
        runUntilCaughtUp(train);
        fleet.runFor(ofSeconds(5));

        assertEquals(0, depot.held().size());
        assertEquals(100, train.status().unsentWrites(), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainKeepsInItsLogWhatItsDepotHasLost() {
        fleet.addDepot("depot-1");
        loseThenStayAway(fleet.addTrain("train-1", "depot-1"));
    }

    @RepeatedTest(SEEDS)
    void aTrainWithNeighboursKeepsInItsLogWhatItsDepotHasLost() {
        fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        fleet.scrap(trains.getLast());
        loseThenStayAway(trains.getFirst());
    }

    @RepeatedTest(SEEDS)
    void aTrainWithNeighboursKeepsWhatItsDepotHasLostAcrossARestart() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        DiskImage backup = depot.backUp();
        save(train, 100);
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        depot.restore(backup);
        depot.start();
        fleet.runUntil(() -> train.status().unsentWrites() == 100);
        fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(6));

        train.kill();
        train.start();
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));

        assertEquals(0, depot.held().size());
        assertEquals(100, train.status().log().writes(), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotsWritesThatItsPeerDepotHasLostAreUnsentAgain() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine peerDepot = depots.getLast();
        fleet.converge();
        DiskImage backup = peerDepot.backUp();
        save(depot, 100);
        fleet.converge();
        peerDepot.restore(backup);
        peerDepot.start();
        peerDepot.leaveRoomFor(500);
        fleet.runFor(ofSeconds(15));

        assertEquals(0, peerDepot.held().size());
        assertEquals(100, depot.status().unsentWrites(), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void soAreThoseThatItsOnlyTrainHasLost() {
        Machine depot = fleet.addDepot("depot-1");
        loseTheOnlyCopy(depot, fleet.addTrain("train-1", "depot-1"));
    }

    /** The link to its earlier run is still there, and still says that all is held. */
    @RepeatedTest(SEEDS)
    void andThoseOfAPeerDepotThatIsBackBeforeItsOldLinkHasTimedOut() {
        Machine depot = fleet.addDepot("depot-1");
        loseTheOnlyCopy(depot, fleet.addDepot("depot-2", "depot-1"));
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsOnlyBehindTakesBackNothingThatAnotherHasConfirmed() {
        Machine depot = fleet.addDepot("depot-1");
        Machine holder = fleet.addTrain("train-1", "depot-1");
        Machine late = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        late.kill();
        save(depot, 100);
        fleet.runUntil(() -> depot.status().unsentWrites() == 0);
        holder.kill();

        late.start();
        late.leaveRoomFor(500);
        fleet.runFor(ofSeconds(5));

        assertEquals(List.of(0, 0L), List.of(late.held().size(), depot.status().unsentWrites()));
        finish();
    }

    private void loseTheOnlyCopy(Machine depot, Machine peer) {
        fleet.converge();
        save(depot, 100);
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        peer.restore(DiskImage.blank());
        peer.start();
        peer.leaveRoomFor(500);
        fleet.runFor(ofSeconds(15));

        assertEquals(0, peer.held().size());
        assertEquals(100, depot.status().unsentWrites(), fleet::toString);
        finish();
    }

    /** The train learns of the loss, and is in a tunnel before it has made it good. */
    private void loseThenStayAway(Machine train) {
        Machine depot = fleet.at("depot-1");
        fleet.converge();
        DiskImage backup = depot.backUp();
        save(train, 100);
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        depot.restore(backup);
        depot.start();
        fleet.runUntil(() -> train.status().unsentWrites() == 100);
        keepInTunnel(BEYOND_RETENTION.multipliedBy(2), train);

        assertEquals(100, train.status().log().writes(), fleet::toString);
        finish();
        assertFalse(wasReported(ReplicaEvent.SnapshotInstalled.class));
    }
}
