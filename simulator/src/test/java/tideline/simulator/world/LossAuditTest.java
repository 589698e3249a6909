package tideline.simulator.world;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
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
import tideline.testkit.MemoryDisk;

/** A train in a tunnel has two writes that its depot holds too, and three that no other disk has. */
class LossAuditTest extends Script {
    private static final int COMMIT_OPERATIONS = 12;
    private static final int START_OPERATIONS = 20;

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

    @RepeatedTest(1)
    void aCommitThatNobodySawDoesNotMakeSalvagedWritesSeemToNeedNothing() {
        for (int operations = 0; operations < COMMIT_OPERATIONS; operations++) {
            startAfresh();
            Machine alone = addDepotWithWitness();
            fleet.converge();
            keepWriting(alone);
            fleet.runFor(BEYOND_RETENTION);
            keepWriting();
            fleet.converge();
            fleet.machines().removeIf(machine -> !machine.equals(alone));
            cutPowerInACommit(alone, operations);

            alone.loseStore();

            assertEquals(WriteSet.EMPTY, fleet.losses().recoverable(), "cut after " + operations);
        }
    }

    @RepeatedTest(SEEDS)
    void aCommitThatOnlyAFailedStartSawIsKnownToTheLedger() {
        for (int first = 0; first < COMMIT_OPERATIONS; first++) {
            for (int second = 0; second < START_OPERATIONS; second++) {
                startAfresh();
                Machine writer = addDepotWithWitness();
                fleet.converge();
                save(writer, 100);
                save(writer, 1);
                fleet.runFor(ofSeconds(1));
                cutPowerInACommit(writer, first);
                // A dying store keeps what it showed only on some draws.
                fleet.random().ints(second).forEach(_ -> {});
                writer.cutPowerAfter(second);
                writer.start();
                writer.damageLog(LossAuditTest::deleteSegments);

                assertDoesNotThrow(writer::start);
            }
        }
    }

    private void cutPowerInACommit(Machine machine, int operations) {
        machine.cutPowerAfter(operations);
        fleet.clients().write(machine, 1);
        fleet.runUntil(() -> !machine.isUp() || fleet.clients().allAnswered());
        machine.kill();
    }

    private static void loseLogAndStore(Machine machine) {
        machine.damageLog(LossAuditTest::deleteSegments);
        machine.loseStore();
        machine.start();
    }

    private static void deleteSegments(MemoryDisk log) {
        log.list().stream().filter(name -> name.matches("[0-9].*")).forEach(log::delete);
    }
}
