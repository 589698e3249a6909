package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

class BystanderTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aReplacedDepotCostsNoOtherASnapshotForWritesOnTheirWay() {
        List<Machine> depots = addDepots(3);
        fleet.converge();
        keepWriting(depots.get(1), depots.get(2));
        fleet.runFor(BEYOND_RETENTION);
        var distant = new NetworkRoute(900, 10_000, 64 * 1024, 0);
        fleet.network().setRoute(depots.get(1), depots.get(2), distant);
        fleet.network().setRoute(depots.get(2), depots.get(1), distant);
        depots.getFirst().kill();
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-1", depots.get(1));
        long before = snapshotsInstalled();

        wipe(depots.getFirst());
        fleet.runFor(ofSeconds(20));

        assertEquals(before + 1, snapshotsInstalled());
    }
}
