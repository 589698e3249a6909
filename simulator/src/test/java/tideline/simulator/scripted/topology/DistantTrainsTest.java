package tideline.simulator.scripted.topology;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.scripted.Storm;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

/** A long round trip makes every confirmation late, although the train keeps up and the depot's link is idle. */
class DistantTrainsTest extends Script {
    @RepeatedTest(SEEDS)
    void trainsWithLongRoundTripsDoNotStopAnotherFromBeingCompacted() {
        var storm = new Storm(fleet, Storm.TUNING);
        Machine depot = fleet.at("depot-1");
        List<Machine> distant = storm.addTrains(4, "depot-1");
        storm.addTrains(2, "depot-1");
        List<Machine> returning = storm.addTrains(1, "depot-1");
        fleet.converge();
        storm.leave(returning);
        storm.miss(20);
        distant.forEach(train -> fleet.network().setRoute(depot, train, new NetworkRoute(700, 75, 25_000)));
        fleet.network().setRoute(depot, returning.getFirst(), new NetworkRoute(10, 5, 1_200));
        storm.miss(1);

        storm.bringBack(returning, 0);
        storm.awaitAllCurrent();

        assertEquals(1, returning.getFirst().status().received().compacted());
    }
}
