package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

/** A depot that has lost only a train's own settled writes gets them back unaided, in a fleet that demands signatures. */
class OwnWritesProofTest extends Script {
    private Machine depot;
    private Machine train;

    @RepeatedTest(SEEDS)
    void aTrainThatLeftAsItsWritesSettledGivesThemBackAfterItsLogWasCut() {
        settleTheTrainsWrites();
        fleet.network().isolate(train);
        fleet.runFor(BEYOND_RETENTION);

        refillTheDepot();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatStayedEmptiesItsOutboxAndStillGivesItsWritesBack() {
        settleTheTrainsWrites();
        fleet.runFor(BEYOND_RETENTION);
        assertEquals(0, train.status().outbox().outboxBytes());

        refillTheDepot();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatLeftAsItsWritesSettledGivesThemBackThoughItsLogHasOutgrownItsLimit() {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 3_000, 500));
        settleTheTrainsWrites();
        fleet.network().isolate(train);
        keepWriting(train);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        refillTheDepot();
    }

    @RepeatedTest(SEEDS)
    void aNeighbourGivesBackSettledWritesThatCameWithoutASignedMap() {
        fleet.neighbours(List.of("train-1", "train-2"));
        fleet.issueCertificates();
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 3_000, 500));
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.limitLogs(new LogLimits(600_000, 1 << 30, 500));
        train = fleet.addTrain("train-1", "depot-1");
        fleet.neighbours(List.of());
        depot = fleet.addDepot("depot-1");
        addSettlingDepot("depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(12));
        Runnable meet = fleet.network().isolate(neighbour);
        save(train, 5);
        fleet.runFor(ofSeconds(330));
        assertEquals(0, train.status().outbox().outboxBytes());
        fleet.cutOffFromDepots(List.of(train, neighbour));
        train.loseSignedMaps();
        train.start();
        meet.run();
        runUntilCaughtUp(neighbour);
        train.restore(DiskImage.blank());
        fleet.runFor(BEYOND_RETENTION);

        refillTheDepot();
    }

    private void settleTheTrainsWrites() {
        fleet.issueCertificates();
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        Machine second = addSettlingDepot("depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(12));
        // The depot's routine signed map is then made before they settle.
        Runnable back = fleet.network().isolate(second);
        save(train, 5);
        fleet.runFor(ofSeconds(3));
        back.run();
        fleet.runUntil(() -> train.status().outbox().unsettledWrites() == 0);
    }

    private void refillTheDepot() {
        depot.restore(DiskImage.blank());
        fleet.at("settling-depot").restore(DiskImage.blank());

        fleet.endFaults();

        fleet.runFor(ofSeconds(60));
        assertTrue(depot.shown().containsAll(fleet.clients().saved()), fleet::toString);
        finish();
    }
}
