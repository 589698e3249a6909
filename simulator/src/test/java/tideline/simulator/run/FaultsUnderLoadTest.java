package tideline.simulator.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** The planted bug {@code start-drops-parked-writes} must make this fail, although disks are wiped in the same run. */
class FaultsUnderLoadTest extends Script {
    @RepeatedTest(SEEDS)
    void parkedWritesOutliveARestartInARunThatWipesDisks() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 2);
        fleet.runFor(BEYOND_RETENTION);
        fleet.network().isolate(train);
        train.loseStore();
        train.start();
        save(train, 3);
        assertEquals(1, fleet.milestones().of(Milestone.BLIND_WRITE));
        train.restartWith(train.settings());

        var nemesis = new Nemesis(fleet, List.of(Fault.WIPE_DISK), null);
        nemesis.strikeAtRandom(10_000);
        new FaultsUnderLoad(fleet).run(nemesis);

        assertTrue(nemesis.hasReplacedDisks());
    }
}
