package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import tideline.simulator.world.Machine;

/** Seven depots that count as a large fleet. Their tree has depot-1 at its root, and depots 4 to 7 as its leaves. */
abstract class LargeFleetScript extends StateScript {
    List<Machine> depots;

    @BeforeEach
    void addFleet() {
        fleet.tune(TUNING.withLargeFleetFrom(7));
        depots = addDepots(7);
        fleet.converge();
        fleet.runFor(ofSeconds(5));
    }

    Machine depot(int number) {
        return depots.get(number - 1);
    }

    List<Machine> depotsBut(Machine... excepted) {
        return depots.stream().filter(each -> !List.of(excepted).contains(each)).toList();
    }
}
