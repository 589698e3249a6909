package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.OFFLINE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.log.LogLimits;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** A depot that no peer line names is known to the others only because it has dialled them. */
class AbsentPeerDepotTest extends Script {
    private static final String STAGED = "incoming-snapshot";

    @RepeatedTest(SEEDS)
    void aScrappedPeerDepotIsForgottenAlthoughTheDepotKeepsRestarting() {
        Machine depot = fleet.addDepot("depot-1");
        Machine peerDepot = fleet.addDepot("depot-2", "depot-1");
        restartUntilForgotten(depot, peerDepot);
        assertEquals(OFFLINE, depot.state());

        fleet.retire("depot-2", depot);
        finish();
    }

    /** A depot that lists only a scrapped peer is rightly offline, until its operator retires that peer. */
    @RepeatedTest(SEEDS)
    void aScrappedPeerDepotThatIsStillListedIsForgottenToo() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        restartUntilForgotten(depot, depots.getLast());
        Machine train = fleet.at("train-1");
        fleet.runFor(ofSeconds(60));

        for (Machine machine : List.of(depot, train)) {
            assertEquals(fleet.clients().saved(), machine.shown(), fleet::toString);
            assertEquals(0, machine.status().unsentWrites(), fleet::toString);
        }
        assertEquals(OFFLINE, depot.state());
        assertEquals(OFFLINE, train.state(), "it has back all that its damaged log held");
        assertTrue(train.status().depotCutOff(), fleet::toString);

