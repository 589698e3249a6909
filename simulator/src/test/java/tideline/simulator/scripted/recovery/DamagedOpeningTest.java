package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** A clock is declared in the block of its first write, and a store that names an unknown clock is set aside. */
class DamagedOpeningTest extends Script {
    @RepeatedTest(SEEDS)
    void flushedWritesSurviveDamageToTheBlockThatOpenedTheirClock() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        save(train, 100);
        fleet.runFor(ofSeconds(2));
        train.process().store().flush();
        train.damageLog();
        train.start();

        finish();
    }
}
