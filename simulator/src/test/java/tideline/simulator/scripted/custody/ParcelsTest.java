package tideline.simulator.scripted.custody;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Tag;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;

/** Writes that two depots do not yet hold are kept by everyone who has them, and reach a depot without a snapshot. */
class ParcelsTest extends Script {
    @RepeatedTest(SEEDS)
    void aDestroyedDepotsWritesReachEveryoneThroughATrainThatStaysAwayBeyondTheRetention() {
        List<Machine> depots = addDepots(3);
        Machine doomed = depots.get(2);
        Machine carrier = fleet.addTrain("carrier", "depot-3", "depot-1");
        Machine lost = fleet.addTrain("lost", "depot-3");
        Machine bystander = fleet.addTrain("bystander", "depot-2");
        fleet.converge();
        depots.subList(0, 2).forEach(other -> fleet.network().separate(doomed, other));
        keepWriting(doomed, lost, carrier, bystander);
        fleet.runFor(ofSeconds(15));
        keepWriting(bystander);
        fleet.runFor(ofSeconds(1));
        fleet.runUntil(() -> carrier.shown().containsAll(lost.shown().plus(doomed.shown()))
                && carrier.status().unsentWrites() == 0);

        fleet.scrap(lost);
        fleet.scrap(doomed);
        fleet.retire("depot-3", depots.getFirst());
        Runnable back = fleet.network().isolate(carrier);
        fleet.runFor(BEYOND_RETENTION);
        carrier.cutPower();
        carrier.start();
        fleet.runUntil(() -> carrier.status().log().writes() == 0);
        back.run();

        finish();
        assertTookNoSnapshot(depots.get(0), depots.get(1), bystander);
        awaitEmptyOutboxes();
    }

