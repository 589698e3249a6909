package tideline.lab.sim;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** Eight trains return together to a depot with one slot, which is there to spare the depot and not their links. */
class AdmissionTest extends Script {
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

    /** Each would be done in less than a turn, so they used to be served one by one, by a depot that stood idle. */
    @RepeatedTest(1)
    void trainsOnSlowLinksAreServedTogether() {
        trains.forEach(train -> fleet.network().setRoute(depot, train, Route.slow(1)));
        trains.forEach(Machine::start);

        WriteSet saved = fleet.clients().saved();
        fleet.runUntil(() -> trains.stream().anyMatch(train -> train.shown().containsAll(saved)));

        assertEquals(trains.size(), served.size());
        finish();
    }

    @RepeatedTest(1)
    void aDepotThatIsItselfSlowServesOneAtATime() {
        // Each message fills the socket, but only for a moment.
        trains.forEach(train -> fleet.network().setRoute(depot, train, new Route(25, 1_000, 64)));
        depot.slowDown(Lane.BULK, 3_000);
        trains.forEach(Machine::start);

        fleet.runFor(ofSeconds(8));

        assertEquals(1, served.size());
        finish();
    }
}
