package tideline.simulator.scripted.counters;

import static java.time.Duration.ofSeconds;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.world.Machine;

class ClashingResetsTest extends CounterScript {
    @RepeatedTest(1)
    @ExpectedToFail(bug = "N864", saying = "but was: <[66, 50]>")
    void eachChoiceHasTheIncrementsThatFollowedTheResets() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        update(depot, Field.of("n", "100"));
        fleet.converge();
        fleet.network().isolate(train);
        update(train, Field.of("n", "50"));
        update(train, inc(-4));
        fleet.runFor(ofSeconds(30));
        update(depot, Field.of("n", "70"));

        finish();

        requireEverywhere("n", "66", "46");
    }
}
