package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

/** The fleet's authority is replaced, which voids the signed maps that trains carry. */
class NewAuthorityTest extends Script {
    private Machine depot;

    @RepeatedTest(SEEDS)
    void aTrainStillRefillsTheOnlyDepot() {
        startFleet();
        Machine train = fleet.addTrain("train-1", "depot-1");
        writeUnderTwoClocks();
        replaceAuthority();
        save(depot, 3);
        fleet.runFor(ofSeconds(15));

        refillTheDepotFrom(train);
    }

    @RepeatedTest(SEEDS)
    void soDoesATrainThatLinksOnlyWithANeighbour() {
        startFleet();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine follower = fleet.addTrain("train-2", "depot-1");
        writeUnderTwoClocks();
        Runnable back = fleet.cutOffFromDepots(List.of(follower));
        replaceAuthority();
        fleet.runFor(ofSeconds(45));
        fleet.scrap(train);
        depot.kill();
        back.run();

        depot.restore(DiskImage.blank());
        depot.start();
        fleet.runFor(ofSeconds(60));

        assertEquals(follower.held(), depot.held());
    }

    @RepeatedTest(SEEDS)
    void soDoesATrainThatHasJustCaughtUpFromAnIdleDepot() {
        startFleet();
        Machine first = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, 3);
        fleet.converge();
        replaceAuthority();
        Machine late = fleet.addTrain("train-2", "depot-1");
        late.replaceAuthority();
        runUntilCaughtUp(late);
        fleet.scrap(first);

        refillTheDepotFrom(late);
    }

    private void startFleet() {
        fleet.issueCertificates();
        depot = fleet.addDepot("depot-1");
    }

    private void writeUnderTwoClocks() {
        fleet.converge();
        save(depot, 3);
        depot.restartWith(depot.settings());
        save(depot, 3);
        fleet.converge();
    }

    private void replaceAuthority() {
        fleet.machines().forEach(Machine::replaceAuthority);
    }

    private void refillTheDepotFrom(Machine train) {
        depot.restore(DiskImage.blank());
        depot.start();
        fleet.runFor(ofSeconds(60));

        assertEquals(train.held(), depot.held());
    }
}
