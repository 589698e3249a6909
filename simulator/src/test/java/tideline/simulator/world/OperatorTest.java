package tideline.simulator.world;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Wait;

/**
 * Under TLS, a depot's write is lost for good. That depot and a carrier have parked a scrapped neighbour's write that followed
 * the lost one. The neighbour's signature covers what its write needs, so a carrier that frees the write cannot prove it.
 */
class OperatorTest extends Script {
    private Machine depot;
    private Machine carrier;
    private Machine writer;

    @BeforeEach
    void parkANeighboursWriteBehindALostOne() {
        fleet.issueCertificates();
        depot = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        carrier = fleet.addTrain("train-1", "depot-1");
        writer = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        DiskImage old = depot.backUp();
        save(depot, 1);
        finish();
        fleet.runFor(BEYOND_RETENTION);
        depot.restore(old);
        save(writer, Op.PUT, Merge.KEEP, "parked", Field.of("limit", "40"));
        runUntilCaughtUp(carrier);
        fleet.scrap(writer);
        carrier.damageLog(log ->
                log.list().stream().filter(name -> name.matches("[0-9].*")).forEach(log::delete));
        carrier.loseStore();
        fleet.endFaults();
        fleet.runUntil(() -> depot.status().outbox().parkedWrites() == 1);
        fleet.retire("train-2", depot);
    }

    @RepeatedTest(SEEDS)
    void aLossThatIsAcceptedAtATrainReachesItsDepotOnceThatTrustsTheTrain() {
        fleet.runFor(ofSeconds(20));
        carrier.acceptLoss();
        fleet.runFor(ofSeconds(30));
        assertNull(read(depot, "parked"));
        assertEquals(List.of(Wait.forSignaturesFrom("train-1")), depot.status().waitingFor());

        depot.loop().run(() -> depot.replica().waiveSignatures("train-1").orElseThrow());

        fleet.runFor(ofSeconds(30));
        assertNotNull(read(depot, "parked"));
        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void theOperatorFinishesACommandOnATrainThoughThatCommandMadeTheReplicasDiffer() {
        var operator = new Operator(fleet);
        fleet.runUntil(operator::stepInIfNeeded);
        carrier.acceptLoss();
        fleet.runUntil(() -> read(carrier, "parked") != null);
        assertNull(read(depot, "parked"));

        fleet.convergence().require(operator::stepInIfNeeded, operator::finishCommands);

        assertNotNull(read(depot, "parked"));
    }

    @RepeatedTest(SEEDS)
    void unsignedWritesThatNoCommandOfItsOwnHasFreedGetNoHelp() {
        var operator = new Operator(fleet);
        loseSignaturesOfParcels(carrier.process().outbox());
        carrier.acceptLoss();

        assertThrows(
                Violation.class, () -> fleet.convergence().require(operator::stepInIfNeeded, operator::finishCommands));

        assertFalse(operator.hasSteppedIn());
        assertNull(read(depot, "parked"));
    }

    @RepeatedTest(SEEDS)
    void acceptingALossLetsNoLinkedThiefsForgeryIn() {
        linkAThief();
        fleet.runFor(ofSeconds(20));

        depot.acceptLoss();

        fleet.runFor(ofSeconds(10));
    }

    @RepeatedTest(SEEDS)
    void aParkedWriteCountsAsLostOnlyIfWhatItNeedsIsOnNoDisk() {
        WriteSet parked = KeptWrites.parkedOn(depot, fleet.ledger());
        assertEquals(1, parked.size());
        assertFalse(fleet.losses().recoverable().overlaps(parked));

        fleet.machines().add(writer);

        assertTrue(fleet.losses().recoverable().containsAll(parked));
    }

    private static void loseSignaturesOfParcels(Outbox outbox) {
        List<Parcel> unsigned = new ArrayList<>();
        outbox.forEach(entry -> unsigned.add(entry.parcel().withSignature(new byte[0])));
        outbox.keep(unsigned);
        outbox.discard(entry -> entry.parcel().signature().length > 0);
    }

    private void linkAThief() {
        save(depot, 1);
        fleet.runUntil(
                new StolenTrain(fleet, depot, "stolen-1", Forgery.NEW_CLOCK, ProtocolVersions.NEWEST)::hasForged);
    }
}
