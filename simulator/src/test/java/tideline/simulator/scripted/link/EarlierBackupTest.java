package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.host.FeatureLevel;

/** A backup that an earlier build made has no feature level. */
class EarlierBackupTest extends Script {
    @RepeatedTest(1)
    void anOnlyDepotKeepsItsFeatureLevelWhileTheTrainThatKnowsItIsAway() {
        fleet.issueCertificates();
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine away = fleet.addTrain("train-2", "depot-1");
        fleet.runFor(ofSeconds(40));
        save(away, 3);
        fleet.converge();
        assertEquals(FeatureLevel.HIGHEST, depot.status().featureLevel());
        away.kill();

        restoreWithoutLevel(depot);
        restoreWithoutLevel(train);
        fleet.runFor(ofSeconds(60));

        assertEquals(FeatureLevel.HIGHEST, depot.status().featureLevel(), "the feature level has fallen");
    }

    private static void restoreWithoutLevel(Machine machine) {
        DiskImage backup = DiskImage.restoredFromBackupOf(machine);
        backup.disk().delete("restored-level");
        backup.disk().syncFolder();
        machine.restore(backup);
        machine.start();
    }
}
