package tideline.simulator.run;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaStatus;

/** The figures that operators watch during a catch-up. */
class ProgressTest {
    @Test
    void aTrainDoesNotCountItsDownloadAsWritesToSend() {
        Fleet fleet = new Fleet(1);
        Machine depot = fleet.addDepot("depot");
        Machine train = fleet.addTrain("train", "depot");
        fleet.converge();
        Runnable emerge = fleet.network().isolate(train);
        fleet.runFor(Duration.ofSeconds(15));
        for (int batch = 0; batch < 200; batch++) {
            fleet.clients().write(depot, 50);
            fleet.runFor(Duration.ofMillis(100));
        }
        fleet.network().setRoute(depot, train, NetworkRoute.slow(5));
        emerge.run();

        for (int written = 1; train.status().received().writes() < 10_000; written++) {
            fleet.clients().write(train, 1);
            fleet.runFor(Duration.ofMillis(500));
            ReplicaStatus.Link link = train.status().links().getFirst();
            assertTrue(link.outgoing().missingWrites() <= written, link + " after " + written + " writes of its own");
        }
    }
}
