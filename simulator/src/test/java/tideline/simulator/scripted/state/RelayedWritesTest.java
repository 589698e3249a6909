package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

/** A depot of a large fleet has writes that are in no share which the others hear, and is slow to pass them on. */
class RelayedWritesTest extends StateScript {
    private List<Machine> mesh;
    private Machine gateway;
    private Machine remote;

    @BeforeEach
    void addFleet() {
        fleet.tune(TUNING.withLargeFleetFrom(7));
        mesh = addDepots(18);
        gateway = mesh.get(8);
        remote = fleet.addDepot("remote", gateway.toString());
        fleet.converge();
        fleet.runFor(ofSeconds(5));
    }

    @RepeatedTest(SEEDS)
    void noFarDepotStaysCurrentWithoutThem() {
        keepWriting(mesh.getFirst(), mesh.get(4));
        fleet.runFor(ofSeconds(3));
        // The window is so small that heartbeats wait behind little, and the gateway is never late with them.
        mesh.forEach(other -> fleet.network().setRoute(gateway, other, new NetworkRoute(1, 2, 100)));
        fleet.clients().use(10_000, 100);
        for (int i = 0; i < 20; i++) {
            save(remote, 30);
        }
        WriteSet relayed = remote.held();
        fleet.runUntil(() -> gateway.shown().containsAll(relayed));

        fleet.runFor(ofMillis(6_500));

        assertFalse(mesh.getFirst().shown().containsAll(relayed));
        for (Machine depot : mesh) {
            if (depot.state() == CURRENT && depot.status().stragglers().isEmpty()) {
                assertTrue(depot.shown().containsAll(relayed), depot::toString);
            }
        }
        finish();
    }
}
