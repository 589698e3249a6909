package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** Eight trains return together. How many are served at once depends on whether their links or the depot are slow. */
class SlowDepotTest extends Script {
    private final Set<Machine> served = new HashSet<>();
    private Machine depot;
    private List<Machine> trains;

    @BeforeEach
    void leaveEachTrainABacklog() {
        depot = addDepotWithWitness();
        trains = IntStream.rangeClosed(1, 8)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toList();
        fleet.converge();
        trains.forEach(Machine::kill);
        for (int batch = 0; batch < 30; batch++) {
            save(depot, 5);
        }
        fleet.runFor(ofSeconds(1));
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof Message.Writes writes && !writes.blocks().isEmpty()) {
                served.add(to);
            }
        });
    }

    @RepeatedTest(1)
    void trainsOnSlowLinksAreServedTogether() {
        trains.forEach(train -> fleet.network().setRoute(depot, train, NetworkRoute.slow(1)));
        trains.forEach(Machine::start);

        WriteSet saved = fleet.clients().saved();
        fleet.runUntil(() -> trains.stream().anyMatch(train -> train.shown().containsAll(saved)));

        assertEquals(trains.size(), served.size());
        finish();
    }

    @RepeatedTest(1)
    void aDepotThatIsItselfSlowServesOneAtATime() {
        // Each message fills the socket, but only for a moment.
        trains.forEach(train -> fleet.network().setRoute(depot, train, new NetworkRoute(25, 1_000, 64)));
        depot.slowDown(Lane.BULK, 2_000, 3_000);
        trains.forEach(Machine::start);

        fleet.runFor(ofSeconds(8));

        assertEquals(1, served.size());
        finish();
    }
}
