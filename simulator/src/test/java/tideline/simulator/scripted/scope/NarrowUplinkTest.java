package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.SyncTuning;

/** A depot with a stated uplink comes back with unsettled writes, whose parcels each of its scoped trains would have to keep. */
class NarrowUplinkTest extends Script {
    @RepeatedTest(SEEDS)
    void aDepotSettlesItsBacklogBeforeItSendsThatToEveryScopedTrain() {
        fleet.tune(new SyncTuning(10, 500, 500, 20_000, 8, 2, 0, 0));
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        List<Machine> trains = IntStream.rangeClosed(1, 6)
                .mapToObj(i -> fleet.addScopedTrain("train-" + i, RangeSet.parse(List.of("photos")), "depot-1"))
                .toList();
        fleet.converge();
        Runnable back = fleet.network().isolate(depot);
        fleet.runFor(ofSeconds(12));
        for (int batch = 0; batch < 100; batch++) {
            save(depot, 20);
        }
        fleet.runFor(ofSeconds(2));
        List<Runnable> exits = trains.stream().map(fleet.network()::isolate).toList();
        back.run();
        runUntilMidDelta(depots.getLast());

        exits.forEach(Runnable::run);
        finish();

        long backlogBytes = depots.getLast().status().received().bytes();
        long sentBytes = depot.status().sent().bytes();
        assertTrue(sentBytes < 2 * backlogBytes, sentBytes + " bytes for a backlog of " + backlogBytes);
    }
}
