package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.wire.ParcelMessage;

class OwnWritesInParcelsTest extends Script {
    /** The depot logs them after it has sent its map, and no stream takes them back to it. */
    @RepeatedTest(SEEDS)
    void ownWritesThatADepotGivesBackInParcelsDoNotCountAsUnsent() {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 3_000, 500));
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        fleet.addTrain("witness", "depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine carrier = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        DiskImage old = train.backUp();
        fleet.network().separate(depot, depots.getLast());
        Runnable trainReturns = fleet.cutOffFromDepots(List.of(train));
        Runnable carrierReturns = fleet.cutOffFromDepots(List.of(carrier));
        save(train, 3);
        runUntilCaughtUp(carrier);
        train.restore(old);
        carrier.kill();
        fleet.network().separate(train, carrier);
        keepWriting(depot);
        fleet.runFor(ofSeconds(25));
        keepWriting();

        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        trainReturns.run();
        train.start();
        runUntilReceived(train, 2, ParcelMessage.Offer.class::isInstance);
        carrierReturns.run();
        carrier.start();
        runUntilCaughtUp(depot);
        for (int write = 0; write < 40; write++) {
            save(depot, 1);
        }
        runUntilCaughtUp(train);
        fleet.runFor(ofSeconds(10));
        assertEquals(0, train.status().unsentWrites());
        finish();
    }
}
