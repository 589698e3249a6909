package tideline.simulator.world;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.Violation;
import tideline.simulator.scripted.Script;

/** A train that has lost its store makes writes in a tunnel, and so has them only in its outbox. */
class RevertTest extends Script {
    private Revert revert;

    @BeforeEach
    void parkTheFirstBranch() {
        fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, 1);
        save(fleet.at("depot-1"), 1);
        fleet.converge();
        fleet.network().isolate(train);
        train.damageLog(log -> log.open(log.list().getFirst()).truncate(0));
        train.loseStore();
        revert = new Revert(fleet, train, 0);
        revert.write("first", 2);
        fleet.runUntil(revert::areAllAnswered);
    }

    @RepeatedTest(SEEDS)
    void aRevertThatWaitsForTheDepotsLosesNothing() {
        assertFalse(revert.isAtEveryDepot());
        fleet.endFaults();
        fleet.runUntil(revert::isAtEveryDepot);

        revert.revert();

        finish();
    }

    @RepeatedTest(SEEDS)
    void theLossOfTheFirstBranchIsCaught() {
        revert.revert();

        String message =
                String.valueOf(assertThrows(Violation.class, this::finish).getMessage());
        assertTrue(message.contains("replicas differ"), message);
    }

    @RepeatedTest(SEEDS)
    void itDoesNotWaitForAnAnswerFromAProcessThatWasKilled() {
        revert.write("cut-short", 1);
        assertFalse(revert.areAllAnswered());

        fleet.at("train-1").kill();

        assertTrue(revert.areAllAnswered());
    }
}
