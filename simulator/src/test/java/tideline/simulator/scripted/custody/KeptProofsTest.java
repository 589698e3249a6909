package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Socket;

/** Under TLS, a train can still prove the writes in its log once their signed parcels are settled and gone. */
class KeptProofsTest extends BadLinkScript {
    private Machine rear;

    @RepeatedTest(SEEDS)
    void aShortStayAtADepotLeavesATrainAbleToServeItsNeighbours() {
        Runnable couple = formAChain("depot-1");
        Runnable writersExit = fleet.cutOffFromDepots(List.of(writer));
        Runnable carriersExit = fleet.cutOffFromDepots(List.of(carrier));
        fleet.runFor(ofSeconds(11));
        writeUnderClocks(2, writer, carrier);
        fleet.network().separate(writer, carrier);
        writersExit.run();
        runUntilCaughtUp(depot);
        fleet.runFor(ofSeconds(3));
        carriersExit.run();
        fleet.runUntil(() -> carrier.status().outbox().unsettledWrites() == 0);
        fleet.cutOffFromDepots(List.of(carrier));
        save(carrier, 1);
        couple.run();

        assertCatchesUpWithin(ofSeconds(40), rear);
    }

    @RepeatedTest(SEEDS)
    void aNeighbourThatListsNoDepotCanProveWritesThatAPassingTrainDelivered() {
        Runnable couple = formAChain();
        fleet.neighbours(List.of("train-1", "train-4"));
        Machine passing = fleet.addTrain("train-4", "depot-1");
        fleet.runFor(ofSeconds(20));
        Runnable writersExit = fleet.cutOffFromDepots(List.of(writer));
        Runnable passingExit = fleet.cutOffFromDepots(List.of(passing));
        fleet.runFor(ofSeconds(11));
        writeUnderClocks(2, writer, carrier);
        runUntilCaughtUp(passing);
        fleet.network().separate(writer, passing);
        passingExit.run();
        runUntilCaughtUp(depot);
        fleet.runFor(ofSeconds(400));
        runUntilOutboxIsEmpty(depot);
        writersExit.run();
        fleet.runUntil(() -> carrier.status().outbox().unsettledWrites() == 0);
        save(depot, 1);
        couple.run();

        assertCatchesUpWithin(ofSeconds(60), rear);
    }

    @RepeatedTest(SEEDS)
    void shortStaysAreEnoughToHaveLostMapsSignedAgain() {
        Runnable couple = formAChain("depot-1");
        writeUnderClocks(3, writer, carrier);
        fleet.runFor(ofSeconds(400));
        writer.kill();
        carrier.loseSignedMaps();
        carrier.start();
        for (int stay = 0; stay < 5; stay++) {
            fleet.runFor(ofSeconds(6));
            List.copyOf(carrier.sockets()).forEach(Socket::reset);
        }
        fleet.cutOffFromDepots(List.of(carrier));
        couple.run();

        assertCatchesUpWithin(ofSeconds(40), rear);
    }

    /**
     * Returns what couples the rear train to the carrier, which is all that it can reach.
     *
     * @param depots those that these two list
     */
    private Runnable formAChain(String... depots) {
        fleet.issueCertificates();
        depot = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2", "train-3"));
        writer = fleet.addTrain("train-1", "depot-1");
        carrier = fleet.addTrain("train-2", depots);
        rear = fleet.addTrain("train-3", depots);
        fleet.runFor(ofSeconds(40));
        fleet.network().separate(rear, writer);
        fleet.network().separate(rear, depot);
        Runnable couple = fleet.network().separate(rear, carrier);
        fleet.runFor(ofSeconds(11));
        return couple;
    }

    private void writeUnderClocks(int clocks, Machine author, Machine reader) {
        for (int run = 0; run < clocks; run++) {
            author.restartWith(author.settings());
            save(author, 1);
            runUntilCaughtUp(reader);
        }
    }
}
