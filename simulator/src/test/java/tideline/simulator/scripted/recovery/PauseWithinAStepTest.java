package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

class PauseWithinAStepTest extends Script {
    @RepeatedTest(SEEDS)
    void aReplicaSurvivesAPauseBetweenAnyTwoReadingsOfItsClock() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();

        for (Machine paused : List.of(train, depot)) {
            save(paused, 3);
            paused.process().loop().stallAtEachReading(1_500);
            fleet.runFor(ofSeconds(2));
            paused.process().loop().stallAtEachReading(0);
        }

        finish();
    }
}