    @RepeatedTest(SEEDS)
    void aTrainKeepsItsOwnWritesThoughOneDepotHasConfirmedThem() {
        List<Machine> depots = addDepots(3);
        Machine doomed = depots.get(2);
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-1");
        fleet.converge();
        depots.subList(0, 2).forEach(other -> fleet.network().separate(doomed, other));
        save(train, 20);
        fleet.runUntil(() -> train.status().unsentWrites() == 0);
        fleet.scrap(doomed);
        fleet.retire("depot-3", depots.getFirst());

        keepInTunnel(BEYOND_RETENTION, train);

        assertEquals(20, outboxOf(train).unsettledWrites());
        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsTakingALongSnapshotConfirmsATrainsWritesAtOnce() {
        Machine train = fleet.addTrain("train-1", "depot-2");
        List<Machine> depots = addDepots(2);
        Machine refilling = depots.get(1);
        Runnable back = beginSlowRefill(depots, train);
        save(train, 5);
        boolean[] isOnPeer = {false};
        Tag last = fleet.ledger()
                .write(fleet.clients().saved().numbers().max().orElseThrow())
                .tag();
        train.loop().run(() -> train.replica().whenOnPeer(last, () -> isOnPeer[0] = true));

        back.run();
        fleet.runFor(ofSeconds(4));

        assertTrue(isOnPeer[0]);
        assertEquals(0, train.status().unsentWrites());
        assertEquals(5, outboxOf(refilling).parkedWrites());
        assertEquals(0, refilling.status().received().snapshots());
        fleet.scrap(train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aParkedParcelOutlivesAPowerCutAndGoesOnToADepotThatCanAdmitIt() {
        Machine train = fleet.addTrain("train-1", "depot-2");
        List<Machine> depots = addDepots(2);
        Machine refilling = depots.get(1);
        Runnable back = beginSlowRefill(depots, train);
        Runnable rejoin = fleet.network().separate(depots.get(0), refilling);
        save(train, 5);
        back.run();
        fleet.runUntil(() -> train.status().unsentWrites() == 0);
        fleet.scrap(train);
        refilling.cutPower();
        refilling.start();
        assertNull(refilling.status().handedOverAgoMillis());

        rejoin.run();
        runUntilCaughtUp(depots.get(0));

        assertEquals(5, outboxOf(refilling).parkedWrites());
        fleet.retire("train-1", depots.get(0));
        finish();
        assertNotNull(refilling.status().handedOverAgoMillis());
        awaitEmptyOutboxes();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatTakesASnapshotFromACutOffDepotGetsItsParcelsFirst() {
        List<Machine> depots = addDepots(3);
        Machine doomed = depots.get(2);
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(train);
        save(depots.getFirst(), 30);
        fleet.runFor(BEYOND_RETENTION);
        depots.subList(0, 2).forEach(other -> fleet.network().separate(doomed, other));
        Runnable reachesOthers = fleet.network().separate(train, depots.getFirst());
        keepWriting(doomed);
        fleet.runFor(BEYOND_RETENTION);

        back.run();
        fleet.runUntil(() -> train.status().received().snapshots() == 1);
        keepWriting();
        WriteSet carried = train.shown();
        fleet.scrap(doomed);
        reachesOthers.run();

        fleet.runUntil(() -> depots.get(1).shown().containsAll(carried));
        assertTookNoSnapshot(depots.get(0), depots.get(1));
    }

    @RepeatedTest(SEEDS)
    void twoNeighboursWhoseWritesNeedEachOthersAreBothDeliveredByOne() {
        List<Machine> depots = addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine carrier = fleet.addTrain("train-1", "depot-2");
        Machine lost = fleet.addTrain("train-2", "depot-2");
        fleet.converge();
        save(depots.getFirst(), 30);
        fleet.converge();
        fleet.runFor(BEYOND_RETENTION);
        Runnable back = fleet.cutOffFromDepots(List.of(carrier, lost));
        keepWriting(carrier, lost);
        fleet.runFor(ofSeconds(30));
        keepWriting();
        runUntilCaughtUp(carrier);
        fleet.scrap(lost);
        depots.get(1).restore(DiskImage.blank());
        depots.get(1).start();
        fleet.network().setRoute(depots.get(0), depots.get(1), NetworkRoute.slow(2));

        back.run();
        runUntilCaughtUp(depots.getFirst());

        assertTookNoSnapshot(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void neighboursThatAreTooFarApartForADeltaStillKeepEachOthersWrites() {
        List<Machine> depots = addDepots(2);
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine stale = fleet.addTrain("train-1", "depot-1");
        Machine fresh = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        Runnable out = fleet.network().isolate(stale);
        save(depots.getFirst(), 30);
        fleet.runFor(BEYOND_RETENTION);
        fleet.cutOffFromDepots(List.of(stale, fresh));
        save(stale, 5);

        out.run();
        fleet.runFor(ofSeconds(15));

        fleet.scrap(stale);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHealthyFleetSendsNoParcelAndItsTrainsKeepOnlyTheirOwnWrites() {
        List<Machine> depots = addDepots(3);
        Machine reader = fleet.addTrain("reader", "depot-1");
        Machine writer = fleet.addTrain("writer", "depot-1");
        fleet.converge();
        boolean[] hasSentParcel = {false};
        listenFor(
                hasSentParcel,
                message -> message instanceof ParcelMessage.Offer offer
                        && !offer.parcels().isEmpty());
        writeEvery(ofMillis(50));
        keepWriting(writer, depots.get(0), depots.get(2));

        for (int second = 0; second < 30; second++) {
            fleet.runFor(ofSeconds(1));
            assertEquals(0, outboxOf(reader).outboxBytes());
            assertTrue(outboxOf(depots.getFirst()).unsettledWrites() <= 20);
            assertTrue(outboxOf(writer).unsettledWrites() <= 40);
        }

        assertFalse(hasSentParcel[0]);
        finish();
        awaitEmptyOutboxes();
    }

    @RepeatedTest(SEEDS)
    void aFleetsOnlyDepotSettlesWritesAlone() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        keepWriting(depot, train);
        fleet.runFor(ofSeconds(10));

        finish();

        awaitEmptyOutboxes();
    }

    @RepeatedTest(SEEDS)
    void aCutOffDepotsTrainFallsBehindBeforeOthersParcelsFillItsDisk() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().separate(depots.get(0), depots.get(1));
        train.leaveRoomFor(200_000);
        keepWriting(depots.getFirst());
        writeEvery(ofMillis(50));
        fleet.runFor(ofSeconds(90));
        int saved = fleet.clients().saved().size();
        keepWriting();

        save(train, 20);

        assertTrue(train.shown().size() < saved);
        assertEquals(
                20, fleet.ledger().writtenBy("train-1", fleet.clients().saved()).size());
        finish();
    }

    /** The second depot loses its disk, and its snapshot takes minutes. Returns what brings the train out of its tunnel. */
    private Runnable beginSlowRefill(List<Machine> depots, Machine train) {
        fleet.clients().use(2_000, 400);
        fleet.converge();
        for (int batch = 0; batch < 10; batch++) {
            save(depots.getFirst(), 50);
        }
        fleet.converge();
        fleet.runFor(BEYOND_RETENTION);
        Runnable back = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
        fleet.network().setRoute(depots.get(0), depots.get(1), NetworkRoute.slow(1));
        depots.get(1).restore(DiskImage.blank());
        depots.get(1).start();
        runUntilReceived(depots.get(1), 2, Message.Chunk.class::isInstance);
        return back;
    }

    private void listenFor(boolean[] wasHeard, Predicate<Message> isAwaited) {
        fleet.network().eavesdrop((_, _, message) -> wasHeard[0] |= isAwaited.test(message));
    }

    private void awaitEmptyOutboxes() {
        fleet.runFor(RETENTION);
        fleet.machines()
                .forEach(machine ->
                        assertEquals(new ReplicaStatus.Outbox(0, 0, 0), outboxOf(machine), machine.toString()));
    }

    private static void assertTookNoSnapshot(Machine... machines) {
        for (Machine machine : machines) {
            assertEquals(0, machine.status().received().snapshots(), machine.toString());
        }
    }

    private static ReplicaStatus.Outbox outboxOf(Machine machine) {
        return machine.status().outbox();
    }
}
