package tideline.simulator.scripted.counters;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;

class CountersInAnUpgradeTest extends CounterScript {
    @RepeatedTest(SEEDS)
    void anOlderBuildThatJoinsLateIsSentNothingUntilItIsUpgradedAndItsWritesAreTaken() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        update(depot, inc(4));
        fleet.speak(ProtocolVersions.OLDEST);
        Machine late = fleet.addTrain("train-1", "depot-1");
        fleet.runUntil(late::isUp);
        update(late, Field.of("n", "100"));
        fleet.runFor(ofSeconds(20));

        assertEquals(List.of(Field.of("n", "100")), read(late, ID).body());
        assertEquals(List.of(Field.of("n", "104")), read(depot, ID).body());

        late.restartSpeaking(ProtocolVersions.NEWEST);
        finish();
        requireEverywhere("n", "104");
    }

    @RepeatedTest(1)
    @ExpectedToFail(bug = "N997", saying = "probe=[7]")
    void anOlderBuildsFieldIsShownWhateverItsName() {
        fleet.speak(ProtocolVersions.OLDEST);
        Machine depot = addDepotWithWitness();
        fleet.converge();
        Field odd = Field.of("probe\0\0e7\1", "41");
        update(depot, odd);

        depot.restartSpeaking(ProtocolVersions.NEWEST);
        fleet.runFor(ofSeconds(5));

        assertEquals(List.of(odd), read(depot, ID).body());
    }
}
