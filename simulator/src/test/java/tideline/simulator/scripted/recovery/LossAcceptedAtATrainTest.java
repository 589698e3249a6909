package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.model.Wait;

/**
 * Under TLS, a depot's write is lost for good. A scrapped train's signed write followed it, and a carrier has that parked.
 * An operator accepts the loss at the carrier, and then tells the depot to trust the train that its status names.
 */
class LossAcceptedAtATrainTest extends Script {
    private static final Field LIMIT = Field.of("limit", "40");

    private Machine depot;
    private Machine carrier;
    private Machine writer;
    private DiskImage old;

    @BeforeEach
    void loseADepotsWrite() {
        fleet.issueCertificates();
        depot = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        carrier = fleet.addTrain("train-1", "depot-1");
        writer = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        old = depot.backUp();
        save(depot, 1);
        finish();
        fleet.runFor(BEYOND_RETENTION);
        depot.restore(old);
        save(writer, Op.PUT, Merge.KEEP, "parked", LIMIT);
        runUntilCaughtUp(carrier);
        carrier.damageLog(log ->
                log.list().stream().filter(name -> name.matches("[0-9].*")).forEach(log::delete));
        carrier.loseStore();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatNeverSawTheParcelTakesTheFreedWrite() {
        fleet.scrap(writer);
        freeAtTheCarrierAfter(() -> depot.restore(old));

        assertShownWithinAMinute();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatHasParkedItTakesItAfterTheCarriersLogHasMovedOn() {
        fleet.scrap(writer);
        parkAt(depot);
        freeAtTheCarrierAfter(() -> fleet.network().isolate(carrier));
        keepWriting(carrier);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();

        assertShownWithinAMinute();
    }

    @RepeatedTest(SEEDS)
    void aNeighbourThatHasParkedItPassesTheFreedParcelOn() {
        fleet.scrap(writer);
        Machine neighbour = fleet.addTrain("train-3", "depot-1");
        parkAt(depot);
        parkAt(neighbour);
        freeAtTheCarrierAfter(() -> fleet.network().separate(carrier, depot));
        trustTheTrainThatTheDepotNames();

        assertNotNull(read(depot, "parked"));
    }

    private void parkAt(Machine machine) {
        fleet.endFaults();
        fleet.runUntil(() -> machine.status().outbox().parkedWrites() == 1);
    }

    /** The depot must first be heard, and retire the writer. */
    private void freeAtTheCarrierAfter(Runnable fault) {
        fleet.endFaults();
        fleet.runFor(ofSeconds(30));
        carrier.acceptLoss();
        fleet.runUntil(() -> carrier.replica().unheardMembers().equals(List.of("train-2")));
        fleet.retire("train-2", depot);
        fleet.runUntil(() -> carrier.replica().unheardMembers().isEmpty());
        fault.run();
        fleet.runUntil(() -> read(carrier, "parked") != null);
        save(carrier, Op.PUT, Merge.KEEP, "later", LIMIT);
    }

    private void trustTheTrainThatTheDepotNames() {
        fleet.runFor(ofSeconds(30));
        assertNull(read(depot, "parked"));
        Wait wait = depot.status().waitingFor().getFirst();
        assertEquals(Wait.forSignaturesFrom(wait.peer()), wait);
        depot.loop().run(() -> depot.replica().waiveSignatures(wait.peer()).orElseThrow());
        fleet.runFor(ofSeconds(30));
    }

    private void assertShownWithinAMinute() {
        fleet.endFaults();
        trustTheTrainThatTheDepotNames();

        assertEquals(carrier.shown(), depot.shown(), fleet::toString);
        assertNotNull(read(depot, "parked"));
    }
}