        fleet.retire("depot-2", depot);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainsOnlyCopiesAreTakenWithinHalfAMinuteThoughAPeerDepotIsAbsent() {
        Machine train = strandOnlyCopies();

        fleet.runFor(ofSeconds(30));

        assertTrue(fleet.at("depot-2").held().containsAll(train.held()), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void evenIfNoLinkOfThatTrainLastsSoLong() {
        Machine train = strandOnlyCopies();

        for (int link = 0; link < 5; link++) {
            fleet.runFor(ofSeconds(10));
            List.copyOf(train.sockets()).forEach(Socket::reset);
        }

        assertTrue(fleet.at("depot-2").held().containsAll(train.held()), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void orEvenFiveSeconds() {
        Machine train = strandOnlyCopies();

        for (int link = 0; link < 12; link++) {
            fleet.runFor(ofSeconds(4));
            List.copyOf(train.sockets()).forEach(Socket::reset);
        }

        assertTrue(fleet.at("depot-2").held().containsAll(train.held()), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void evenWhileALinkedPeerDepotSendsALongBacklog() {
        Machine train = strandOnlyCopies(this::startSlowBacklog);
        WriteSet onlyCopies = train.held();

        fleet.runFor(ofSeconds(32));

        assertTrue(fleet.at("depot-2").held().containsAll(onlyCopies), fleet::toString);
        assertFalse(fleet.at("depot-2").held().containsAll(fleet.at("depot-3").held()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void orASnapshotWhichThenGoesOnFromWhereItWas() {
        Machine train = strandBehindASlowSnapshot();
        Machine depot = fleet.at("depot-2");
        WriteSet onlyCopies = train.held();
        fleet.runFor(ofSeconds(20));
        long stagedBytes = depot.disk().readAll(STAGED).length;

        fleet.runFor(ofSeconds(12));

        assertTrue(depot.held().containsAll(onlyCopies), fleet::toString);
        assertFalse(depot.held().containsAll(fleet.at("depot-3").held()));
        assertTrue(depot.disk().readAll(STAGED).length >= stagedBytes);
        finish();
    }

    /** With the usual tuning that link counts as fast. */
    @RepeatedTest(SEEDS)
    void orALongSnapshotOverAFastLinkIfTheTrainHasFarLessToSend() {
        Machine train = strandOnlyCopies(this::startSlowSnapshot);
        WriteSet onlyCopies = train.held();

        fleet.runFor(ofSeconds(32));

        assertTrue(fleet.at("depot-2").held().containsAll(onlyCopies), fleet::toString);
        assertFalse(fleet.at("depot-2").held().containsAll(fleet.at("depot-3").held()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void orAsMuchOverAFasterOne() {
        Machine train = strandWithNearlyAsMuchAsThePeerDepot();

        fleet.runFor(ofSeconds(40));

        assertTrue(fleet.at("depot-2").held().containsAll(train.held()), fleet::toString);
        finish();
    }

    private Machine strandWithNearlyAsMuchAsThePeerDepot() {
        return strandOnlyCopies(() -> {
            startSlowSnapshot();
            IntStream.range(0, 30).forEach(_ -> save(fleet.at("train-1"), 100));
        });
    }

    @RepeatedTest(SEEDS)
    void aPeerDepotsSnapshotEndsThoughATrainKeepsLeavingInTheMiddleOfItsOnlyCopies() {
        Machine train = strandBehindASlowSnapshot();
        Machine depot = fleet.at("depot-2");
        WriteSet backlog = fleet.at("depot-3").held();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        fleet.network().flap(depot, train, ofSeconds(4), ofSeconds(35));

        fleet.runUntil(() -> depot.held().containsAll(backlog));

        assertEquals(1, depot.status().received().snapshots());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSecondTrainsOnlyCopiesDoNotWaitForASlowTrains() {
        Machine second = bringASecondTrainAmidALongUpload();

        fleet.runFor(ofSeconds(32));

        assertTrue(fleet.at("depot-2").held().containsAll(second.held()), fleet::toString);
        assertFalse(fleet.at("depot-2").held().containsAll(fleet.at("depot-3").held()));
        finish();
    }

    private Machine bringASecondTrainAmidALongUpload() {
        fleet.tune(new SyncTuning(10, 2_000, 500, 0, 8, 2, 45_000, 0));
        Runnable[] arrive = new Runnable[1];
        strandOnlyCopies(List.of("train-1", "train-2"), () -> {
            arrive[0] = fleet.network().isolate(fleet.at("train-2"));
            startSlowSnapshot();
            IntStream.range(0, 200).forEach(_ -> save(fleet.at("train-1"), 10));
            save(fleet.at("train-2"), 10);
            fleet.network().setRoute(fleet.at("depot-2"), fleet.at("train-1"), NetworkRoute.slow(1));
        });
        fleet.runFor(ofSeconds(5));
        arrive[0].run();
        return fleet.at("train-2");
    }

    /** A snapshot from it would cost every replica one. */
    @RepeatedTest(SEEDS)
    void aTrainThatIsAheadOfADepotWithALongBacklogTakesItsWritesToAnother() {
        fleet.limitLogs(new LogLimits(Duration.ofHours(6).toMillis(), 1 << 30, 2_000));
        Machine behind = fleet.addDepot("depot-2", "depot-3");
        Machine ahead = fleet.addDepot("depot-3", "depot-2");
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        Machine train = fleet.addTrain("train-1", "depot-2", "depot-3");
        fleet.converge();
        Runnable arrive = fleet.network().separate(train, behind);
        Runnable repair = fleet.network().separate(behind, ahead);
        IntStream.range(0, 400).forEach(_ -> save(ahead, 10));
        fleet.runFor(BEYOND_RETENTION);
        Runnable exit = fleet.network().separate(train, ahead);
        fleet.runFor(ofSeconds(12));
        save(train, 5);
        fleet.network().setRoute(behind, ahead, NetworkRoute.slow(1));
        repair.run();
        arrive.run();
        fleet.runUntil(() -> "depot-2".equals(train.status().source()));
        exit.run();

        fleet.runFor(ofSeconds(30));

        assertTrue(ahead.held().containsAll(train.held()), fleet::toString);
        finish();
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aHubThatHasLostAllItsPeerDepotsTellsItsTrainsThatItIsCutOff() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().separate(hub, spoke);
        save(spoke, 100);
        fleet.runFor(ofSeconds(20));

        assertTrue(train.status().depotCutOff(), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aHubStillSaysThatItIsCutOffAfterItsRetention() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        fleet.network().separate(hub, spoke);
        save(spoke, 100);
        fleet.runFor(BEYOND_RETENTION);

        assertTrue(train.status().depotCutOff(), fleet::toString);
        finish();
    }

    /** A thief may have sent the pieces before, with other definitions. */
    @RepeatedTest(SEEDS)
    void aDepotHasEachPieceOfASnapshotDefineItsOwnClocks() {
        Machine train = sendSomeOfASnapshot();
        List<ClockMap> saidToBeKnown = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (to.equals(train) && message instanceof Message.ResumeHints hints) {
                saidToBeKnown.add(hints.knownClocks());
            }
        });

        List.copyOf(train.sockets()).forEach(Socket::reset);
        fleet.runUntil(() -> !saidToBeKnown.isEmpty());

        assertEquals(List.of(ClockMap.EMPTY), saidToBeKnown);
    }

    private Machine sendSomeOfASnapshot() {
        Machine depot = fleet.addDepot("depot-2");
        Machine train = fleet.addTrain("train-1", "depot-2");
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        depot.restore(DiskImage.blank());
        depot.start();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        runUntilReceived(depot, 3, Message.Chunk.class::isInstance);
        return train;
    }

    /** The train has had a snapshot at a depot that was cut off and is now lost, and has just reached depot-2. */
    private Machine strandOnlyCopies() {
        return strandOnlyCopies(() -> {});
    }

    private void startSlowBacklog() {
        Machine peerDepot = fleet.at("depot-3");
        Runnable repair = fleet.network().separate(fleet.at("depot-2"), peerDepot);
        fleet.runFor(ofSeconds(12));
        IntStream.range(0, 400).forEach(_ -> save(peerDepot, 10));
        fleet.network().setRoute(fleet.at("depot-2"), peerDepot, NetworkRoute.slow(1));
        repair.run();
        runUntilMidDelta(fleet.at("depot-2"));
    }

    /** A source counts as slow if it brings less than one message's worth a second. */
    private Machine strandBehindASlowSnapshot() {
        fleet.tune(new SyncTuning(10, 2_000, 500, 0, 8, 2, 45_000, 0));
        return strandOnlyCopies(this::startSlowSnapshot);
    }

    /** The peer depot's new disk has a short log. */
    private void startSlowSnapshot() {
        Machine depot = fleet.at("depot-2");
        fleet.scrap(fleet.at("depot-3"));
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        Machine peerDepot = fleet.addDepot("depot-3", "depot-2");
        sayNameIsNew(addSettlingDepot("depot-3"));
        fleet.runFor(ofSeconds(10));
        // It waits for the lost depot, which must stay unretired for the sake of depot-2.
        peerDepot.acceptLossWithout("depot-1", "witness");
        fleet.runFor(ofSeconds(10));
        Runnable repair = fleet.network().separate(depot, peerDepot);
        fleet.runFor(ofSeconds(12));
        fleet.clients().use(4_000, 100);
        IntStream.range(0, 400).forEach(_ -> save(peerDepot, 10));
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().setRoute(depot, peerDepot, NetworkRoute.slow(1));
        repair.run();
        runUntilReceived(depot, 5, Message.Chunk.class::isInstance);
    }

    private Machine strandOnlyCopies(Runnable beforeArriving) {
        return strandOnlyCopies(List.of("train-1"), beforeArriving);
    }

    /** Returns the first of these trains. */
    private Machine strandOnlyCopies(List<String> names, Runnable beforeArriving) {
        Machine lost = fleet.addDepot("depot-1", "depot-2");
        Machine witness = fleet.addTrain("witness", "depot-1");
        fleet.limitLogs(new LogLimits(Duration.ofHours(6).toMillis(), 1 << 30, 2_000));
        Machine next = fleet.addDepot("depot-2", "depot-1", "depot-3");
        fleet.addDepot("depot-3", "depot-2");
        List<Machine> trains = names.stream()
                .map(name -> fleet.addTrain(name, "depot-1", "depot-2"))
                .toList();
        Machine train = trains.getFirst();
        fleet.converge();
        List<Runnable> exits = trains.stream().map(fleet.network()::isolate).toList();
        save(lost, 30);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().separate(lost, next);
        List<Runnable> arrivals = trains.stream()
                .map(each -> fleet.network().separate(each, next))
                .toList();
        keepWriting(lost);
        fleet.runFor(BEYOND_RETENTION);
        exits.forEach(Runnable::run);
        keepWriting();
        fleet.runUntil(() -> snapshotsInstalled() == trains.size());
        trains.forEach(this::runUntilCaughtUp);
        fleet.scrap(lost);
        fleet.scrap(witness);
        beforeArriving.run();
        arrivals.forEach(Runnable::run);
        fleet.runUntil(() -> "depot-2".equals(train.status().source()));
        return train;
    }

    private void restartUntilForgotten(Machine depot, Machine peerDepot) {
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(1));
        fleet.scrap(peerDepot);
        fleet.runFor(ofSeconds(11));
        Runnable arrive = fleet.network().isolate(train);
        for (int write = 0; write < 100; write++) {
            save(train, 1);
        }
        train.process().store().flush();
        train.damageLog();
        train.start();
        arrive.run();
        for (int restarts = 0; restarts < 20; restarts++) {
            fleet.runFor(RETENTION.minusSeconds(5));
            depot.kill();
            depot.start();
        }

        assertTrue(depot.held().containsAll(train.held()), fleet::toString);
    }
}
