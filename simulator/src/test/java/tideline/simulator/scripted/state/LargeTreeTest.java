package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.bytes.ByteWriter;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.wire.HealthMessage.HealthChanges;
import tideline.sync.wire.Message;

class LargeTreeTest extends LargeFleetScript {
    @RepeatedTest(SEEDS)
    void aDepotThatLeavesMovesOnlyItsOwnChildren() {
        depot(2).kill();
        fleet.runFor(ofSeconds(15));

        assertEquals(List.of("depot-1", "depot-6", "depot-7"), streamsOf(depot(3)));
        assertEquals(List.of("depot-1", "depot-5"), streamsOf(depot(4)));
    }

    /** It has no parent, and since nobody else writes, it never misses a write and grafts no link itself. */
    @RepeatedTest(SEEDS)
    void aSlowDepotThatSortsFirstIsGraftedOnAsALeaf() {
        Machine slow = depot(1);
        depotsBut(slow).forEach(other -> fleet.network().setRoute(slow, other, new NetworkRoute(400, 10_000, 65_536)));
        fleet.runFor(ofSeconds(10));
        assertEquals(List.of(), streamsOf(slow));

        save(slow, 1);
        fleet.runFor(ofSeconds(9));

        assertTrue(depot(7).shown().containsAll(slow.held()));
        assertEquals(List.of("depot-2"), streamsOf(slow));
    }

    /** A receiver that must wait its turn for a backlog sends no cancel. Here every cancel names another stream. */
    @RepeatedTest(SEEDS)
    void aStreamThatEndedWithoutAWordMakesNobodySlowForEver() {
        fleet.network()
                .rewrite((_, message, frame) -> message instanceof Message.Cancel
                        ? new ByteWriter().raw(frame, 0, 1).varLong(999).toBytes()
                        : frame);
        keepWriting(depot(4));
        keepInTunnel(ofSeconds(6), depot(2));

        fleet.runFor(ofSeconds(70));

        depots.forEach(depot -> assertEquals(List.of(), depot.status().stragglers()));
    }

    @RepeatedTest(SEEDS)
    void aChangeOfHealthTravelsOnlyAlongTheTree() {
        List<Machine> told = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof HealthChanges) {
                told.add(to);
            }
        });
        var health = new ReplicaHealth(null, 5, 100, false, false, null, ReplicaHealth.EVERY_RECORD);

        depot(7).replica().noteHealth(health);
        fleet.runFor(ofSeconds(10));

        depots.forEach(
                depot -> assertEquals(health, depot.replica().fleetHealth().get("depot-7")));
        assertTrue(told.size() <= 2 * (depots.size() - 1), told::toString);
    }

    private static List<String> streamsOf(Machine depot) {
        return depot.status().links().stream()
                .filter(ReplicaStatus.Link::streaming)
                .map(ReplicaStatus.Link::peer)
                .sorted()
                .toList();
    }
}
