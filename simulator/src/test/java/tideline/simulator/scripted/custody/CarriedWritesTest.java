package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.model.SyncTuning;

/** Carried writes cross links that are distant or that come and go, and a train's own writes do not wait for refused ones. */
class CarriedWritesTest extends BadLinkScript {
    private static final NetworkRoute DISTANT = new NetworkRoute(300, 6_000, 1 << 20);

    private Machine source;

    @RepeatedTest(SEEDS)
    void aDepotThatIsFarBehindSavesAnOwnWriteThatFollowsACarriedOne() {
        fleet.tune(new SyncTuning(10, 1 << 16, 500, 0, 8, 2, 3_600_000, 0));
        leaveADepotFarBehindWhile(() -> saveNoise(source, "carried", 10));

        assertWithin(ofSeconds(20), () -> carrier.status().unsentWrites() == 0);
        assertFalse(depot.held().containsAll(source.held()));
    }

    @RepeatedTest(SEEDS)
    void anOwnWriteOvertakesRefusedParcelsThatWouldFillEveryStay() {
        leaveADepotFarBehindWhile(() -> {
            for (int i = 0; i < 100; i++) {
                saveNoise(source, "carried" + i, 1_000);
            }
        });
        resetEvery(ofSeconds(3), NetworkRoute.slow(8));

        assertWithin(ofSeconds(20), () -> carrier.status().unsentWrites() == 0);
        assertFalse(depot.held().containsAll(source.held()));
    }

    @RepeatedTest(SEEDS)
    void offersGrowOverALongRoundTrip() {
        fleet.issueCertificates();
        Runnable exit = putTwoNeighboursInATunnel();
        for (int i = 0; i < 100; i++) {
            saveNoise(writer, "n" + i, 100);
            runUntilCaughtUp(carrier);
        }
        writer.kill();
        fleet.network().setRoute(carrier, depot, DISTANT);
        exit.run();

        assertCatchesUpWithin(ofSeconds(30), depot);
    }

    @RepeatedTest(SEEDS)
    void staysOfTwoSecondsDeliverARetiredDepotsWrite() {
        Runnable meet = keepATrainFromOneOfThreeDepots();
        fleet.network().separate(source, depot);
        fleet.network().separate(source, fleet.at("depot-2"));
        save(source, 1);
        runUntilCaughtUp(carrier);
        source.kill();
        save(carrier, 1);
        fleet.runFor(ofSeconds(30));
        fleet.retire("depot-3", depot);
        resetEvery(ofSeconds(2), NetworkRoute.FAST);
        meet.run();

        assertCatchesUpWithin(ofSeconds(30), depot);
    }

    @RepeatedTest(SEEDS)
    void parcelsThatOutlastEveryStayReachADepot() {
        carryToADepotInShortStays(4, 30_000);
    }

    @RepeatedTest(SEEDS)
    void smallParcelsReachADepotThoughTheirStreamWouldFillEveryStay() {
        carryToADepotInShortStays(100, 1_000);
    }

    @RepeatedTest(SEEDS)
    void parcelsThatOutlastEveryStayReachANeighbour() {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.issueCertificates();
        putTwoNeighboursInATunnel();
        resetEvery(ofSeconds(3), NetworkRoute.slow(4));
        for (int i = 0; i < 4; i++) {
            saveNoise(writer, "n" + i, 30_000);
        }

        assertCatchesUpWithin(ofSeconds(90), carrier);
    }

    @RepeatedTest(SEEDS)
    void aSnapshotBeginsThoughAParcelAheadOfItOutlastsEveryStay() {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        depot = addDepots(2).getFirst();
        carrier = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(carrier);
        save(depot, 20);
        fleet.runFor(BEYOND_RETENTION);
        fleet.at("depot-2").kill();
        saveNoise(depot, "photo", 30_000);
        resetEvery(ofSeconds(3), NetworkRoute.slow(4));
        exit.run();

        assertCatchesUpWithin(ofSeconds(90), carrier);
        fleet.runFor(ofSeconds(1));
        assertEquals(1, snapshotsInstalled());
    }

    private void carryToADepotInShortStays(int writes, int bytesEach) {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.issueCertificates();
        Runnable exit = putTwoNeighboursInATunnel();
        for (int i = 0; i < writes; i++) {
            saveNoise(writer, "n" + i, bytesEach);
            runUntilCaughtUp(carrier);
        }
        writer.kill();
        save(carrier, 1);
        resetEvery(ofSeconds(3), NetworkRoute.slow(4));
        exit.run();

        assertCatchesUpWithin(ofSeconds(90), depot);
    }

    private Runnable keepATrainFromOneOfThreeDepots() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(3);
        depot = depots.getFirst();
        source = depots.getLast();
        carrier = fleet.addTrain("train-1", "depot-3", "depot-1");
        fleet.converge();
        return fleet.network().separate(carrier, depot);
    }

    /** The train gets the writes that its depot then makes alone, adds one, and reaches only the depot that is behind. */
    private void leaveADepotFarBehindWhile(Runnable writeAlone) {
        Runnable meet = keepATrainFromOneOfThreeDepots();
        depot.kill();
        for (int i = 0; i < 200; i++) {
            saveNoise(source, "n" + i, 1_000);
        }
        fleet.runFor(ofSeconds(10));
        fleet.at("depot-2").kill();
        writeAlone.run();
        runUntilCaughtUp(carrier);
        fleet.network().separate(carrier, source);
        saveNoise(carrier, "own", 10);
        fleet.network().setRoute(depot, source, NetworkRoute.slow(1));
        depot.start();
        fleet.runFor(ofSeconds(15));
        meet.run();
    }

    private void resetEvery(Duration stay, NetworkRoute route) {
        fleet.machines().forEach(peer -> fleet.network().setRoute(carrier, peer, route));
        List.copyOf(carrier.sockets()).forEach(Socket::reset);
        fleet.timeline().after(stay.toMillis(), () -> resetEvery(stay, route));
    }
}
