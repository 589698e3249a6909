package tideline.simulator.world;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;

/** A train in a tunnel has two writes that its depot holds too, and three that no other disk has. */
class LossAuditTest extends Script {
    private Machine depot;
    private Machine train;
    private WriteSet unsent;

    @BeforeEach
    void writeInATunnel() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 2);
        runUntilOutboxIsEmpty(train);
        fleet.network().isolate(train);
        save(train, 3);
        unsent = train.held().minus(depot.held());
    }

    @RepeatedTest(SEEDS)
    void aWipeExcusesTheWritesThatNoOtherDiskHad() {
        train.restore(DiskImage.blank());
        fleet.converge();

        assertEquals(3, unsent.size());
        assertEquals(unsent, fleet.ledger().destroyed());
        fleet.convergence().requireOnlyDestroyedWritesLost();
    }

    @RepeatedTest(SEEDS)
    void aWipeDoesNotExcuseWritesThatVanishFromAnotherDisk() {
        depot.restore(DiskImage.blank());

        fleet.machines().remove(train);

        assertThrows(Violation.class, fleet.convergence()::requireOnlyDestroyedWritesLost);
    }

    @RepeatedTest(SEEDS)
    void aParcelWhoseFsyncFailedIsNoSurvivingCopy() {
        List<Parcel> parcels = new ArrayList<>();
        train.process().outbox().forEach(entry -> parcels.add(entry.parcel()));
        save(depot, 1);
        depot.disk().failNextSync();
        assertThrows(UncheckedIOException.class, () -> depot.process().outbox().keep(parcels));

        train.restore(DiskImage.blank());

        assertEquals(unsent, fleet.ledger().destroyed());
    }

    @RepeatedTest(SEEDS)
    void aBackupThatBringsWritesBackEndsTheirExcuse() {
        DiskImage backup = train.backUp();
        train.restore(DiskImage.blank());

        train.restore(backup);

        assertEquals(WriteSet.EMPTY, fleet.ledger().destroyed());
    }

    @RepeatedTest(SEEDS)
    void damageThatLeavesTheOutboxDestroysNothingAndBringsNoOperator() {
        loseLogAndStore(train);
        var operator = new Operator(fleet);
        fleet.runFor(ofSeconds(30));

        assertEquals(WriteSet.EMPTY, fleet.ledger().destroyed());
        assertEquals(3, train.status().outbox().parkedWrites());
        assertFalse(operator.stepInIfNeeded());
    }

    @RepeatedTest(SEEDS)
    void theOperatorAcceptsOneLossOnceEvenIfTheCommandHasNoEffect() {
        save(depot, 1);
        runUntilOutboxIsEmpty(depot);
        loseLogAndStore(depot);
        fleet.endFaults();
        var operator = new Operator(fleet);
        fleet.runFor(ofSeconds(30));
        assertTrue(operator.stepInIfNeeded());

        depot.kill();
        depot.start();
        fleet.runFor(ofSeconds(30));

        assertFalse(fleet.convergence().allSayCurrent());
        assertFalse(operator.stepInIfNeeded());
    }

    private static void loseLogAndStore(Machine machine) {
        machine.damageLog(log ->
                log.list().stream().filter(name -> name.matches("[0-9].*")).forEach(log::delete));
        machine.loseStore();
        machine.start();
    }
}
