package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.SyncTuning;

/** The writes are too few to count as a backlog, and take minutes all the same. */
class LargeWritesInAYardTest extends Yard {
    @RepeatedTest(SEEDS)
    void aFollowerTriesItsOwnLink() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(10_000, 500, 500, 0, 8, 2, 45_000, 0));
        fleet.clients().use(100_000, 400);
        Machine depot = addDepots(2).getFirst();
        List<Machine> trains = addYard(2, "depot-1");
        List<Runnable> meetings = trains.stream()
                .map(train -> fleet.network().separate(train, depot))
                .toList();
        fleet.runFor(ofSeconds(12));
        for (int i = 0; i < 500; i++) {
            save(depot, 2);
        }
        WriteSet saved = fleet.clients().saved();
        fleet.network().setRoute(depot, trains.getFirst(), NetworkRoute.slow(1));
        meetings.getFirst().run();
        fleet.runFor(ofSeconds(10));

        meetings.getLast().run();

        assertTrue(
                fleet.timeline().runUntil(() -> trains.getLast().shown().containsAll(saved), 45_000), fleet::toString);
        finish();
    }
}
