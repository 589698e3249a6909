package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

class WideningTest extends Script {
    @RepeatedTest(SEEDS)
    void aTrainGetsItsNewRangesFromADepotThatIsCutOff() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train-1", Scope.parse(List.of("notes/0")), "depot-1");
        fleet.converge();
        save(depots.getFirst(), Op.PUT, Merge.KEEP, "0.1", Field.of("status", "1"));
        save(depots.getFirst(), Op.PUT, Merge.KEEP, "1.1", Field.of("status", "1"));
        fleet.converge();
        depots.getLast().kill();
        fleet.runFor(ofSeconds(15));

        train.restartWith(Scope.parse(List.of("notes/0..1")));

        assertTrue(
                fleet.timeline().runUntil(() -> train.isUp() && read(train, "1.1") != null, 30_000), fleet::toString);
        assertNotNull(read(train, "0.1"));
        finish();
    }
}
