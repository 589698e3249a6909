package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

class ManyClocksTest extends Script {
    @RepeatedTest(SEEDS)
    void offersDoNotShrinkToOneParcelWhenTheirListOfClocksAloneMakesThemSlow() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addScopedTrain("train-1", RangeSet.parse(List.of("defects")), "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        for (int start = 0; start < 150; start++) {
            train.kill();
            train.start();
            save(train, 1);
        }
        fleet.network().setRoute(train, depot, new NetworkRoute(250, 20, 65_536));
        exit.run();
        fleet.runFor(ofSeconds(60));
        assertTrue(depot.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }
}
