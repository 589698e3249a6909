package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

class LoneSurvivorTest extends Yard {
    @RepeatedTest(SEEDS)
    void aHubWhoseOnlyPeerDepotWasRetiredIsNotCutOff() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.scrap(spoke);
        fleet.runFor(ofSeconds(20));
        fleet.retire("depot-2", hub);

        fleet.runFor(BEYOND_RETENTION.multipliedBy(5));

        assertFalse(train.status().depotCutOff(), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void doubtSurvivesACrashSoonAfterIt() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        DiskImage backup = depot.backUp();
        save(train, 100);
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        depot.restore(backup);
        depot.start();
        fleet.runUntil(() -> train.status().unsentWrites() == 100);
        fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(2));
        train.cutPower();
        train.start();
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));

        assertEquals(100, train.status().log().writes(), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainInDoubtWhoseLogIsDamagedStillConverges() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine train = trains.getFirst();
        DiskImage backup = depot.backUp();
        save(train, 100);
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        depot.restore(backup);
        depot.start();
        fleet.runUntil(() -> train.status().unsentWrites() == 100);
        fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(6));
        train.process().store().flush();
        train.damageLog();
        train.start();
        fleet.runFor(BEYOND_RETENTION.multipliedBy(2));

        assertEquals(100, train.status().unsentWrites(), fleet::toString);
        finish();
    }
}
